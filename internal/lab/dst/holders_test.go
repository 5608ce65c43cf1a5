package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 355.
func TestAnOrderWhoseCheckWouldFailHoldsNoOtherAndDoesNotEndForIt(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"calm":             func(*world) {},
		"an election":      func(w *world) { w.replaceLeaderAfter(0) },
		"the holder's end": func(w *world) { w.holder().kill() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				first := w.twap(c, 1)[0]
				w.awaitState(order.Included, first)
				pinned, next := w.elsewhere(c, first), w.exclusive(c)
				pinned.Preconditions = []order.Condition{*priceIs(order.Eq, 1)}
				w.submit(pinned, next)
				w.awaitState(order.Queued, pinned, next)
				fault(w)
				require(w.until(5*time.Second, func() bool { return w.order(next).HasSlot() }), "it holds up its tag")
				c.price = 1
				w.confirms(first, next, pinned)
			}, threeKeys, farFromFinal)
		})
	}
}

func TestASoundOrderThatWaitsForFinalityKeepsItsTurnThroughItsCrossChecks(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := w.twap(c, 1)[0]
		w.awaitState(order.Included, first)
		pinned, next := w.elsewhere(c, first), w.exclusive(c)
		pinned.Preconditions = []order.Condition{*priceIs(order.Eq, 0)}
		w.submit(pinned, next)
		w.confirms(first, pinned, next)
		w.ranInTurn([]*order.Spec{first, pinned, next})
	}, threeKeys, farFromFinal)
}
