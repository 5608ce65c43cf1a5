package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func underGuard(s *order.Spec) { s.Guarded = true }

func TestARunOfVersion8GetsItsRetriesAtItsFirstAnswerOfVersion9(t *testing.T) {
	runAt(t, 8, func(r *rig) {
		r.define(stops())
		r.answer(owes(1, 0, "", underGuard))
		r.answer(owes(1, 1, "", underGuard))
		r.expectSubject(1, order.Armed, 2)
		before := r.Order(runKey(1, 2)).Spec.Retries()
		r.do(ledger.Op{Raise: 9})
		if r.answer(owes(1, 1, "", underGuard)); before != 0 || r.Order(runKey(1, 2)).Spec.Retries() == 0 {
			r.Fatalf("it had %d retries, and is now %+v", before, r.Order(runKey(1, 2)).Spec)
		}
	})
}

// Bug 864.
func TestANewVersionKeepsAFiredRunAndItsPlace(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.answer(owes(1, 0, "", stopAtFive))
		r.fall()
		fired := r.now
		for version := range 5 {
			r.pass(time.Second)
			r.answer(owes(1, version, "", stopAtFive))
		}
		if r.expectSubject(1, order.Armed, 1); r.Order(runKey(1, 1)).DueAt != fired {
			r.Fatal("it has lost its place")
		}
		r.trade(runKey(1, 1))
		r.answer(owes(1, 4, ""))
		r.expectSubject(1, order.Traded, 1)
		r.answer(owes(1, 0, ""))
		r.expectSubject(1, order.Armed, 2)
	})
}

// Bug 855. No block becomes final.
func TestAGuardedRunRetriesItsRevertsAndIsPacedAfterThree(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.fate = func(string) contracts.Outcome { return contracts.Reverted }
		for reverts := range 6 {
			if r.answer(owes(1, 0, "", underGuard)); reverts >= 3 {
				r.pass(15*time.Second<<(reverts-3) - time.Second)
				r.answer(owes(1, 0, "", underGuard))
				r.expectSubject(1, order.Cooling, 1)
				r.expectUnsignable(runKey(1, 1))
				r.pass(time.Second)
				r.answer(owes(1, 0, "", underGuard))
			}
			r.carry(laneA, runKey(1, 1))
			r.include(laneA)
		}
	})
}

// Bug 862. Each no-op costs the carrier's other members their tries too.
func TestAGuardedRunOutlastsItsNoopsAndIsPacedAfterThree(t *testing.T) {
	for name, byBump := range map[string]bool{"after two blocks": false, "in place of a bump": true} {
		t.Run(name, func(t *testing.T) {
			runWatched(t, func(r *guardRig) {
				moved := func(times int) wire.Answer { return owes(1, 0, strings.Repeat("moved ", times), underGuard) }
				for times := range 3 {
					r.answer(moved(times))
					slot := r.carry(laneA, runKey(1, 1))
					if r.answer(moved(times + 1)); byBump {
						r.refuses(r.replace(slot, order.FeeBump), ledger.ErrStopped)
					} else {
						r.include()
						r.include()
						r.answer(moved(times + 1))
					}
					if r.At(slot).Failure == nil || r.Order(runKey(1, 1)).Failure != nil {
						r.Fatalf("the carrier is stopped by %v, and the run by %v", r.At(slot).Failure, r.Order(runKey(1, 1)).Failure)
					}
					must.Do(r, r.replace(slot, order.Noop))
					r.include(laneA)
				}
				r.answer(moved(3))
				r.expectSubject(1, order.Cooling, 1)
			})
		})
	}
}

