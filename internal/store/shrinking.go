package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

const (
	// shrunkPerEntry and shrinkPause keep the ledger's lock free for live orders. They allow about 5,000 a second.
	shrunkPerEntry = 128
	shrinkPause    = 20 * time.Millisecond
	// shrinkPatience ends the wait for an entry that a deposed leader will never hear of.
	shrinkPatience = 10 * time.Second
)

// Shrink goes by this store's own order_retention, so the backup's word alone deletes nothing.
func (s *store) Shrink(ctx context.Context, orders []ledger.Archived) (count int, _ error) {
	for some := range slices.Chunk(orders, shrunkPerEntry) {
		op, done, proposed := &ledger.Shrink{Keep: s.node.Current().Backup.OrderRetention, Orders: some}, make(chan int, 1), false
		if op.Keep == 0 {
			return count, errors.New("its configuration has no order_retention")
		}
		s.lead(func(dispatch.Clock) {
			s.leader.Shrink(op, func(shrunk int) { done <- shrunk })
			proposed = true
		})
		if !proposed {
			return count, errors.New("it no longer leads")
		}
		select {
		case shrunk := <-done:
			count += shrunk
			time.Sleep(shrinkPause)
		case <-time.After(shrinkPatience):
			return count, errors.New("it has committed nothing")
		case <-ctx.Done():
			return count, ctx.Err()
		}
	}
	return count, nil
}
