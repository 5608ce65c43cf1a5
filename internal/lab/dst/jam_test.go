package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 261.
func TestAStuckLaneTakesNoOrdersAfterAnotherFault(t *testing.T) {
	pause := func(w *world, c *modelChain, meanwhile func()) {
		w.configure(wire.Configure{Lane: c.laneOf(-1), Mode: order.Paused})
		w.after(time.Second, meanwhile)
		w.after(3*time.Second, func() { w.configure(wire.Configure{Lane: c.laneOf(-1), Mode: order.Active}) })
	}
	for name, fault := range map[string]func(*world, *modelChain){
		"a pause":            func(w *world, c *modelChain) { pause(w, c, func() {}) },
		"a death in a pause": func(w *world, c *modelChain) { pause(w, c, w.holder().kill) },
		"its holder's death": func(w *world, _ *modelChain) { w.holder().kill() },
		"the leader's death": func(w *world, _ *modelChain) { w.leader().kill() },
		"a spike": func(w *world, c *modelChain) {
			c.baseFee = 650 * usualBaseFee
			w.after(3*time.Second, func() { c.baseFee = usualBaseFee })
		},
		"an outage": func(w *world, c *modelChain) {
			c.nodes[0].hangs = true
			w.after(4*time.Second, func() { c.nodes[0].hangs = false })
		},
	} {
		for _, f := range []flavour{publicPool, idlePool} {
			t.Run(name+" on a "+f.name, func(t *testing.T) {
				scenario(t, f, func(w *world, c *modelChain) {
					c.shunned = func(tx *transaction) bool { return tx.from == keyAddress(0) && calls(tx) }
					first := w.newOrder(c, 0)
					first.Signer = new(keyAddress(0))
					w.submit(first)
					w.await("a stuck lane", func() bool { return w.laneView(0).Health == wire.Stuck })
					w.run(2 * time.Second)
					fault(w, c)
					w.flow(c, 10, 9*time.Second)
					behind := new(w.laneView(0).Lane).Unmined() - 1
					require(behind == 0, "%d orders are signed behind the stuck nonce", behind)
					c.shunned = nil
					w.awaitState(order.Included, first)
					require(w.until(time.Second, func() bool { return w.laneView(0).Health == wire.Healthy }), "it still shows as stuck")
				}, threeKeys)
			})
		}
	}
}
