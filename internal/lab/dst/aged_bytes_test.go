package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// signedIntoAnOutage returns an order with no rearm, whose first try no node has. meanwhile comes before the outage ends.
func (w *world) signedIntoAnOutage(c *modelChain, shape func(*order.Spec), meanwhile func()) *order.Spec {
	spec := fed(w.newOrder(c, 0), "prices", "a")
	spec.NoRearm, c.source.mark, c.shunned = true, "-first", calls
	shape(spec)
	w.submit(spec)
	w.awaitAttempts(spec, 1)
	w.cutOff(c)
	w.run(10 * time.Second)
	meanwhile()
	w.run(time.Second)
	clear(c.cutFrom)
	for _, e := range w.executors {
		clear(e.cutFrom)
	}
	w.await("its no-op", func() bool { return c.head.nonces[0] == 1 })
	c.source.mark, c.shunned = "", nil
	return spec
}

// Bug 429.
func TestAPriceThatAgesInAnOutageCostsNoTry(t *testing.T) {
	for name, shape := range map[string]func(*order.Spec){
		"of a call": func(*order.Spec) {},
		"of a stop": func(s *order.Spec) { s.Trigger, s.GasLimit = priceIs(order.Eq, 0), 2*tradeGas },
		"of a precondition": func(s *order.Spec) {
			s.Preconditions = []order.Condition{*priceIs(order.Eq, 0)}
			s.Preconditions[0].Probe.Append = s.Append
		},
	} {
		variant(t, name, func(w *world, c *modelChain) {
			spec := w.signedIntoAnOutage(c, shape, func() { c.source.tooOld = c.source.mark })
			w.triesAgain(1, order.Delayed, spec)
			w.confirms(spec)
		})
	}
	variant(t, "but a revert with a good price does", func(w *world, c *modelChain) {
		w.fails(order.SimulationReverted, w.signedIntoAnOutage(c, func(s *order.Spec) { s.Call = w.call(trade, 0, 0) }, func() { c.price = -1 }))
	})
}
