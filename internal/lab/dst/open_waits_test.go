package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// signedFirst requires an urgent order to get a nonce no later than a low one that comes with it.
func (w *world) signedFirst(urgent, low *order.Spec, ahead ...*order.Spec) {
	urgent.Priority, low.Priority = order.Urgent, order.Low
	w.submit(append(ahead, urgent, low)...)
	w.confirms(urgent, low)
	require(w.order(urgent).Nonce <= w.order(low).Nonce, "the low order was carried first")
}

func TestAnUrgentOrderThatRidesAloneGoesBeforeALowCarrier(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		alone := w.newOrder(c, 0)
		alone.Once = true
		w.signedFirst(alone, w.newOrder(c, 0))
	}, guarded, func(w *world) { w.inFlight = 1 })
}

func TestAMemberThatNeedsAnotherCheckKeepsItsPlace(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		burners, low := []*order.Spec{w.newOrder(c, 0), w.newOrder(c, 0)}, w.newOrder(c, 0)
		for _, spec := range burners { // They use all of the simulation's gas.
			spec.Call, spec.Priority = w.call(broken, 0, anyPrice), order.Urgent
		}
		low.Once = true // It has a carrier of its own.
		w.signedFirst(w.newOrder(c, 0), low, burners...)
	}, guarded, func(w *world) { w.inFlight = 2 })
}
