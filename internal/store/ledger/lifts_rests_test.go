package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 1006.
func TestALiftTakesAnOrderThatRestsAfterSkips(t *testing.T) {
	for name, c := range map[string]struct {
		stop bool
		// before is what passes between the last skip and the suspension, and under what passes until the lift.
		before, under time.Duration
		spared        bool
	}{
		"for all of its suspension":              {},
		"a stop, for all of it":                  {stop: true},
		"a stop, whose trigger is read too late": {stop: true, under: time.Minute},
		"but no stop whose rest had ended":       {stop: true, before: time.Minute, spared: true},
	} {
		t.Run(name, func(t *testing.T) {
			runGuarded(t, func(r *guardRig) {
				s := spec("a", r.lastsADay)
				if c.stop {
					stopAtFive(s)
				}
				r.accept(s)
				r.fates(outcomes{"a": contracts.ConditionFalse})
				for !r.Order("a").Scheduled {
					r.fall()
					must.Do(t, r.try(laneA, guardA, "a"))
					r.include(laneA)
					r.finalize()
				}
				r.pass(c.before)
				lift := r.suspend(order.Suspension{Name: "all"})
				r.pass(c.under)
				r.liftAndCancel(lift, "")
				if r.do(ledger.Op{}); r.Order("a").Ended() == c.spared {
					r.Errorf("it is %s", r.Order("a").State)
				}
			})
		})
	}
}

// Bug 1012.
func TestALiftLeavesTheReasonOfAnOrderThatHadItsLastTry(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", r.lastsADay, func(s *order.Spec) { s.Once = true }))
		r.fates(outcomes{"a": contracts.ConditionFalse})
		must.Do(t, r.try(laneA, guardA, "a"))
		r.include(laneA)
		r.liftAndCancel(r.suspend(order.Suspension{Name: "all"}), "")
		r.finalize()
		r.expect("a", order.Failed, order.PreconditionFailed)
	})
}

func TestALiftTakesAnOrderWhoseLastVerdictAReorgTakesBack(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", r.lastsADay))
		r.fates(outcomes{"a": contracts.Reverted})
		must.Do(t, r.try(laneA, guardA, "a"))
		r.include(laneA)
		r.liftAndCancel(r.suspend(order.Suspension{Name: "all"}), "")
		r.reorg(1)
		r.fates(outcomes{"a": contracts.ConditionFalse})
		r.include(laneA)
		r.finalize()
		r.expect("a", order.Failed, order.Cancelled)
	})
}

// Bug 1017. Its client may have further tries of its own to make.
func TestALiftShowsOnAnOrderWhoseLastTryReverts(t *testing.T) {
	expect := func(r *rig) {
		r.finalize()
		if r.expect("a", order.Failed, order.Reverted); r.Order("a").CancelledBy == "" {
			r.Error("nothing shows that the lift has covered it")
		}
	}
	run(t, func(r *rig) {
		r.submit(spec("a"), wire.Saved)
		call := r.sign(laneA, "a", order.Original)
		call.Reverted = true
		r.liftAndCancel(r.suspend(order.Suspension{Name: "all"}), "")
		r.mine(call)
		expect(r)
	})
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", r.lastsADay))
		r.fates(outcomes{"a": contracts.Reverted})
		must.Do(t, r.try(laneA, guardA, "a"))
		r.liftAndCancel(r.suspend(order.Suspension{Name: "all"}), "")
		r.include(laneA)
		expect(r.rig)
	})
}

func TestALiftShowsOnAnOrderWhoseLastTryGetsANoop(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("a", func(s *order.Spec) { s.Once = true }), wire.Saved)
		_, noop := r.giveUp("a", order.PreconditionFailed)
		r.liftAndCancel(r.suspend(order.Suspension{Name: "all"}), "")
		r.mine(noop)
		r.finalize()
		if r.expect("a", order.Failed, order.PreconditionFailed); r.Order("a").CancelledBy == "" {
			r.Error("nothing shows that the lift has covered it")
		}
	})
}
