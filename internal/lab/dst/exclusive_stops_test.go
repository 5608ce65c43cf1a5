package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestAnExclusiveOrderThatNamesAnotherAddressGoesOnceStopsCease(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := w.twap(c, 1)[0]
		w.awaitState(order.Sent, first)
		pinned := w.elsewhere(c, first)
		w.submit(pinned)
		for range 60 {
			stop := w.exclusive(c)
			stop.Trigger = priceIs(order.Eq, 0)
			w.submit(stop)
			w.run(blockTime)
		}
		require(!w.order(pinned).HasSlot(), "the stops have waited a finality for it")
		w.confirms(pinned)
	}, threeKeys)
}
