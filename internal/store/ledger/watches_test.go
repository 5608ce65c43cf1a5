package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/ledger/subject"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func stops(edits ...func(*order.Watch)) *order.Watch {
	w := &order.Watch{
		Name: "stops", ChainID: 1, Contract: common.Address{0xc}, Resolver: common.Address{0xd}, FromBlock: 7,
		Events:      []order.WatchedEvent{{Topic: common.Hash{1}, Subject: []order.LogWord{{Topic: 1}}}},
		ResolverGas: order.DefaultResolverGas, MaxRuns: order.DefaultMaxRuns, Round: order.DefaultRound,
	}
	for _, edit := range edits {
		edit(w)
	}
	return w
}

func subjectOf(n int) order.Subject { return must.Get(order.ParseSubject(fmt.Sprint(n))) }

func runKey(n int, number uint64) string { return order.RunKey("stops", subjectOf(n), number) }

func says(n int, kind wire.AnswerKind) wire.Answer {
	return wire.Answer{Subject: subjectOf(n), Kind: kind, Terms: common.Hash{byte(kind)}}
}

func owes(n, version int, terms string, edits ...func(*order.Spec)) wire.Answer {
	a := says(n, wire.OwesOrder)
	a.Version[31] = byte(version)
	a.Spec = stops().RunSpec(a.Subject, a.Version, spec(fmt.Sprintf("version %d of %d on %s", version, n, terms), edits...))
	a.Terms = sha256.Sum256(must.Get(a.Spec.MarshalMsg(nil)))
	return a
}

func (r *rig) change(change wire.WatchChange, refusal string) {
	r.Helper()
	r.operate(ledger.Op{Watch: &change}, refusal)
}

func (r *rig) define(w *order.Watch) {
	r.Helper()
	r.change(wire.WatchChange{Name: w.Name, To: w, Replaces: r.Watch(w.Name) != nil}, "")
}

func (r *rig) report(answers ...wire.Answer) *wire.Resolved {
	return &wire.Resolved{ChainID: 1, Epoch: r.Chain(1).Epoch, Watch: "stops", Generation: r.Watch("stops").Generation, At: r.Chain(1).Cursor, Answers: answers}
}

func (r *rig) answer(answers ...wire.Answer) { r.do(ledger.Op{Resolved: r.report(answers...)}) }

func (r *rig) record(n int) *subject.Record {
	if w := r.Watch("stops"); w != nil {
		return w.Subject(subjectOf(n))
	}
	return nil
}

func (r *rig) expectSubject(n int, state order.SubjectState, runs uint64) {
	r.Helper()
	if record := r.record(n); record == nil || record.State != state || record.Runs != runs {
		r.Fatalf("subject %d is %+v, want %s after %d runs", n, record, state, runs)
	}
}

func (r *guardRig) expectUnsignable(key string) {
	r.Helper()
	for _, route := range []common.Address{noGuard, guardA} {
		if r.try(laneA, route, key) == nil {
			r.Fatalf("%s was signed", key)
		}
	}
}

// trade takes a run to a final block.
func (r *guardRig) trade(key string) {
	r.Helper()
	must.Do(r, r.try(laneA, noGuard, key))
	r.include(laneA)
	r.finalize()
}

func runWatched(t *testing.T, test func(*guardRig)) {
	runGuarded(t, func(r *guardRig) {
		r.define(stops())
		test(r)
	})
}

func TestAnAnswerMakesARunWhichFollowsItsTermsAndTradesOnce(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.answer(owes(1, 0, "2000"))
		r.answer(owes(1, 0, "2400"))
		if o := r.Order(runKey(1, 1)); o.Spec.Revision != 1 || !o.Spec.Exclusive || o.SubmittedBy != "watch stops" {
			r.Fatalf("the run is %+v", o.Spec)
		}
		r.trade(runKey(1, 1))
		r.answer(owes(1, 0, "2500"))
		r.expectSubject(1, order.Traded, 1)
		r.answer(owes(1, 1, "2500"))
		r.expectSubject(1, order.Armed, 2)
	})
}

