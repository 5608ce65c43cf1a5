package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 295.
func TestARecoveredPlainOrderHasPaidForItsLostNoop(t *testing.T) {
	replayed(t, func(r *guardRig, recoverWith func(*order.Spec)) {
		lost := r.lostHistory()
		lost.accept(spec("a"))
		lost.refuses(lost.try(laneB, noGuard, "a"), nil)
		lost.refuses(lost.replace(order.Slot{Lane: laneB}, order.Noop), nil)
		r.restore()
		r.include(laneB)
		recoverWith(spec("a"))
		if paid := r.Order("a").PaidBefore(); paid.Uint64() != guardedFee || r.Order("a").State != order.Queued {
			r.Fatalf("it is %s, and its earlier tries paid %s", r.Order("a").State, &paid)
		}
	})
}

func TestAnOrderThatIsCancelledInARecoveryHasPaidForItsLostSkip(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		lost := r.lostHistory()
		r.accept(spec("a"))
		lost.accept(spec("a"))
		lost.meets(contracts.ConditionFalse)
		r.restore()
		r.fates(outcomes{"a": contracts.ConditionFalse})
		r.include(laneB)
		r.do(ledger.Op{Cancel: []string{"a"}})
		r.fenceAndResume()
		if paid := r.Order("a").PaidBefore(); paid.Uint64() != guardedFee || !r.Order("a").Ended() {
			r.Fatalf("it is %s, and its earlier tries paid %s", r.Order("a").State, &paid)
		}
	})
}

// Bug 295. A carrier's no-op names no member.
func TestARecoveredOrderSaysIfALostNoopMayBeMissingFromItsFee(t *testing.T) {
	for _, hadNoop := range []bool{false, true} {
		replayed(t, func(r *guardRig, recoverWith func(*order.Spec)) {
			lost, mined := r.lostHistory(), []order.LaneID{laneB}
			lost.accept(spec("a"))
			if hadNoop {
				lost.refuses(lost.replace(lost.carry(laneB, "a"), order.Noop), nil)
				lost.include(laneB)
				mined = append(mined, laneB)
			}
			lost.meets(contracts.Succeeded)
			r.restore()
			r.include(mined...)
			recoverWith(spec("a"))
			r.expect("a", order.Confirmed, "")
			if told := r.eventsAfter(r.LastEvent() - 1)[0]; r.Order("a").FeeIncomplete != hadNoop || told.Key != "a" || told.FeeIncomplete != hadNoop {
				r.Errorf("with a no-op: %t; the order says %t, and its event is %+v", hadNoop, r.Order("a").FeeIncomplete, told)
			}
			if r.submit(spec("new", func(s *order.Spec) { s.Guarded = true }), wire.Saved); r.Order("new").FeeIncomplete {
				r.Error("an order that came after the recovery doubts its fee")
			}
		})
	}
}

func TestAGuardedOrderThatEndsInARecoveryMayLackALostSkip(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"))
		r.carry(laneA, "a")
		r.restore()
		r.include(laneA)
		r.finalize()
		if r.expect("a", order.Confirmed, ""); !r.Order("a").FeeIncomplete {
			r.Error("it is sure of its fee")
		}
	})
}
