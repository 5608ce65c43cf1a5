package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 299.
func TestASteadySourceKeepsNoOrderWithAFalseConditionAlive(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.source.steady, c.price = true, -1
		w.run(time.Second)
		var specs []*order.Spec
		for _, spoil := range []func(*order.Spec){
			func(s *order.Spec) { s.Preconditions = []order.Condition{*priceIs(order.Eq, 0)} },
			func(s *order.Spec) {
				s.Preconditions = []order.Condition{*priceIs(order.Eq, 0)}
				s.Preconditions[0].Probe.Append = s.Append
			},
		} {
			member, twin := fed(w.newOrder(c, 0), "prices", "a"), fed(w.newOrder(c, 0), "prices", "a")
			spoil(member)
			spoil(twin)
			specs = append(specs, member, unguarded(twin))
		}
		undone := fed(w.newOrder(c, 0), "prices", "a")
		undone.Postconditions, specs = []order.Condition{*priceIs(order.Eq, 0)}, append(specs, undone)
		w.submit(specs...)
		w.run(5 * time.Second)
		for _, spec := range specs {
			require(w.order(spec).State == order.Failed, "%s is still %s", spec.Key, w.order(spec).State)
		}
	}, guarded)
}
