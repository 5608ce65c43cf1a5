package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// carrierLife is the manual's, on a chain with quick blocks.
const carrierLife = 30 * time.Second

// Bug 171.
func TestACarrierOnADeadLaneHoldsNoOrderPastItsTime(t *testing.T) {
	// strand leaves orders in a carrier whose lane is paused. It returns what brings that lane back.
	strand := func(w *world, c *modelChain, specs ...*order.Spec) (revive func()) {
		lane := w.together(c, specs...).slot.Lane
		w.configure(wire.Configure{Lane: lane, Mode: order.Paused})
		c.shunned = func(tx *transaction) bool { return tx.from == lane.Signer }
		return func() {
			c.shunned, c.favoured = nil, anyCarrier
			w.configure(wire.Configure{Lane: lane, Mode: order.Active})
		}
	}
	// With no rearm, an order does not leave a lane that is only stuck.
	throughGuard(t, "whether it is sound", func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.NoRearm = true
		revive := strand(w, c, spec)
		w.confirms(spec)
		revive()
	}, threeKeys)
	throughGuard(t, "or has expired", func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.NoRearm, spec.ExpiresAt = true, w.wall().Add(2*time.Second)
		revive := strand(w, c, spec)
		w.fails(order.Expired, spec)
		revive()
	}, threeKeys)
	throughGuard(t, "or had a single try", func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.Once = true
		revive := strand(w, c, spec)
		w.fails(order.Delayed, spec)
		revive()
	}, threeKeys)
	for tie, join := range map[string]func(*order.Spec){"tag": func(s *order.Spec) { s.Exclusive = true }, "set": func(s *order.Spec) { s.OCO = "set" }} {
		for _, plain := range []bool{false, true} {
			throughGuard(t, fmt.Sprint("or follows in its ", tie, ", plain: ", plain), func(w *world, c *modelChain) {
				first, next := w.newOrder(c, 0), w.newOrder(c, 0)
				join(first)
				join(next)
				if plain {
					unguarded(next)
				}
				revive := strand(w, c, first)
				w.cancel(first.Key)
				w.submit(next)
				w.confirms(next)
				revive()
			}, threeKeys)
		}
	}
}

func TestAnOutageLongerThanManyCarriersEndsNoOrder(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.NoRearm = true
		w.together(c, spec)
		c.baseFee, c.shunned = 2000*gwei, nil
		w.run(5 * carrierLife)
		require(len(w.seats(spec)) <= 2, "it has bought %d carriers", len(w.seats(spec)))
		c.baseFee = usualBaseFee
		w.confirms(spec)
	}, guarded, threeKeys)
}

func TestOneEndpointsLateTimestampsEndNoMember(t *testing.T) {
	for liar := range 2 {
		throughGuard(t, fmt.Sprint(liar), func(w *world, c *modelChain) {
			c.addNode()
			w.confirms(w.send(c))
			spec := w.newOrder(c, 0)
			w.together(c, spec)
			w.cancel(spec.Key)
			c.nodes[liar].tell(lateTimes)
			w.run(carrierLife / 2)
			c.favoured = firstAttempt
			w.confirms(spec)
		})
	}
}

// lateTimes is a lie that only carriers heed.
const lateTimes lie = "blocks with late timestamps"

func (n *node) falseLoad(load *wire.Load) *wire.Load {
	if n.lie == lateTimes {
		load.Time += 3600
	}
	return load
}

func TestOneLaggingEndpointHoldsNoGuardedOrder(t *testing.T) {
	for _, blocks := range []int{1, 2, 6} {
		throughGuard(t, fmt.Sprintf("%d blocks", blocks), func(w *world, c *modelChain) {
			w.lagBehind(c, time.Duration(blocks)*blockTime)
			w.runsWithin(5*time.Second, c, w.flow(c, 8, 4*time.Second)...)
		})
	}
}