func TestARunThatIsNotOwedWaitsUnsignedAndIsCancelledOnlyOnceThatIsFinal(t *testing.T) {
	invalid := refused(owes(1, 1, ""))
	for name, other := range map[string]wire.Answer{"nothing": says(1, wire.OwesNothing), "another version that is invalid": invalid} {
		t.Run(name, func(t *testing.T) {
			runWatched(t, func(r *guardRig) {
				r.answer(owes(1, 0, ""))
				r.include()
				r.answer(other)
				r.expectUnsignable(runKey(1, 1))
				r.reorg(1)
				r.include()
				r.finalize()
				r.answer(other) // The block that it first left in is gone, and the one in its place is final.
				r.expect(runKey(1, 1), order.Failed, order.Cancelled)

				r.include()
				r.answer(owes(1, 0, ""))
				again := runKey(1, r.record(1).Runs)
				r.answer(other)
				r.answer(other)
				r.answer(owes(1, 0, ""))
				r.trade(again)
			})
		})
	}
}

func TestAnUnresolvedSubjectKeepsItsRunUnsigned(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.answer(owes(1, 0, ""), owes(2, 0, ""))
		for range 2 {
			r.answer(says(1, wire.OwesUnknown))
			r.finalize()
		}
		r.expectSubject(1, order.Unresolved, 1)
		r.expectUnsignable(runKey(1, 1))
		r.trade(runKey(2, 1))
		r.answer(owes(1, 0, ""))
		r.trade(runKey(1, 1))
	})
}

func TestASignedRunThatIsNotOwedIsCancelledAfterTwoBlocks(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.answer(owes(1, 0, "debt 100"))
		must.Do(r, r.try(laneA, noGuard, runKey(1, 1)))
		for debt := range 3 {
			r.expect(runKey(1, 1), order.Sent, "")
			r.include()
			r.answer(owes(1, 0, fmt.Sprint("debt ", debt)))
		}
		r.expect(runKey(1, 1), order.Sent, order.Cancelled)
	})
}

func TestASignedRunIsLeftToItsTryForTwoBlocks(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.answer(owes(1, 0, "old"), owes(2, 0, ""))
		r.fates(outcomes{"version 0 of 1 on old": contracts.ConditionFalse})
		carrier := r.carry(laneA, runKey(1, 1), runKey(2, 1))
		for range 2 {
			r.include()
			r.answer(owes(1, 0, "new"), says(2, wire.OwesNothing))
		}
		r.expectSubject(1, order.Outdated, 1)
		if failure := r.At(carrier).Failure; failure != nil {
			r.Fatalf("the carrier is stopped: %v", failure)
		}
		r.include(laneA)
		r.expectUnsignable(runKey(1, 1))
		r.answer(owes(1, 0, "new"))
		r.expectSubject(1, order.Armed, 1)
	})
}

func TestAFiredRunStaysQueuedThroughNewTerms(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.answer(owes(1, 0, "debt 100", stopAtFive))
		r.fall()
		fired := r.now
		r.pass(time.Second)
		if r.answer(owes(1, 0, "debt 101", stopAtFive)); r.Order(runKey(1, 1)).DueAt != fired {
			r.Fatal("it has lost its place")
		}
		r.trade(runKey(1, 1))
	})
}

func TestPausesDoubleAfterRevertsAndAfterManySuccesses(t *testing.T) {
	for fate, free := range map[contracts.Outcome]uint64{contracts.Reverted: 3, contracts.Succeeded: 8} {
		runWatched(t, func(r *guardRig) {
			r.fate = func(string) contracts.Outcome { return fate }
			owed := func() wire.Answer { return owes(1, len(r.head().ran), "") }
			for number := uint64(1); number <= free+3; number++ {
				if r.answer(owed()); number > free {
					r.pass(15*time.Second<<(number-free-1) - time.Second)
					r.answer(owed())
					r.expectSubject(1, order.Cooling, number-1)
					r.pass(time.Second)
					r.answer(owed())
				}
				r.trade(runKey(1, number))
			}
		})
	}
}