func TestANewVersionHasAllItsMaxFeeOnceTheOldOnesTriesAreFinal(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		limited := func(s *order.Spec) { s.Guarded, s.MaxFee[0] = true, 1<<62 }
		r.answer(owes(1, 0, "", limited))
		r.fate = func(string) contracts.Outcome { return contracts.Reverted }
		r.carry(laneA, runKey(1, 1))
		r.include(laneA)
		r.answer(owes(1, 1, "", limited))
		if o := r.Order(runKey(1, 1)); o.Ended() || o.Unspent().Eq(&o.Spec.MaxFee) {
			r.Fatalf("beside its open try the run is %+v", o)
		}
		r.finalize()
		r.answer(owes(1, 1, "", limited))
		r.expectSubject(1, order.Armed, 2)
		if o := r.Order(runKey(1, 2)); !r.Order(runKey(1, 1)).Ended() || !o.Unspent().Eq(&o.Spec.MaxFee) {
			r.Fatalf("its next run is %+v", o)
		}
	})
}

func TestAGuardedRunThatFailsItsCheckBesideAnOpenTryGoesAgain(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.answer(owes(1, 0, "", underGuard))
		r.fate = func(string) contracts.Outcome { return contracts.Reverted }
		r.carry(laneA, runKey(1, 1))
		r.include(laneA)
		r.do(ledger.Op{Rulings: []ledger.Ruling{{Order: r.Order(runKey(1, 1)).ID, Block: r.Chain(1).Cursor.Number, Failure: order.Failure{Reason: order.SimulationReverted}}}})
		r.expectUnsignable(runKey(1, 1))
		r.answer(owes(1, 0, "", underGuard))
		r.carry(laneA, runKey(1, 1))
	})
}

func TestASubjectIsNotArmedWhileItsPlainRunWaitsForFinality(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.answer(owes(1, 0, ""))
		r.fate = func(string) contracts.Outcome { return contracts.Reverted }
		must.Do(r, r.try(laneA, noGuard, runKey(1, 1)))
		r.include(laneA)
		r.answer(owes(1, 0, ""))
		r.expectSubject(1, order.Cooling, 1)
		r.finalize()
		r.answer(owes(1, 0, ""))
		r.expectSubject(1, order.Armed, 2)
	})
}

// Bug 861.
func TestAnAnswerFromALostBlockStopsNoTry(t *testing.T) {
	for _, route := range []common.Address{noGuard, guardA} {
		runWatched(t, func(r *guardRig) {
			r.answer(owes(1, 0, ""))
			must.Do(r, r.try(laneA, route, runKey(1, 1)))
			r.include(laneA)
			late, slot := r.report(says(1, wire.OwesNothing)), order.Slot{Lane: laneA}
			r.reorg(1)
			for range 3 {
				r.include()
			}
			r.do(ledger.Op{Resolved: late})
			r.refuses(r.replace(slot, order.FeeBump), ledger.ErrStopped)
			r.answer(owes(1, 0, ""))
			must.Do(r, r.replace(slot, order.FeeBump))
		})
	}
}

// refused returns an answer as it is once the cluster's file has refused its order.
func refused(a wire.Answer) wire.Answer {
	a.Kind = wire.OwesInvalid
	return a
}

// Bug 860.
func TestARunWhoseOrderIsRefusedWaitsUnsignedUntilThatIsAllowed(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.answer(owes(1, 0, ""))
		for range 2 {
			r.answer(refused(owes(1, 0, "")))
			r.finalize()
		}
		r.expectUnsignable(runKey(1, 1))
		r.answer(owes(1, 0, ""))
		r.trade(runKey(1, 1))
	})
}

func TestARunWhoseTraderHasExpiredItGivesUpItsRoomOnceThatIsFinal(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.define(stops(func(w *order.Watch) { w.MaxRuns = 1 }))
		r.answer(owes(1, 0, ""))
		expired := owes(1, 0, "", func(s *order.Spec) { s.ExpiresAt = r.now })
		r.pass(time.Second)
		r.include()
		r.answer(expired, owes(2, 0, ""))
		r.expectSubject(2, order.Crowded, 0)
		r.finalize()
		r.answer(expired, owes(2, 0, ""))
		r.expectSubject(2, order.Armed, 1)
	})
}

