package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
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
