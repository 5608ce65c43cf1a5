package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// leave lets the members of a carrier go on without it.
func (r *guardRig) leave(slot order.Slot) order.Slot {
	r.do(ledger.Op{Stuck: []order.ID{r.At(slot).ID}})
	return slot
}

// meets has order a carried alone on lane B, and mined with an outcome.
func (r *guardRig) meets(outcome contracts.Outcome) order.Slot {
	const key = "a"
	r.Helper()
	slot := r.carry(laneB, key)
	r.fates(outcomes{key: outcome})
	r.include(laneB)
	return slot
}

var waysToBarAnOrder = map[string]func(*guardRig){
	"a revert":        func(r *guardRig) { r.meets(contracts.Reverted) },
	"a postcondition": func(r *guardRig) { r.meets(contracts.PostconditionFalse) },
	"a final revert":  func(r *guardRig) { r.meets(contracts.Reverted); r.finalize() },
	"a failed check": func(r *guardRig) {
		r.do(ledger.Op{Rulings: []ledger.Ruling{{Order: r.Order("a").ID, Failure: order.Failure{Reason: order.SimulationReverted}}}})
	},
	"its default deadline": func(r *guardRig) { r.pass(2 * time.Hour) },
	"a revision's expiry":  (*guardRig).expireRevision,
	"a cancellation after that": func(r *guardRig) {
		r.expireRevision()
		r.cancel("a", wire.MayExecute)
	},
}

func (r *guardRig) expireRevision() {
	r.accept(spec("a", revisedOnce, func(s *order.Spec) { s.ExpiresAt = r.now.Add(time.Second) }))
	r.pass(2 * time.Second)
}

func TestNoCarrierIsBumpedThatCouldRunABarredOrder(t *testing.T) {
	for name, bar := range waysToBarAnOrder {
		play := func(r *guardRig) {
			r.accept(spec("a"), spec("other", r.lastsADay))
			slot := r.leave(r.carry(laneA, "a", "other"))
			r.refuses(r.replace(slot, order.FeeBump), nil)
			bar(r)
			r.do(ledger.Op{Raise: ledger.Format})
			r.refuses(r.replace(slot, order.FeeBump), ledger.ErrStopped)
			r.refuses(r.replace(slot, order.Noop), nil)
			r.include(laneA)
			r.finalize()
			r.expect("other", order.Queued, "")
			if o := r.Order("a"); o.State != order.Failed {
				r.Fatalf("it is %s", o.State)
			}
		}
		t.Run(name, func(t *testing.T) { runGuarded(t, play) })
		t.Run(name+" before the upgrade", func(t *testing.T) { runGuardedAt6(t, play) })
	}
}

func runGuardedAt6(t *testing.T, test func(*guardRig)) {
	runAt(t, 6, func(r *rig) {
		r.do(ledger.Op{Raise: 6, MarkSecret: lostSecret})
		test(newGuardRig(r))
	})
}

func TestRevertsCountInTheOrderInWhichTheyAreMined(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", func(s *order.Spec) { s.RetryReverts = 1 }))
		r.leave(r.carry(laneA, "a"))
		r.meets(contracts.Reverted)
		third := r.carry(laneB, "a")
		r.include(laneA)
		r.refuses(r.replace(third, order.FeeBump), ledger.ErrStopped)
		r.refuses(r.replace(third, order.Noop), nil)
		r.include(laneB)
		r.finalize()
		r.expect("a", order.Failed, order.Reverted)
	})
}

func TestAReorgOfARevertLeavesItsOwnCarrierFree(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"), spec("other"))
		slot := r.carry(laneA, "a", "other")
		r.fates(outcomes{"a": contracts.Reverted})
		r.include(laneA)
		r.reorg(1)
		r.include()
		r.refuses(r.replace(slot, order.FeeBump), nil)
	})
}

func TestACarrierHoldsADefaultDeadlineThatItCouldOutlast(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"), spec("other", r.lastsADay))
		r.restarts = false // A leader applies a command, and so learns the time, before it hands out any order.
		early, specs := r.manifest(laneA, guardA, "a", "other")
		r.pass(time.Hour - time.Second)
		r.refuses(r.offerCarrier(laneA, early, specs).Refusal, ledger.ErrOrder)
		slot := r.carry(laneA, "a", "other")
		if sent, _ := contracts.DecodeCarrier(r.At(slot).Spec.Call.Data); int64(sent.Members[0].Until) != r.Order("a").Deadline.Std().Unix() {
			r.Fatalf("it may run until %d", sent.Members[0].Until)
		}
		r.pass(2 * time.Second)
		r.expect("a", order.Sent, order.Expired)
		r.refuses(r.replace(slot, order.FeeBump), nil)
	})
}
