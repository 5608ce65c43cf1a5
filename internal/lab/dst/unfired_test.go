package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestAnUnfiredStopThatAPoolShowsKeepsItsTry(t *testing.T) { pooledStopUnfires(t, false) }

func TestOpenBug437AnUnfiredStopThatAPoolHoldsBehindAGapKeepsItsTry(t *testing.T) {
	knownbug.Expect(t, 437, "a stop that the pool holds gets a no-op")
	pooledStopUnfires(t, true)
}

// pooledStopUnfires has a reorg remove the block that fired two stops. The pool keeps the second, and with gap it loses the first.
func pooledStopUnfires(t *testing.T, gap bool) {
	t.Helper()
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first, second := w.newOrder(c, 0), w.newOrder(c, 0)
		first.Trigger, second.Trigger = priceIs(order.Lt, 0), priceIs(order.Lt, 0)
		w.submit(first, second)
		w.run(2 * time.Second)
		before := c.head.Number
		c.price, c.shunned = -1, everything
		w.await("both being pooled", func() bool { return len(c.nodes[0].pool[0]) == 2 })
		require(w.order(second).Nonce == 1 && c.final.Number <= before, "the stops are out of order, or their block is final")
		c.price = 1
		c.fork(before, false)
		if gap {
			delete(c.nodes[0].pool[0], 0)
		}
		reorged, pooled := w.now, c.nodes[0].pool[0][1]
		givenUp := w.until(10*time.Second, func() bool { return w.order(second).Newest().Kind == order.Noop })
		require(pooled != nil && c.nodes[0].pool[0][1] != nil, "the pool has lost the second stop")
		require(!givenUp, "a stop that the pool holds gets a no-op %s after the reorg", w.now-reorged)
		c.price, c.shunned = -1, nil
		w.confirms(first, second)
	})
}
