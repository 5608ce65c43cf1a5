package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug39AnExclusiveOrderThatHasFailedItsCheckDoesNotRunAfterAnElection(t *testing.T) {
	knownbug.Expect(t, 39)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.finality = 1000
		first, doomed := w.exclusive(c), w.exclusive(c)
		doomed.Preconditions = []order.Condition{*priceIs(order.Eq, 1)}
		w.submit(first, doomed)
		w.run(5 * time.Second)
		check := w.order(doomed).LastCheck
		require(check != nil, "it has not been checked")
		c.price = 1
		w.leader().kill()
		w.run(10 * time.Second)
		require(!w.order(doomed).HasSlot(), "it is %s, after it had said: %s", w.order(doomed).State, check.Failure.Detail)
		w.startAll()
		c.finality = finalityBlocks
		w.fails(order.PreconditionFailed, doomed)
	}, threeKeys, finalByTag)
}

func TestOpenBug53UrgentExclusiveOrdersDoNotStarveOneThatWaitsForFinality(t *testing.T) {
	knownbug.Expect(t, 53)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := w.twap(c, 1)[0]
		w.awaitState(order.Sent, first)
		pinned := w.elsewhere(c, first)
		w.submit(pinned)
		for range 240 {
			urgent := w.exclusive(c)
			urgent.Priority = order.Urgent
			w.submit(urgent)
			w.run(blockTime)
		}
		require(w.order(pinned).HasSlot(), "after 240 blocks it is still %s", w.order(pinned).State)
	}, threeKeys)
}
