package ledger_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestALostTryCountsAsItDidInItsOwnHistory(t *testing.T) {
	fates := []contracts.Outcome{contracts.Reverted, contracts.PostconditionFalse, contracts.ConditionFalse, contracts.TimePassed}
	for name, terms := range map[string]func(*order.Spec){"no retry": rearms(1), "once": once, "a retry": retriesOnce} {
		for _, fate := range fates {
			for _, keys := range [][]string{{"a"}, {"first", "a"}} {
				for _, kept := range []bool{false, true} {
					t.Run(fmt.Sprint(name, " ", fate, keys, kept), func(t *testing.T) {
						runGuarded(t, func(r *guardRig) {
							r.compareWithLostHistory(spec("a", terms, maySpend(3*guardedFee)), fate, keys, kept)
						})
					})
				}
			}
		}
	}
}

func (r *guardRig) compareWithLostHistory(s *order.Spec, fate contracts.Outcome, keys []string, kept bool) {
	lost := r.lostHistory()
	if lost.accept(spec("first"), s); kept {
		r.accept(s)
	}
	lost.carry(laneB, keys...)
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
	describe := func(o *order.Order) string {
		return fmt.Sprint(o.State, o.Failure, o.Reverts(), o.MaxFee(), o.PaidBefore())
	}
	if got, want := describe(r.Order(s.Key)), describe(lost.Order(s.Key)); got != want || r.Chain(1).Halt != "" {
		r.Fatalf("it is %s, and was %s. The halt is %q", got, want, r.Chain(1).Halt)
	}
}

// lostHistory returns another ledger, whose transactions this one's chain can mine.
func (r *guardRig) lostHistory() *guardRig {
	lost := newGuardRig(newRig(r.TB, ledger.Format, false))
	lost.do(ledger.Op{Raise: ledger.Format, MarkSecret: lostSecret})
	lost.signed = r.signed
	return lost
}

// replayed runs a test with a replay during the recovery, and with one after it. Its recoverWith ends the recovery.
func replayed(t *testing.T, test func(r *guardRig, recoverWith func(*order.Spec))) {
	for name, late := range map[string]bool{"in time": false, "late": true} {
		t.Run(name, func(t *testing.T) {
			runGuarded(t, func(r *guardRig) {
				test(r, func(s *order.Spec) {
					if late {
						r.fenceAndResume()
					} else {
						defer r.fenceAndResume()
					}
					r.do(ledger.Op{Submit: []ledger.Submission{{Spec: s}}})
				})
			})
		})
	}
}

func (r *guardRig) expectQueuedAs(s *order.Spec) {
	r.Helper()
	if o := r.Order(s.Key); o.State != order.Queued || !o.Spec.Equal(s) || o.MinBlock != s.MinBlock {
		r.Fatalf("it is %s in revision %d, from block %d: %v", o.State, o.Spec.Revision, o.MinBlock, o.Failure)
	}
}

func TestTheLostRevertOfAnEarlierRevisionEndsNoLaterOne(t *testing.T) {
	replayed(t, func(r *guardRig, recoverWith func(*order.Spec)) {
		lost := r.lostHistory()
		lost.accept(spec("a"))
		lost.carry(laneB, "a")
		r.restore()
		r.fates(outcomes{"a": contracts.Reverted})
		r.include(laneB)
		recoverWith(spec("a", revisedOnce))
		r.expectQueuedAs(spec("a", revisedOnce))
	})
}

func TestAReplayedRevisionDropsWhatHadStoppedTheKeptOne(t *testing.T) {
	for _, way := range []string{"a final revert", "a failed check", "its default deadline"} {
		t.Run(way, func(t *testing.T) {
			replayed(t, func(r *guardRig, recoverWith func(*order.Spec)) {
				r.keepStopping(way)
				recoverWith(spec("a", revisedOnce, r.lastsADay))
				r.expectQueuedAs(spec("a", revisedOnce, r.lastsADay))
			})
		})
	}
}