func TestRunsThatFailUnsignedDoNotSpin(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		for range 60 {
			r.answer(owes(1, 0, ""))
			o := r.Order(runKey(1, r.record(1).Runs))
			r.do(ledger.Op{Rulings: []ledger.Ruling{{Order: o.ID, Block: firstBlock, Failure: order.Failure{Reason: order.SimulationReverted}}}})
			r.pass(time.Second)
		}
		r.expectSubject(1, order.Cooling, 7)
		r.answer(owes(1, 1, ""))
		r.expectSubject(1, order.Armed, 8)
	})
}

func TestDustStopsAtTheLimitAndTakesNoSubjectsPlace(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.define(stops(func(w *order.Watch) { w.MaxRuns = 2 }))
		r.answer(owes(1, 0, ""), owes(2, 0, ""), owes(3, 0, ""))
		r.expectSubject(3, order.Crowded, 0)
		for version := range 30 {
			r.answer(owes(1, version, ""), owes(3, 0, ""))
		}
		if r.expectSubject(1, order.Armed, 1); r.LiveRuns("stops") != 2 {
			r.Fatalf("%d runs are live", r.LiveRuns("stops"))
		}
		r.trade(runKey(2, 1))
		r.answer(owes(3, 0, ""))
		r.expectSubject(3, order.Armed, 1)
	})
}

func TestOnlyTheFollowersAnswersOfThisGenerationCount(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		for _, spoil := range []func(*wire.Resolved){func(m *wire.Resolved) { m.Epoch-- }, func(m *wire.Resolved) { m.Generation-- }} {
			report := r.report(owes(1, 0, ""))
			report.Next = 50
			spoil(report)
			if r.do(ledger.Op{Resolved: report}); r.record(1) != nil || r.Watch("stops").Next != 7 {
				r.Fatalf("%+v counted", report)
			}
		}
		setless := owes(2, 0, "")
		setless.Spec.OCO = ""
		report := r.report(owes(1, 0, ""), setless)
		report.Next = 50
		if r.do(ledger.Op{Resolved: report}); r.record(2) != nil || r.Watch("stops").Next != 50 {
			r.Fatalf("the watch is %+v", r.Watch("stops"))
		}
		r.define(stops(func(w *order.Watch) { w.Resolver[0]++ }))
		r.expectUnsignable(runKey(1, 1))
		r.answer(owes(1, 0, ""))
		r.trade(runKey(1, 1))
	})
}

func TestARemovedWatchSignsNothingAndRemembersItsTradesWhenItIsBack(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.restarts = false
		r.define(stops())
		const count = 2100
		for n := range count {
			r.answer(owes(n, 0, ""))
		}
		r.trade(runKey(0, 1))
		must.Do(r, r.try(laneB, noGuard, runKey(1, 1)))
		r.change(wire.WatchChange{Name: "stops"}, "")
		r.expect(runKey(count-1, 1), order.Queued, "")
		r.says(r.BarToWatch(&wire.WatchChange{Name: "stops", To: stops()}).Error(), "still being removed")
		r.expectUnsignable(runKey(count-1, 1))
		r.expect(runKey(1, 1), order.Sent, order.Cancelled)
		r.expect(runKey(count-1, 1), order.Failed, order.Cancelled)

		r.define(stops())
		r.answer(owes(0, 0, ""), owes(1, 0, ""))
		r.expectSubject(0, order.Traded, 0)
		r.expectUnsignable(runKey(1, 2)) // The first may still be mined.
	})
}

