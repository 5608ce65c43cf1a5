package ledger_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

func TestALostTryCountsAsItDidInItsOwnHistory(t *testing.T) {
	fates := []contracts.Outcome{contracts.Reverted, contracts.PostconditionFalse, contracts.ConditionFalse, contracts.TimePassed}
	for name, terms := range map[string]func(*order.Spec){"no retry": rearms(1), "once": once, "a retry": retriesOnce} {
		for _, fate := range fates {
			for _, keys := range [][]string{{"a"}, {"first", "a"}} {
				for _, kept := range []bool{false, true} {
					t.Run(fmt.Sprint(name, " ", fate, keys, kept), func(t *testing.T) {
						runGuarded(t, func(r *guardRig) { r.compareWithLostHistory(spec("a", terms, maySpend(3*guardedFee)), fate, keys, kept) })
					})
				}
			}
		}
	}
}

func (r *guardRig) compareWithLostHistory(s *order.Spec, fate contracts.Outcome, keys []string, kept bool) {
	lost := newGuardRig(newRig(r.TB, ledger.Format, false))
	lost.do(ledger.Op{Raise: ledger.Format, MarkSecret: lostSecret})
	if lost.accept(spec("first"), s); kept {
		r.accept(s)
	}
	slot := lost.carry(laneB, keys...)
	r.signed[slot] = lost.signed[slot]
	r.restore()
	for _, history := range []*guardRig{r, lost} {
		history.fates(outcomes{s.Key: fate})
		history.include(laneB)
	}
	lost.finalize()
	r.fenceAndResume()
	for range 2 {
		r.do(ledger.Op{Submit: []ledger.Submission{{Spec: s}}})
	}
	describe := func(o *order.Order) string { return fmt.Sprint(o.State, o.Failure, o.Reverts(), o.MaxFee()) }
	if got, want := describe(r.Order(s.Key)), describe(lost.Order(s.Key)); got != want || r.Chain(1).Halt != "" {
		r.Fatalf("it is %s, and was %s. The halt is %q", got, want, r.Chain(1).Halt)
	}
}