func TestAKeptOrderThatWasStoppingFailsUnlessItWasRevised(t *testing.T) {
	for way, reason := range map[string]order.Reason{"a final revert": order.Reverted, "its default deadline": order.Expired} {
		replayed(t, func(r *guardRig, recoverWith func(*order.Spec)) {
			r.keepStopping(way)
			recoverWith(spec("a"))
			r.expect("a", order.Failed, reason)
		})
	}
	replayed(t, func(r *guardRig, recoverWith func(*order.Spec)) {
		r.keepStopping("a cancellation after that")
		recoverWith(spec("a", revision(2)))
		r.expect("a", order.Failed, order.Expired)
	})
}

// keepStopping restores a state in which an order is barred, and waits for an open try.
func (r *guardRig) keepStopping(way string) {
	r.accept(spec("a"))
	slot := r.leave(r.carry(laneA, "a"))
	waysToBarAnOrder[way](r)
	r.refuses(r.replace(slot, order.Noop), nil)
	r.restore()
	r.include(laneA)
}

func TestARevisionThatComesInARecoveryIsArmedWhenItEnds(t *testing.T) {
	for _, revised := range []*order.Spec{spec("a", revisedOnce), spec("a", revisedOnce, calling(spec("another call")))} {
		replayed(t, func(r *guardRig, recoverWith func(*order.Spec)) {
			r.accept(spec("a", func(s *order.Spec) { s.MinBlock = 1e6 }))
			r.restore()
			recoverWith(revised)
			r.expectQueuedAs(revised)
		})
	}
}

func TestARecoveredOrderHasPaidForAllItsLostTries(t *testing.T) {
	replayed(t, func(r *guardRig, recoverWith func(*order.Spec)) {
		lost := r.lostHistory()
		lost.accept(spec("a", retriesOnce))
		r.restore()
		for _, fate := range []contracts.Outcome{contracts.Reverted, contracts.ConditionFalse, contracts.Succeeded} {
			lost.meets(fate)
			r.fates(outcomes{"a": fate})
			r.include(laneB)
		}
		recoverWith(spec("a", retriesOnce))
		events := r.eventsAfter(r.LastEvent() - 1)
		if paid := r.Order("a").PaidBefore(); paid.Uint64() != 2*guardedFee || *events[0].PaidBefore != paid {
			r.Fatalf("its earlier tries paid %s", &paid)
		}
	})
}

func TestAnOrderIsFoundByTheLostBumpThatRanIt(t *testing.T) {
	replayed(t, func(r *guardRig, recoverWith func(*order.Spec)) {
		lost, slot := r.lostHistory(), order.Slot{Lane: laneB}
		for _, history := range []*guardRig{r, lost} {
			history.accept(spec("a"))
			history.refuses(history.try(laneB, noGuard, "a"), nil)
		}
		lost.refuses(lost.replace(slot, order.FeeBump), nil)
		r.restore()
		r.include(laneB)
		recoverWith(spec("a"))
		r.save()
		if found := ledger.Scan(r.disk, &wire.Request{Find: &lost.Order("a").Newest().Hash}).Orders; len(found) != 1 {
			r.Fatal("its hash leads to no order")
		}
	})
}

func TestALostNoopIsNoOutsidersAndCostsNoTry(t *testing.T) {
	for name, c := range map[string]struct {
		terms  func(*order.Spec)
		state  order.State
		reason order.Reason
	}{
		"no rearm":  {func(s *order.Spec) { s.NoRearm = true }, order.Queued, ""},
		"once":      {once, order.Failed, order.Fenced},
		"cancelled": {once, order.Failed, order.Cancelled},
	} {
		for _, guard := range [][20]byte{noGuard, guardA} {
			t.Run(name, func(t *testing.T) {
				replayed(t, func(r *guardRig, recoverWith func(*order.Spec)) {
					lost := r.lostHistory()
					for _, history := range []*guardRig{r, lost} {
						history.accept(spec("a", c.terms))
						history.refuses(history.try(laneB, guard, "a"), nil)
					}
					lost.refuses(lost.replace(order.Slot{Lane: laneB}, order.Noop), nil)
					if r.restore(); c.reason == order.Cancelled {
						r.cancel("a", wire.MayExecute)
					}
					r.include(laneB)
					recoverWith(spec("a", c.terms))
					r.expect("a", c.state, c.reason)
				})
			})
		}
	}
}