func TestAClosedSubjectIsForgottenAfterADay(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.answer(says(1, wire.OwesNothing))
		r.finalize()
		r.answer(says(1, wire.OwesNothing))
		r.expectSubject(1, order.Closed, 0)
		r.pass(25 * time.Hour)
		if r.answer(says(1, wire.OwesNothing)); r.record(1) != nil {
			r.Fatal("it is kept")
		}
	})
}

func TestABadChangeOfAWatchIsRefusedWithItsCause(t *testing.T) {
	runAt(t, 7, func(r *rig) { r.change(wire.WatchChange{Name: "stops", To: stops()}, "version 8") })
	runWatched(t, func(r *guardRig) {
		r.change(wire.WatchChange{Name: "stops", To: stops()}, "")
		r.change(wire.WatchChange{Name: "other"}, "no watch")
		r.change(wire.WatchChange{Name: "stops", To: stops(func(w *order.Watch) { w.MaxRuns = 1 })}, "exists")
		r.change(wire.WatchChange{Name: "stops", To: stops(func(w *order.Watch) { w.ChainID = 2 }), Replaces: true}, "chain")
		r.change(wire.WatchChange{Name: "stops", To: stops(func(w *order.Watch) { w.Events = nil }), Replaces: true}, "events")
		r.change(wire.WatchChange{Name: "twin", To: stops(func(w *order.Watch) { w.Name = "twin" })}, "second time")
		r.change(wire.WatchChange{Name: "stops"}, "")
		wider := stops(func(w *order.Watch) { w.Events[0].Subject = []order.LogWord{{Topic: 1}, {Topic: 2}} })
		r.change(wire.WatchChange{Name: "stops", To: wider}, "would trade again")
	})
}

func TestAPreviewTellsWhichSubjectsWouldTradeAgain(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.answer(owes(1, 0, ""), owes(2, 0, ""), owes(3, 0, ""))
		r.trade(runKey(1, 1))
		r.trade(runKey(2, 1))
		r.answer(owes(1, 0, ""), says(2, wire.OwesNothing), says(3, wire.OwesNothing))
		for n := 1; n <= 4; n++ {
			for version := range 2 {
				if _, again := r.Suppose(stops(), new(owes(n, version, "other")), r.now); again != (n <= 2 && version == 1) {
					r.Fatalf("version %d of %d would trade again: %t", version, n, again)
				}
			}
		}
	})
}

func TestAPreviewSeesRepeatsAndSkipsBehindAnswersThatAreInvalidOrUnresolved(t *testing.T) {
	for _, last := range []wire.Answer{owes(1, 0, ""), says(1, wire.OwesInvalid), says(1, wire.OwesUnknown)} {
		runWatched(t, func(r *guardRig) {
			r.answer(owes(1, 0, ""))
			r.trade(runKey(1, 1))
			r.answer(last)
			for version := range 2 {
				valid := owes(1, version, "other")
				for _, a := range []wire.Answer{valid, {Subject: valid.Subject, Kind: wire.OwesInvalid, Version: valid.Version}} {
					if would, again := r.Suppose(stops(), &a, r.now); again != (version == 1) || (would.State == order.Traded) != (version == 0) {
						r.Fatalf("a subject that is %s would be %s with version %d, and trade again: %t", r.record(1).State, would.State, version, again)
					}
				}
			}
		})
	}
}

// Bug 972.
func TestAPreviewOfANameThatComesBackSeesNewVersionsForSubjectsWhoseLastRunTraded(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		r.answer(owes(1, 0, ""), owes(2, 0, ""))
		r.trade(runKey(1, 1))
		r.trade(runKey(2, 1))
		r.answer(owes(2, 1, ""))
		r.change(wire.WatchChange{Name: "stops"}, "")
		for a, want := range map[[2]int]bool{{1, 0}: false, {1, 1}: true, {2, 1}: false, {3, 1}: false} {
			if _, again := r.Suppose(stops(), new(owes(a[0], a[1], "")), r.now); again != want {
				r.Fatalf("subject %d would trade again with version %d: %t", a[0], a[1], again)
			}
		}
	})
}

