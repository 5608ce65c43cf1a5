package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug53ExclusiveStopsDoNotStarveOneThatWaitsForFinality(t *testing.T) {
	knownbug.Expect(t, 53)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := w.twap(c, 1)[0]
		w.awaitState(order.Sent, first)
		pinned := w.elsewhere(c, first)
		w.submit(pinned)
		for range 240 {
			stop := w.exclusive(c)
			stop.Trigger = priceIs(order.Eq, 0)
			w.submit(stop)
			w.run(blockTime)
		}
		require(w.order(pinned).HasSlot(), "after 240 blocks it is still %s", w.order(pinned).State)
	}, threeKeys)
}
