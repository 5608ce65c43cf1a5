package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 995.
func TestASkippedStopGoesOnWhileTheTimeIsDisputed(t *testing.T) {
	for name, then := range map[string]func(*world){
		"calm":              func(*world) {},
		"an election":       func(w *world) { w.replaceLeaderAfter(0) },
		"the dispute's end": func(w *world) { w.stores[0].skew, w.stores[1].skew, w.stores[2].skew = 0, 0, 0 },
	} {
		for _, leaders := range []time.Duration{0, 2 * time.Hour, -2 * time.Hour} {
			t.Run(name+" with the leader off by "+leaders.String(), func(t *testing.T) {
				scenario(t, publicPool, func(w *world, c *modelChain) {
					skews := []time.Duration{leaders - time.Hour, leaders - 4*time.Hour}
					for _, s := range w.stores {
						if s.skew = leaders; s != w.leader() {
							s.skew, skews = skews[0], skews[1:]
						}
					}
					w.await("a warning", func() bool { return w.warned(wire.ClocksDisagree, "") })
					stop := w.newOrder(c, 0)
					stop.Trigger = priceIs(order.Lt, 0)
					w.submit(stop)
					w.awaitState(order.Waiting, stop)
					for wicks := range 5 {
						if wicks == 4 {
							require(w.order(stop).Scheduled, "it does not rest")
							then(w)
						}
						require(w.wick(c, stop), "it still rests after %d skips", wicks)
					}
				}, guarded)
			})
		}
	}
}
