package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// besideAFailingCrowd queues 2,000 stops that revert and then a sound one, behind room for four checks in each 100 ms.
// sift gives what a sift finds of each, or is nil if none is answered. It returns how long the sound one waits.
func besideAFailingCrowd(sift func(sound bool) wire.Sifting) time.Duration {
	r := newRig(1)
	r.version = ledger.BlocksFrom
	stop := order.Spec{Key: "sound", Trigger: &order.Condition{}}
	r.failAllBut(stop.Key)
	r.burst(2000, stop)
	id, began := r.submit(stop), r.clock.Monotonic
	for r.orders[id].State != order.Sent && r.clock.Monotonic-began < 10*time.Minute {
		r.scarceRounds(1)
		r.ReviewCrowds(r.queue, r.clock)
		for f := r.NextSift(r.queue, 0, r.clock); f != nil && sift != nil; f = r.NextSift(r.queue, 0, r.clock) {
			answer := &wire.Sifted{}
			for _, spec := range f.Orders {
				answer.Orders = append(answer.Orders, sift(spec.Key == stop.Key))
			}
			r.Sifted(r.queue, f, answer, r.clock, func(int, *order.Order) {})
		}
	}
	return r.clock.Monotonic - began
}

// Bug 194.
func TestASoundStopPassesABurstOfItsKindThatFails(t *testing.T) {
	waited := besideAFailingCrowd(func(sound bool) wire.Sifting {
		if sound {
			return wire.Sifting{Outcome: wire.SiftPasses}
		}
		return wire.Sifting{Outcome: wire.SiftReverts, Failure: order.Failure{Reason: order.SimulationReverted}}
	})
	if waited > 2*time.Second {
		t.Errorf("it waited %s", waited)
	}
}

func TestSiftsThatTellNothingKeepNoStopFromItsCheck(t *testing.T) {
	always := func(found wire.Sifting) func(bool) wire.Sifting { return func(bool) wire.Sifting { return found } }
	reverted := order.Failure{Reason: order.SimulationReverted}
	for name, sift := range map[string]func(bool) wire.Sifting{
		"they get no answer":                   nil,
		"they find nothing":                    always(wire.Sifting{}),
		"they read an old block":               always(wire.Sifting{Outcome: wire.SiftReverts, Failure: reverted, Glimpse: wire.Glimpse{Behind: true}}),
		"they find a revert that no check has": always(wire.Sifting{Outcome: wire.SiftReverts, Failure: order.Failure{Reason: reverted.Reason, RevertData: "code"}}),
	} {
		if waited := besideAFailingCrowd(sift); waited > 2*time.Minute { // The checks alone take 50 s.
			t.Errorf("where %s, the sound stop waited %s", name, waited)
		}
	}
}
