package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// These are faults of the scheduler that the seeds found.

// Urgent orders overspend the budget of the last block that they fill, and only a transaction makes another.
func TestAnIdleChainsBudgetDoesNotWaitForABlock(t *testing.T) {
	for _, f := range []flavour{idlePool, idleRollup} {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, f, func(w *world, c *modelChain) {
				specs := make([]*order.Spec, c.capacity/tradeGas-1)
				for i := range specs {
					specs[i] = w.newOrder(c, 0)
					specs[i].Priority = order.Urgent
				}
				w.submit(specs...)
				w.confirms(specs...)
				low := w.newOrder(c, 0)
				low.Priority = order.Low
				w.submit(low)
				w.confirms(low)
			})
		})
	}
}
