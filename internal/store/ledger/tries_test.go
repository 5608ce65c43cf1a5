package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func once(s *order.Spec) { s.Once = true }

// voidTry signs a queued order, and has its no-op become final. It returns the receipts that the call and the no-op would have.
func (r *rig) voidTry(key string, why order.Reason) (call, noop wire.Receipt) {
	r.Helper()
	call, noop = r.giveUp(key, why)
	r.mine(noop)
	r.finalize()
	return call, noop
}

func (r *rig) eventsAfter(cursor uint64) []order.Event {
	r.save()
	return ledger.Scan(r.disk, &wire.Request{Events: &wire.Events{After: cursor, Limit: 99}}).Events
}

func TestANoopEndsAnOrderOnlyForACauseOfItsOwn(t *testing.T) {
	for _, why := range []order.Reason{
		order.PreconditionFailed, order.SimulationReverted, order.FeeLimit, order.Unincludable, order.Policy, order.Fenced, order.Expired, order.Cancelled,
	} {
		run(t, func(r *rig) {
			r.submit(spec("a"), wire.Saved)
			if r.voidTry("a", why); why == order.Expired || why == order.Cancelled {
				r.expect("a", order.Failed, why)
				return
			}
			r.expect("a", order.Queued, "")
			r.mine(r.sign(laneA, "a", order.Original))
			r.finalize()
			r.expect("a", order.Confirmed, "")
			if o := r.Order("a"); len(o.Tries) != 1 || o.Tries[0].Failure.Reason != why || r.Keys() != 1 {
				r.Errorf("it is %+v", o)
			}
		})
	}
}

func TestNothingIsFinalWhileATryCanRun(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("a"), wire.Saved)
		stale := r.write(laneA, "a", order.Original)
		call, noop := r.giveUp("a", order.FeeLimit)
		r.mine(noop)
		r.journal(r.write(laneA, "a", order.Original), ledger.ErrOrder)
		r.submit(spec("a", revisedOnce), wire.TooLate)
		r.mineAt(firstBlock + 1) // A reorg brings the call back.
		r.mine(call)
		r.mineAt(firstBlock+2, noop)
		lateNoop, cursor := r.write(laneB, "a", order.Noop), r.LastEvent()
		r.finalize()
		if events := r.eventsAfter(cursor); len(events) != 1 || events[0].State != order.Queued || events[0].Reason != order.FeeLimit || events[0].Tries != 1 {
			r.Fatalf("the events are %+v", events)
		}
		r.journal(stale, ledger.ErrOldCheck)
		r.sign(laneA, "a", order.Original)
		r.journal(lateNoop, ledger.ErrSlot)
		r.expect("a", order.Sent, "")
		r.cancel("a", wire.MayExecute)
	})
}

func TestAnOrderIsUnsignedAgainAfterAVoidTry(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("stop", stopAtFive), wire.Saved)
		r.fall()
		call, noop := r.voidTry("stop", order.PreconditionFailed)
		r.expect("stop", order.Waiting, "")
		r.submit(spec("stop", stopAtFive), wire.AlreadySaved)
		r.submit(spec("stop", stopAtFive, revisedOnce), wire.Saved)
		r.fall()
		r.voidTry("stop", order.FeeLimit)
		r.cancel("stop", wire.NeverExecutes)
		r.save()
		for _, receipt := range []wire.Receipt{call, noop} {
			if found := ledger.Scan(r.disk, &wire.Request{Find: &receipt.Hash}).Page(); len(found) != 1 || len(found[0].Tries) != 2 {
				r.Fatalf("its first try's hash finds %+v", found)
			}
		}
		if rows := ledger.Scan(r.disk, &wire.Request{Slots: &wire.Slots{From: order.Slot{Lane: laneB}, Limit: 9}}).Page(); len(rows) != 2 {
			r.Errorf("the journal has %d slots", len(rows))
		}
	})
}

func TestRearmBoundsTheTriesAfterNoops(t *testing.T) {
	for name, c := range map[string]struct {
		terms   func(*order.Spec)
		further int
	}{
		"left out": {func(*order.Spec) {}, 3}, "one": {rearms(1), 1}, "five": {rearms(5), 5},
		"zero": {func(s *order.Spec) { s.NoRearm = true }, 0}, "once": {once, 0},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				r.submit(spec("a", c.terms), wire.Saved)
				for range c.further {
					r.voidTry("a", order.Fenced) // That is no fault of the call.
					r.voidTry("a", order.Unincludable)
				}
				r.endByNoop("a", order.Unincludable)
			})
		})
	}
}

