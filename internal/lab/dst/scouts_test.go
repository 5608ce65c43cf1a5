package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// The storms' loads are too light to put orders behind scouts.
func TestOrdersBehindScoutsAreSignedWhenALateBlockComes(t *testing.T) {
	for name, upset := range map[string]func(*world){
		"no fault":      func(*world) {},
		"an election":   func(w *world) { w.replaceLeaderAfter(0) },
		"a dead holder": func(w *world) { w.holder().kill(); w.startAll() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				const lag = 1500 * time.Millisecond
				w.threeEndpoints(c)
				for _, n := range c.nodes {
					n.lag = lag
				}
				w.run(2 * lag)
				specs := make([]*order.Spec, 200)
				for i := range specs {
					specs[i] = w.newOrder(c, 0)
					specs[i].Preconditions, specs[i].MinBlock = []order.Condition{*priceIs(order.Eq, 0)}, 0
				}
				newest, end := c.head.Number, w.now+lag+2*blockTime+time.Second
				w.submit(specs...)
				w.run(lag / 3)
				upset(w)
				require(w.until(end-w.now, func() bool { return w.signed(specs) == len(specs) }), "only %d are signed", w.signed(specs))
				for _, spec := range specs {
					require(w.order(spec).Attempts[0].Checked.Number >= newest, "%s is signed on a block from before it", spec.Key)
				}
				c.calm()
				w.confirms(specs...)
			}, func(w *world) { w.strained, w.inFlight = true, 256 })
		})
	}
}
