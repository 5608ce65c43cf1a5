package dst

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 213.
func TestAMaxFeeUnderTheTipFloorLeavesItsOnlyLaneToOthers(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.tipFloor = 100 * usualTip
		spec := w.newOrder(c, 0)
		spec.MaxFee = uint256.Int{6 * usualBaseFee * tradeGas}
		w.submit(spec)
		w.run(70 * time.Second)
		require(len(w.order(spec).Tries) <= 1, "it has blocked its lane %d times", len(w.order(spec).Tries))
		require(w.until(gapLimit, func() bool { return len(w.order(spec).Tries) == 2 }), "it rests for ever")
		w.cancel(spec.Key)
	})
}

func (c *modelChain) shunOnEveryTry(specs ...*order.Spec) {
	c.shunned = func(tx *transaction) bool {
		return slices.ContainsFunc(specs, func(spec *order.Spec) bool { return bytes.Contains(tx.call.Data, spec.Call.Data) })
	}
}

// requireNoneBehindLaterTries fails if a sound order was signed behind a try of a hopeless one that had already been charged.
func (w *world) requireNoneBehindLaterTries(hopeless *order.Spec, sound []*order.Spec) {
	var chargedAt order.Time
	for stuck := range w.order(hopeless).AllTries {
		for _, spec := range sound {
			for try := range w.order(spec).AllTries {
				behind := try.Slot.Lane == stuck.Slot.Lane && try.Slot.Nonce > stuck.Slot.Nonce && try.Attempts[0].Checked.Number < stuck.Inclusion.Block.Number
				require(chargedAt == 0 || !behind, "%s was signed behind a later try of %s", spec.Key, hopeless.Key)
			}
		}
		if stuck.Failure.Reason == order.Unincludable {
			chargedAt = stuck.EndedAt
		}
	}
}

// Bugs 188 and 213.
func TestACallThatHasBlockedALaneBlocksNoOrderAgain(t *testing.T) {
	for name, test := range map[string]struct {
		relays int
		lanes  []int
		doom   func(*world, *modelChain, *order.Spec)
	}{
		"a revert that no check shows": {1, []int{1, 4}, func(w *world, _ *modelChain, spec *order.Spec) { spec.Call = w.call(trap, 0, anyPrice) }},
		"a max_fee under the floor": {0, []int{1}, func(_ *world, c *modelChain, spec *order.Spec) {
			c.tipFloor, spec.MaxFee = 100*usualTip, uint256.Int{6 * usualBaseFee * tradeGas}
		}},
	} {
		for _, lanes := range test.lanes {
			t.Run(fmt.Sprintf("%s, in %d lanes", name, lanes), func(t *testing.T) {
				pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
					hopeless := []*order.Spec{w.newOrder(c, 0), w.newOrder(c, 0), w.newOrder(c, 0)}
					for _, spec := range hopeless {
						test.doom(w, c, spec)
						w.submit(spec)
						w.awaitState(order.Sent, spec)
					}
					sound := w.flow(c, 1, 150*time.Second)
					for _, spec := range hopeless {
						w.requireNoneBehindLaterTries(spec, sound)
						w.cancel(spec.Key)
					}
					w.confirms(sound...)
				}, relays(test.relays), func(w *world) { w.keys = lanes })
			})
		}
	}
}

func TestWhichCallsRestAfterTheirNoop(t *testing.T) {
	for name, test := range map[string]struct {
		lanes int
		terms func(*world, *order.Spec)
		rests bool
	}{
		"one that would block the only lane": {1, func(*world, *order.Spec) {}, true},
		"one that names its lane":            {2, func(_ *world, spec *order.Spec) { spec.Signer = new(keyAddress(0)) }, true},
		"one with a spare lane":              {2, func(*world, *order.Spec) {}, false},
		"an urgent one":                      {1, func(_ *world, spec *order.Spec) { spec.Priority = order.Urgent }, false},
		"one that would expire":              {1, func(w *world, spec *order.Spec) { spec.ExpiresAt = w.wall().Add(gapLimit) }, false},
	} {
		for route, routed := range map[string]func(*world){"plain": func(*world) {}, "guarded": guarded} {
			t.Run(name+", "+route, func(t *testing.T) {
				pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
					spec := w.newOrder(c, 0)
					test.terms(w, spec)
					c.shunOnEveryTry(spec)
					w.submit(spec)
					w.await("its no-op", func() bool { return slices.ContainsFunc(c.head.receipts, func(r *receipt) bool { return r.noop() }) })
					c.shunned = nil
					isConfirmed := func() bool { return w.order(spec).State == order.Confirmed }
					require(w.until(15*time.Second, isConfirmed) != test.rests, "it is %s after 15 s", w.order(spec).State)
					require(w.until(30*time.Second, isConfirmed), "it rests for too long")
				}, routed, func(w *world) { w.keys = test.lanes })
			})
		}
	}
}

// Bug 899. One rested while the other blocked the lane, so that the queue got one batch in 25 s.
func TestCallsThatTakeTurnsToBlockALaneLeaveItToABacklog(t *testing.T) {
	for _, priority := range []order.Priority{order.Normal, order.Low} {
		t.Run(priority.String(), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				hopeless := []*order.Spec{w.newOrder(c, 0), w.newOrder(c, 0)}
				for _, spec := range hopeless {
					spec.Rearm = 20
				}
				c.shunOnEveryTry(hopeless...)
				w.submit(hopeless...)
				w.run(2 * gapLimit)
				sound := make([]*order.Spec, 60)
				for i := range sound {
					sound[i] = w.newOrder(c, 0)
					sound[i].Priority = priority
				}
				w.submit(sound...)
				w.confirms(sound...)
				tries := len(w.order(hopeless[0]).Tries)
				require(w.until(gapLimit, func() bool { return len(w.order(hopeless[0]).Tries) > tries }), "it rests for ever")
				c.shunned = nil
			}, func(w *world) { w.inFlight = 4 })
		})
	}
}
