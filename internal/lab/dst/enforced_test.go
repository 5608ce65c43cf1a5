package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func isEnforced(c order.Condition) bool { return c.Enforced }

// carriedConditions returns those that the guard must read before an order's call.
func carriedConditions(spec *order.Spec) []order.Condition {
	return slices.DeleteFunc(slices.Clone(conditionsOf(spec)), isEnforced)
}

func enforcedConditions(spec *order.Spec) []order.Condition {
	return slices.DeleteFunc(slices.Clone(conditionsOf(spec)), func(c order.Condition) bool { return !c.Enforced })
}

// enforce makes a condition on the price a floor that the order's call has too, and declares that.
func enforce(spec *order.Spec, c *order.Condition) {
	floor := min(max(int64(c.Value.Uint64()), onlyFlat+1), 127)
	c.Op, c.Signed, c.Value, c.Enforced = order.Gte, true, word(floor), true
	spec.Call.Data = slices.Clone(spec.Call.Data)
	spec.Call.Data[5] = byte(max(floor, int64(int8(spec.Call.Data[5]))))
}

// sometimesEnforce leaves out a condition with a feed of its own, whose bytes the checker could not find in a carrier.
func (w *world) sometimesEnforce(spec *order.Spec) {
	if !w.enforces || isTransfer(spec.Call) {
		return
	}
	spec.Preconditions = slices.Clone(spec.Preconditions)
	if spec.Trigger != nil {
		spec.Trigger = new(*spec.Trigger)
	}
	for c := range spec.Conditions() {
		ownFeed := c.Probe.Append != nil && (spec.Append == nil || *c.Probe.Append != *spec.Append)
		if c.Enforced = false; c.Probe.Data[0] == readPrice && !ownFeed && w.chance(0.7) {
			enforce(spec, c)
		}
	}
}

// auditEnforced requires a member's enforced conditions to hold at the block on which its carrier is signed again, unless the guard would stop short of them.
func (s *seat) auditEnforced(b *block) {
	conditions := enforcedConditions(s.spec)
	if len(conditions) == 0 {
		return
	}
	s.carrier.chain.w.counts["bumps with an enforced condition"]++
	run, _ := b.carry(s.carrier.slot.Lane.Signer, s.carrier.call, simulationGas, false)
	met := b.market
	if !run.reverted {
		skips := []carried.Outcome{carried.TicketUsed, carried.SetWon, carried.PrerequisiteUnmet, carried.TimePassed, carried.UpdateFailed}
		if met = run.served[s.place].met; slices.Contains(skips, run.served[s.place].Outcome) {
			return
		}
	}
	for _, c := range conditions {
		require(b.market.satisfies(&c) || met.satisfies(&c), "the carrier of %s is bumped, though an enforced condition is false at block %d", s.spec.Key, b.Number)
	}
}

func TestEnforcedSeeds(t *testing.T) {
	all := sweep(t, *seedCount/10, withGuard(func(w *world) {
		w.enforces = true
		w.storm()
	}))
	if all.runs >= 20 && all.counts["bumps with an enforced condition"] == 0 {
		t.Error("no seed bumped a carrier with an enforced condition")
	}
}

// atLeast returns an order whose venue enforces its precondition on the price.
func (w *world) atLeast(c *modelChain, price int64) *order.Spec {
	spec := w.atPrice(c, price)
	enforce(spec, &spec.Preconditions[0])
	return spec
}

func TestAnEnforcedCondition(t *testing.T) {
	throughGuard(t, "is not carried", func(w *world, c *modelChain) {
		spec := w.atLeast(c, 0)
		spec.Preconditions = append(spec.Preconditions, isOpen())
		w.submit(spec)
		w.confirms(spec)
		require(len(w.seats(spec)[0].Conditions) == 1, "it is carried with %d conditions", len(w.seats(spec)[0].Conditions))
	})
	onEitherRoute(t, "fails its order unsigned, even where the venue would trade", func(w *world, c *modelChain) {
		refused, taken := w.atLeast(c, 1), w.atLeast(c, 1)
		taken.Call = w.call(trade, 0, anyPrice)
		w.submit(refused, taken)
		w.fails(order.PreconditionFailed, refused)
		w.fails(order.PreconditionFailed, taken)
		require(len(w.signatures) == 0, "something was signed")
	})
	onEitherRoute(t, "is read on no block from before its order", func(w *world, c *modelChain) { // Bug 600.
		w.threeEndpoints(c)
		for _, n := range c.nodes {
			n.lag = 4 * blockTime
		}
		w.run(3 * time.Second)
		c.price = -1
		w.run(2 * blockTime)
		w.failsItsPreconditionUnsigned(c, w.atLeast(c, 0))
	})
	throughGuard(t, "fails its order if it reverts", func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.Preconditions, c.price = []order.Condition{isOpen(), *priceIs(order.Lt, 0)}, -1
		spec.Preconditions[0].Enforced = true
		w.run(time.Second)
		w.submit(spec)
		w.fails(order.PreconditionFailed, spec)
	})
	throughGuard(t, "that turns false once signed is a revert, and costs no other a try", func(w *world, c *modelChain) {
		lapsing, other := w.atLeast(c, 0), w.atLeast(c, -5)
		w.together(c, lapsing, other)
		c.price, c.shunned = -1, nil
		w.fails(order.Reverted, lapsing)
		w.runsUncharged(other)
	})
	throughGuard(t, "lets its carrier be bumped while it holds", func(w *world, c *modelChain) {
		spec := w.atLeast(c, 0)
		w.together(c, spec)
		c.tipFloor, c.shunned = 4*usualTip, nil
		w.restartExecutors()
		w.runsWithoutNoop(spec)
		require(w.attempts(spec) > 1, "it was not bumped")
	})
	throughGuard(t, "keeps its carrier from a bump while it is false, at no cost to the others", func(w *world, c *modelChain) {
		lapsing, other := w.atLeast(c, 0), w.atLeast(c, -5)
		w.together(c, lapsing, other)
		c.price = -1
		w.run(2 * blockTime)
		c.tipFloor, c.shunned = 4*usualTip, nil
		w.restartExecutors()
		w.runsWithin(15*time.Second, c, other)
		w.fails(order.PreconditionFailed, lapsing)
		w.runsUncharged(other)
	})
	for name, price := range map[string]int64{"lets a lost carrier be sent again while it holds": 0, "keeps a lost carrier from being sent again while it is false": -1} {
		throughGuard(t, name, func(w *world, c *modelChain) {
			spec := w.atLeast(c, 0)
			w.together(c, spec)
			c.price = price
			w.run(2 * blockTime)
			c.emptyPools()
			c.shunned = nil
			w.restartExecutors()
			if price == 0 {
				w.runsWithoutNoop(spec)
			} else {
				w.fails(order.PreconditionFailed, spec)
			}
		})
	}
	throughGuard(t, "is missed by the checker nowhere", func(w *world, c *modelChain) {
		spec := w.atLeast(c, 0)
		w.together(c, spec)
		s := *w.seats(spec)[0]
		c.price = -1
		w.run(2 * blockTime)
		objects("an enforced condition is false", func() { s.auditEnforced(c.head) })
		s.spec = w.atPrice(c, 0)
		s.spec.Key, s.spec.Call, w.clients.specs = spec.Key, spec.Call, w.clients.specs[:len(w.clients.specs)-1]
		objects("other conditions", s.auditBytes)
		c.shunned = nil
	})
}