func TestWhatEndsAnOrderDuringItsNoopLeavesItNoOtherTry(t *testing.T) {
	const key = "{t}stop"
	for because, meanwhile := range map[order.Reason]func(*rig){
		order.Cancelled: func(r *rig) { r.cancel(key, wire.MayExecute) },
		order.Expired:   func(r *rig) { r.pass(2 * time.Hour) },
		order.Superseded: func(r *rig) { // Only an adoption can win while another member has the turn.
			hash := r.ranOutside(spec("{t}take"))
			r.submit(spec("{t}take", oco), wire.Saved)
			r.finalize()
			r.adopt("{t}take", hash, "")
		},
	} {
		for _, mined := range []bool{false, true} {
			if mined && because == order.Superseded { // Its finality would be the no-op's too.
				continue
			}
			run(t, func(r *rig) {
				r.submit(spec(key, oco), wire.Saved)
				_, noop := r.giveUp(key, order.PreconditionFailed)
				if mined {
					r.mine(noop)
				}
				if meanwhile(r); !mined {
					r.expect(key, order.Sent, because)
					r.journal(r.write(laneB, key, order.FeeBump), ledger.ErrStopped)
					r.mine(noop)
				}
				r.finalize()
				r.expect(key, order.Failed, because)
			})
		}
	}
}

func TestACallMayOutbidANoopForPassingTrouble(t *testing.T) {
	for _, noopWins := range []bool{false, true} {
		run(t, func(r *rig) {
			r.submit(spec("a"), wire.Saved)
			_, noop := r.giveUp("a", order.Unincludable)
			call := r.sign(laneB, "a", order.FeeBump)
			r.expect("a", order.Sent, "")
			want := order.Confirmed
			if noopWins {
				call, want = noop, order.Queued
			}
			r.mine(call)
			r.finalize()
			r.expect("a", want, "")
		})
	}
	run(t, func(r *rig) {
		r.submit(spec("a"), wire.Saved)
		r.giveUp("a", order.Fenced)
		r.journal(r.write(laneB, "a", order.FeeBump), ledger.ErrStopped)
	})
}

// revert signs the queued order "a", and has its call's revert become final.
func (r *rig) revert(gasUsed, price uint64) {
	r.Helper()
	call := r.sign(laneA, "a", order.Original)
	call.Reverted, call.GasUsed, call.Fee = true, gasUsed, uint256.Int{gasUsed * price}
	r.mine(call)
	r.finalize()
}

func retriesWithin(maxFee uint64) func(*order.Spec) {
	return func(s *order.Spec) { s.RetryReverts, s.MaxFee = 9, uint256.Int{maxFee} }
}

func TestRevertsAreTriedAgainWithinOneMaxFee(t *testing.T) {
	run(t, func(r *rig) {
		const gas, cost = 21_000, 21_000 * 10 // The most that a first attempt of the rig can pay.
		r.submit(spec("a", retriesWithin(cost+8*gas)), wire.Saved)
		r.revert(gas, 8)
		if item, _ := r.Item(r.Order("a")); item.Spec.MaxFee.Uint64() != cost {
			r.Fatalf("its lane is told of a max_fee of %s", &item.Spec.MaxFee)
		}
		r.revert(gas/2, 1)
		r.journal(r.write(laneA, "a", order.Original), ledger.ErrFees)
		r.submit(spec("a", revisedOnce, retriesWithin(cost+8*gas+gas/2)), wire.Saved)
		r.revert(gas, 10)
		r.expect("a", order.Failed, order.Reverted)
	})
}

// A revert uses little gas, but the next try is signed only if its whole limit is covered. Version 8 asked that at an eighth over the revert's price.
func TestARevertEndsAnOrderWhoseNextTryCouldNotBeSigned(t *testing.T) {
	for version, c := range map[uint8]struct{ used, price, needed uint64 }{8: {7_000, 8, 21_000 * 9}, ledger.Format: {20_000, 10, 21_000}} {
		enough := c.used*c.price + c.needed
		for maxFee, want := range map[uint64]order.State{enough: order.Queued, enough - 1: order.Failed} {
			runAt(t, version, func(r *rig) {
				r.submit(spec("a", retriesWithin(maxFee)), wire.Saved)
				r.revert(c.used, c.price)
				if got := r.Order("a").State; got != want {
					r.Fatalf("at version %d and with a max_fee of %d it is %s", version, maxFee, got)
				}
			})
		}
	}
}