func TestARunWhoseOrderNoReloadCanMendGivesUpItsRoomOnceThatIsFinal(t *testing.T) {
	for _, isWellFormed := range []bool{false, true} {
		runWatched(t, func(r *guardRig) {
			r.define(stops(func(w *order.Watch) { w.MaxRuns = 1 }))
			r.answer(owes(1, 0, ""))
			ended := refused(owes(1, 0, "", func(s *order.Spec) { s.ExpiresAt = r.now }))
			if !isWellFormed {
				ended.Spec = nil
			}
			r.pass(time.Second)
			r.include()
			r.answer(ended, owes(2, 0, ""))
			r.expectSubject(2, order.Crowded, 0)
			r.finalize()
			r.answer(ended, owes(2, 0, ""))
			r.expectSubject(2, order.Armed, 1)
		})
	}
}

// Bug 971.
func TestARunThatFailsItsCheckBehindAnUnfinalTradeGoesAgainAndIsPaced(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.answer(owes(1, 0, ""))
		must.Do(r, r.try(laneA, noGuard, runKey(1, 1)))
		r.include(laneA)
		r.answer(owes(1, 1, ""))
		doom := func() {
			o, d := r.Order(runKey(1, 2)), &order.Doom{Failure: order.Failure{Reason: order.PreconditionFailed}, After: r.Predecessors([]order.Slot{{Lane: laneA}})}
			r.do(ledger.Op{Rulings: []ledger.Ruling{{Order: o.ID, Revision: o.Spec.Revision, Block: r.Chain(1).Cursor.Number, Doom: d}}})
			r.answer(owes(1, 1, ""))
		}
		for dooms := 0; r.record(1).State == order.Armed; dooms++ {
			if check := r.Order(runKey(1, 2)).LastCheck; dooms > 3 || check != nil && check.Doom != nil {
				r.Fatalf("it is armed after %d failures, with the check %+v", dooms, check)
			}
			doom()
		}
		r.expectSubject(1, order.Cooling, 2)
		r.pass(time.Second)
		r.answer(owes(1, 1, ""))
		r.expectSubject(1, order.Armed, 2)
		must.Do(r, r.try(laneA, noGuard, runKey(1, 2)))
	})
}

// Bug 907.
func TestAVersionWhoseFinalTradeIsUndoneGetsAnotherRun(t *testing.T) {
	for _, route := range []common.Address{noGuard, guardA} {
		runWatched(t, func(r *guardRig) {
			r.answer(owes(1, 0, ""))
			must.Do(r, r.try(laneA, route, runKey(1, 1)))
			r.include(laneA)
			r.finalize()
			r.forkAll()
			must.Do(r, r.replace(order.Slot{Lane: laneA}, order.Noop))
			r.include(laneA)
			r.answer(owes(1, 0, ""))
			r.expectSubject(1, order.Traded, 1) // Its call may yet run again.
			r.finalize()
			r.answer(owes(1, 0, ""))
			r.trade(runKey(1, 2))
		})
	}
}

// Bug 874.
func TestDustInAFullShardGivesWayToOtherSubjects(t *testing.T) {
	const full = 500_000
	r := newGuardRig(newRig(t, ledger.Format, false))
	r.define(stops())
	r.define(stops(func(w *order.Watch) { w.Name, w.Resolver[0] = "loans", 1 }))
	dust := make([]wire.Answer, full)
	for n := range dust {
		dust[n] = says(n+10, wire.OwesUnknown)
	}
	r.answer(dust...)
	r.answer(says(1, wire.OwesUnknown), owes(2, 0, ""))
	loan := r.report(says(3, wire.OwesUnknown))
	loan.Watch, loan.Generation = "loans", r.Watch("loans").Generation
	r.do(ledger.Op{Resolved: loan})
	r.expectSubject(2, order.Armed, 1)
	if dusty := r.Watch("stops"); r.record(1) != nil || r.Watch("loans").Subjects() != 1 || dusty.Subjects() != full-1 || dusty.Dropped != 3 {
		t.Errorf("the watches have %d and %d subjects, and %d are dropped", dusty.Subjects(), r.Watch("loans").Subjects(), dusty.Dropped)
	}
}
