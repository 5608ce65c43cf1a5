package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// retriesOf returns how many further tries the manual lets follow reverts.
func retriesOf(spec *order.Spec) int {
	if spec.RetriesByDefault {
		return 3
	}
	return int(spec.RetryReverts)
}

// Bug 504.
func TestAStopThatRevertsOnChainRestsAgainThreeTimes(t *testing.T) {
	for name, route := range map[string]func(*world){"plain": func(*world) {}, "guarded": guarded} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				stop := w.newOrder(c, 0)
				stop.Trigger, stop.Call, stop.RetriesByDefault, c.price = priceIs(order.Lt, 0), w.call(trap, 0, anyPrice), true, -1
				w.submit(stop)
				for count := 1; count < 3; count++ {
					w.await("another try", func() bool { return len(w.order(stop).Tries) >= count || w.order(stop).Ended() })
				}
				w.fails(order.Reverted, stop)
				require(len(w.order(stop).Tries) == 3, "it had %d earlier tries", len(w.order(stop).Tries))
			}, route)
		})
	}
}