func TestAVoidTryGivesItsOCOSetToTheNextMember(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec(stopKey, oco), wire.Saved)
		r.submit(spec("{t}take", oco), wire.Saved)
		r.voidTry(stopKey, order.FeeLimit)
		take := r.sign(laneA, "{t}take", order.Original)
		r.journal(r.write(laneB, stopKey, order.Original), ledger.ErrGroup)
		r.mine(take)
		r.finalize()
		r.expect(stopKey, order.Failed, order.Superseded)
	})
}

func TestAnOutsideTransactionInItsSlotStillEndsAnOrder(t *testing.T) {
	run(t, func(r *rig) {
		r.sent(laneA, "a")
		r.mine(outsideTx(laneA, 0, spec("by hand").Call))
		r.finalize()
		r.expect("a", order.Failed, order.NonceTaken)
	})
}

// Version 5 kept no record of a cancellation that came after the no-op of an order without rearm.
func TestOrdersFromBeforeTheUpgradeFinish(t *testing.T) {
	runAt(t, 5, func(r *rig) {
		for _, s := range []*order.Spec{spec("line", rearms(1)), spec("cancelled"), spec("rearming", rearms(1)), spec("disarmed", rearms(1)), spec("unsigned")} {
			r.submit(s, wire.Saved)
		}
		r.endByNoop("line", order.FeeLimit)
		var noops []wire.Receipt
		for _, key := range []string{"cancelled", "rearming", "disarmed"} {
			_, noop := r.giveUp(key, order.FeeLimit)
			noops = append(noops, noop)
		}
		r.cancel("cancelled", wire.MayExecute)
		r.cancel("disarmed", wire.MayExecute)
		r.do(ledger.Op{Raise: 6})
		r.journal(r.write(laneB, "cancelled", order.FeeBump), ledger.ErrStopped)
		r.mine(noops...)
		r.finalize()
		r.expect("cancelled", order.Failed, order.FeeLimit)
		r.expect("disarmed", order.Failed, order.Cancelled)
		r.expect("rearming", order.Queued, "")
		r.endByNoop("line/1", order.FeeLimit)
		r.expectSuccessor("line/1", "")
		r.voidTry("unsigned", order.FeeLimit)
		r.expect("unsigned", order.Queued, "")
		r.submit(spec("unsigned", func(s *order.Spec) { s.NoRearm = true }), wire.AlreadySaved)
	})
}

// Version 5 gave no successor for these reasons, so it kept no record of a cancellation but its token's name.
func TestAnOrderThatWasCancelledBeforeTheUpgradeGetsNoOtherTry(t *testing.T) {
	for _, why := range []order.Reason{order.Policy, order.DependencyFailed} {
		runAt(t, 5, func(r *rig) {
			r.submit(spec("a", rearms(2)), wire.Saved)
			_, noop := r.giveUp("a", why)
			r.do(ledger.Op{Cancel: []string{"a"}, By: "desk"})
			r.do(ledger.Op{Raise: 6})
			r.mine(noop)
			r.finalize()
			r.expect("a", order.Failed, order.Cancelled)
		})
	}
}

// replacement returns a no-op for whatever a slot holds.
func (r *rig) replacement(slot order.Slot) wire.Receipt {
	o := r.At(slot)
	tx := wire.Unsigned{Order: o.ID, Revision: o.Spec.Revision, Nonce: slot.Nonce, Position: len(o.Attempts), Kind: order.Noop, Fees: order.Fees{Gas: 21_000, Cap: 99}}
	hash := order.NewTx(slot, order.Noop, order.Call{}, tx.Fees).Hash(&[65]byte{})
	r.journal(&wire.Journal{Lane: slot.Lane, Epoch: r.lane(slot.Lane).Epoch, Txs: []wire.Signed{{Tx: tx, Hash: hash}}}, nil)
	return wire.Receipt{Signer: slot.Lane.Signer, Hash: hash}
}

func TestAVoidTryWhoseFinalBlockIsUndone(t *testing.T) {
	for name, later := range map[string]func(r *rig){
		"unsigned": func(*rig) {},
		"revised":  func(r *rig) { r.submit(spec(stopKey, oco, revisedOnce), wire.Saved) },
		"sent":     func(r *rig) { r.sign(laneA, stopKey, order.Original) },
		"confirmed": func(r *rig) {
			r.mine(r.sign(laneA, stopKey, order.Original))
			r.finalize()
		},
	} {
		for _, runs := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				run(t, func(r *rig) { r.undoVoidTry(later, runs) })
			})
		}
	}
}

