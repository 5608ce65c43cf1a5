package load

import (
	"context"
	"time"
)

// SubmitDueAt submits a burst's orders ahead of time, as TWAP slices that all fall due at one instant. Their waits begin then.
func (g *Generator) SubmitDueAt(ctx context.Context, count int, due time.Time) error {
	for first := 0; first < count; first += BurstBatch {
		orders := g.ordersOf(bunch{first: uint64(first), count: uint64(min(BurstBatch, count-first)), burst: true})
		for i := range orders {
			orders[i].NotBefore, orders[i].ExpiresAt = due, due.Add(time.Minute)
		}
		if err := g.submitBatch(ctx, due, orders); err != nil {
			return err
		}
	}
	return nil
}
