package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Calls and no-ops leave together since bug 980. A node that takes such a no-op says nothing of the relays.
func TestANoopBehindACallHidesNoOutageOfTheRelays(t *testing.T) {
	for _, state := range relayOutages {
		for _, cancelAfter := range []time.Duration{0, 12 * time.Second, 24 * time.Second} {
			t.Run(string(state)+"/"+cancelAfter.String(), func(t *testing.T) {
				privately(t, 2, func(w *world, c *modelChain) {
					w.confirms(w.send(c))
					c.shunned = everything
					specs := []*order.Spec{w.send(c)}
					c.setRelays(state)
					c.shunned = nil
					specs = append(specs, w.submitPlain(c, 2)...)
					w.awaitState(order.Sent, specs...)
					w.run(cancelAfter)
					w.cancel(specs[1].Key)
					w.run(90 * time.Second)
					c.setRelays(relayWorks)
					w.confirms(specs[0], specs[2])
					require(len(w.order(specs[0]).Tries)+len(w.order(specs[2]).Tries) == 0, "a sound order lost a try")
					w.fails(order.Cancelled, specs[1])
				})
			})
		}
	}
}

// Bug 980.
func TestAMixedLineBehindDistantRelaysCostsNoSoundOrder(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"calm":          func(*world) {},
		"election":      func(w *world) { w.leader().kill() },
		"holder killed": func(w *world) { w.holder().kill() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.nodes[0].delay, c.relays[0].delay = 100*time.Millisecond, 100*time.Millisecond
				w.once, c.shunned = true, everything
				specs := w.submitPlain(c, 100)
				w.awaitState(order.Sent, specs...)
				since := w.now
				var sound []*order.Spec
				for i, spec := range specs {
					if i%2 == 0 {
						w.cancel(spec.Key)
					} else {
						sound = append(sound, spec)
					}
				}
				c.shunned = nil
				fault(w)
				w.fills(c, order.Nonce(len(specs)), since)
				w.runsWithoutNoop(sound...)
			}, relays(1))
		})
	}
}