// undoVoidTry lets a stop go on after a void try, and then has a fork reopen that try's slot. Its call then runs, or a no-op does.
func (r *rig) undoVoidTry(later func(*rig), runs bool) {
	r.submit(spec(stopKey, oco), wire.Saved)
	r.submit(spec("{t}take", oco), wire.Saved)
	first, _ := r.voidTry(stopKey, order.FeeLimit)
	later(r)
	revised := r.Order(stopKey).Spec.Revision > 0
	r.forkFinal(r.block(firstBlock + 1))
	if o := r.Order(stopKey); o.Failure == nil || !o.HasUndoneTry() || len(r.Undone(laneB)) != 1 {
		r.Fatalf("a later try could go on: %+v", o)
	}
	want, reason := order.Confirmed, order.Reason("")
	if !runs {
		first, want, reason = r.replacement(order.Slot{Lane: laneB}), order.Failed, order.Superseded
	}
	r.mine(first)
	r.finalize()
	if r.lane(laneA).Next > 0 {
		r.mine(r.replacement(order.Slot{Lane: laneA}))
		r.finalize()
	}
	o := r.Order(stopKey)
	if revised && runs {
		reason = order.Superseded // Only a no-op could fill its slot again.
	}
	if r.expect(stopKey, want, reason); o.HasUndoneTry() || runs && (o.Inclusion.Hash != first.Hash || o.Spec.Revision != 0) {
		r.Errorf("it is %+v", o)
	}
	if runs {
		r.expect("{t}take", order.Failed, order.Superseded)
		r.cancel(stopKey, wire.Executed)
	}
	if broken := r.Broken(6); broken != "" {
		r.Error(broken)
	}
}

// Both calls are signed and public, so nodes that kept them can mine them before any no-op. The guarantees state this price.
func TestAnOrderTellsOfTwoTriesThatRanInANewFork(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("a"), wire.Saved)
		first, _ := r.voidTry("a", order.FeeLimit)
		second := r.sign(laneB, "a", order.Original)
		r.undo(second)
		r.mine(first, second)
		r.finalize()
		if o := r.Order("a"); o.State != order.Confirmed || o.Tries[0].Inclusion.Outcome != order.CallSucceeded || !strings.Contains(o.Tries[0].Failure.Detail, "ran as well") {
			r.Errorf("it is %+v", o)
		}
	})
}

func TestAnIllegalNewOrderLeavesNoHoleOnDisk(t *testing.T) {
	run(t, func(r *rig) {
		if r.CreateIllegally() {
			r.Fatal("it was created")
		}
		r.submit(spec("a"), wire.Saved)
		if id := r.Order("a").ID; id != 1 || r.Keys() != 1 {
			r.Errorf("the next order is number %d of %d", id, r.Keys())
		}
	})
}

func TestAnOrderRemembersTheUnminedCallsOfItsTagThatWereCheckedBeforeIt(t *testing.T) {
	run(t, func(r *rig) {
		opening := r.sent(laneA, "{t}opening")
		r.sent(laneA, "{other}opening")
		r.mine()
		r.sent(laneA, "{t}beside")
		r.submit(spec("{t}closing"), wire.Saved)
		r.voidTry("{t}closing", order.Unincludable)
		checked := r.Chain(1).Cursor.Number
		doom := &order.Doom{After: r.Forerunners(r.Order("{t}closing"), checked)}
		if awaited, lifted := r.Fate(doom); lifted || len(awaited) != 1 || awaited[0] != r.Order("{t}opening").ID {
			r.Fatalf("a failed check waits for %v", awaited)
		}
		r.mine(opening)
		r.finalize()
		if _, lifted := r.Fate(doom); !lifted || r.Forerunners(r.Order("{t}closing"), checked) == nil {
			r.Error("a check from before that call counts")
		}
		if awaited := r.Forerunners(r.Order("{t}closing"), checked+1); awaited != nil {
			r.Errorf("a later check waits for %v", awaited)
		}
	})
}

func TestARearmOfZeroIsAnotherOrderUnlessAnEarlierVersionDroppedIt(t *testing.T) {
	none := func(s *order.Spec) { s.NoRearm = true }
	runAt(t, 5, func(r *rig) {
		r.submit(spec("old", none), wire.Saved)
		r.do(ledger.Op{Raise: 6, MarkSecret: lostSecret})
		r.submit(spec("old", none), wire.AlreadySaved)
		r.submit(spec("new"), wire.Saved)
		r.submit(spec("new", none), wire.Conflict)
	})
}