func TestADelayedCopyOfAChangeUndoesNoLaterOne(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		add := wire.WatchChange{Name: "stops", To: stops(), At: new(r.WatchesAt())}
		r.change(wire.WatchChange{Name: "stops"}, "no watch")
		r.change(add, "changed since")
		add.At = new(r.WatchesAt())
		r.change(add, "")
		r.change(add, "")
		remove := wire.WatchChange{Name: "stops", At: new(r.WatchesAt())}
		r.change(remove, "")
		r.change(add, "changed since")
		r.define(stops())
		r.change(remove, "changed since")

		remove.At = new(r.WatchesAt())
		r.change(wire.WatchChange{Name: "stops", To: stops(), At: remove.At}, "") // Bug 765: the operator wants it to stay after all.
		r.change(remove, "changed since")
	})
}

func TestARunThatIsNoLongerOwedGetsANoopInPlaceOfItsBump(t *testing.T) {
	for _, route := range []common.Address{noGuard, guardA} {
		for name, other := range map[string]wire.Answer{"nothing": says(1, wire.OwesNothing), "other terms": owes(1, 0, "new"), "unknown": says(1, wire.OwesUnknown)} {
			runWatched(t, func(r *guardRig) {
				r.answer(owes(1, 0, ""))
				must.Do(r, r.try(laneA, route, runKey(1, 1)))
				slot := order.Slot{Lane: laneA}
				must.Do(r, r.replace(slot, order.FeeBump))
				if r.answer(other); r.replace(slot, order.FeeBump) == nil || (r.At(slot).Failure == nil) != (name == "unknown") {
					r.Fatalf("after an answer of %s, the slot has %d attempts and the failure %v", name, len(r.At(slot).Attempts), r.At(slot).Failure)
				}
				must.Do(r, r.replace(slot, order.Noop))
				r.include(laneA)
				r.finalize()
				r.answer(owes(1, 0, "new"))
				r.trade(runKey(1, r.record(1).Runs))
			})
		}
	}
}

func TestAnExpiryThatMovesWithTimeCostsNoBumpAndNoPause(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		inAMinute := func(s *order.Spec) { s.ExpiresAt = r.now.Add(time.Minute) }
		for number := range uint64(4) {
			r.pass(61 * time.Second)
			r.answer(owes(1, 0, "", inAMinute))
			r.expectSubject(1, order.Armed, number+1)
		}
		must.Do(r, r.try(laneA, noGuard, runKey(1, 4)))
		for range 4 {
			r.pass(time.Second)
			r.include()
			r.answer(owes(1, 0, "", inAMinute))
			must.Do(r, r.replace(order.Slot{Lane: laneA}, order.FeeBump))
		}
		if r.answer(owes(1, 0, "other", inAMinute)); r.replace(order.Slot{Lane: laneA}, order.FeeBump) == nil {
			r.Fatal("it is bumped on other terms")
		}
	})
}

// Bug 692.
func TestTheLogsOfFinalBlocksThatAreReplacedAreReadAgain(t *testing.T) {
	for from, fork := range map[uint64]func(*rig){
		firstBlock + 1:    func(r *rig) { r.mine(); r.finalize(); r.forkFinal(r.block(firstBlock + 1)) },
		stops().FromBlock: func(r *rig) { r.forget(); r.forkDeep(); r.base(firstBlock+5, 0) },
	} {
		run(t, func(r *rig) {
			r.define(stops())
			passed := r.report()
			passed.Next = firstBlock + 2
			r.do(ledger.Op{Resolved: passed})
			fork(r)
			if w := r.Watch("stops"); w.Next != from || w.Generation == passed.Generation {
				r.Errorf("the cursor is %d in generation %d, want %d in a new one", w.Next, w.Generation, from)
			}
		})
	}
}
