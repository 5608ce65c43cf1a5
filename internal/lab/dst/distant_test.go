package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 993.
func TestOrdersWithSourcesJamNoLaneBehindDistantEndpoints(t *testing.T) {
	const patience = 4 * time.Second
	for name, fault := range map[string]func(*world){
		"calm":             func(*world) {},
		"an election":      func(w *world) { w.leader().kill() },
		"the holder's end": func(w *world) { w.holder().kill() },
	} {
		for _, oneIn := range []int{1, 2, 20} {
			t.Run(fmt.Sprintf("%s, one in %d", name, oneIn), func(t *testing.T) {
				scenario(t, publicPool, func(w *world, c *modelChain) {
					c.nodes[0].delay = 280 * time.Millisecond
					w.run(3 * time.Second)
					var specs []*order.Spec
					for i := range 300 {
						spec := w.newOrder(c, byte(i%positions))
						if spec.GasLimit = 2 * tradeGas; i%oneIn == 0 {
							fed(spec, "prices", "a")
						}
						if i == 100 {
							fault(w)
						}
						specs = append(specs, spec)
						w.submit(spec)
						w.run(50 * time.Millisecond)
					}
					w.awaitState(order.Queued, specs...)
					w.run(patience)
					late := count(specs, func(spec *order.Spec) bool {
						o := w.order(spec)
						return !o.HasSlot() || o.Attempts[0].At.Sub(o.AcceptedAt) > patience
					})
					require(late == 0, "%d orders were not signed within %s", late, patience)
				}, threeKeys)
			})
		}
	}
}

func TestUrgentOrdersWithASourceLeaveOthersATurnBehindDistantEndpoints(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.nodes[0].delay = 280 * time.Millisecond
		w.run(3 * time.Second)
		var bare *order.Spec
		for i := range 300 {
			spec := w.newOrder(c, byte(i%positions))
			if spec.GasLimit = 2 * tradeGas; i == 200 {
				bare = spec
			} else {
				spec.Priority = order.Urgent
				fed(spec, "prices", "a")
			}
			w.submit(spec)
			w.run(50 * time.Millisecond)
		}
		require(len(w.order(bare).Attempts) > 0, "the order with no source is not signed after 5 s")
	}, func(w *world) { w.keys = 1 })
}
