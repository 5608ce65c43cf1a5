package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 56.
func TestUrgentOrdersDoNotWaitBehindOneThatMinersShun(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		shunned, next := w.newOrder(c, 0), w.newOrder(c, 1)
		shunned.Priority, next.Priority = order.Urgent, order.Urgent
		c.shunned = func(tx *transaction) bool { return tx.call.Equal(shunned.Call) }
		w.submit(shunned, next)
		w.run(8 * blockTime)
		require(w.order(next).Inclusion != nil, "after 8 blocks it is %s", w.order(next).State)
		c.shunned = nil
	}, threeKeys)
}
