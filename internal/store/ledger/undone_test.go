package ledger_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// toldSince counts the events after a cursor, but for those that only tell of a new block or hash.
func (r *rig) toldSince(cursor uint64) int {
	r.save()
	events := ledger.Scan(r.disk, &wire.Request{Events: &wire.Events{After: cursor, Limit: 99}}).Events
	return len(slices.DeleteFunc(events, func(e order.Event) bool { return e.Moved }))
}

// undo makes a receipt final, and has a fork undo it. It returns the last event before that.
func (r *rig) undo(receipt wire.Receipt) (cursor uint64) {
	r.mine(receipt)
	r.finalize()
	cursor = r.LastEvent()
	r.forkFinal(r.block(firstBlock + 1))
	return cursor
}

func TestAnOrderWhoseFinalBlockWasUndoneIsNotConfirmed(t *testing.T) {
	run(t, func(r *rig) {
		cursor := r.undo(r.sent(laneA, "k"))
		r.mine(r.sign(laneA, "k", order.Noop))
		if keys := r.Undone(laneA); !slices.Equal(keys, []string{"k"}) || !r.Order("k").Amends.Undone || r.LastEvent() != cursor {
			r.Fatalf("it names %q", keys)
		}
		r.finalize()
		r.expect("k", order.Failed, order.Undone)
		if r.LastEvent() != cursor+1 || r.Undone(laneA) != nil || r.Order("k").Amends != nil || r.Counts()[order.Confirmed] != 0 {
			r.Errorf("after %d events it is %+v", r.LastEvent()-cursor, r.Order("k"))
		}
	})
}

func TestAnUndoneOrderThatEndsAsBeforeOnlyShowsItsNewBlock(t *testing.T) {
	run(t, func(r *rig) {
		call := r.sent(laneA, "k")
		cursor := r.undo(call)
		r.mine(r.sign(laneA, "k", order.Noop))
		r.mineAt(firstBlock + 2) // The no-op is undone in its turn.
		r.mine(call)
		r.finalize()
		if r.expect("k", order.Confirmed, ""); r.LastEvent() != cursor+1 || r.toldSince(cursor) != 0 || r.Order("k").Inclusion.Block != r.Chain(1).Cursor {
			r.Errorf("after %d events it is %+v", r.LastEvent()-cursor, r.Order("k"))
		}
	})
}

// A miner has kept the attempt that a bump replaced.
func TestAnOrderThatConfirmsAgainByAnotherAttemptTellsOfItsHash(t *testing.T) {
	r := newRig(t, ledger.Format, false)
	original := r.sent(laneA, "k")
	cursor := r.undo(r.sign(laneA, "k", order.FeeBump))
	r.mine(original)
	r.finalize()
	if events, _ := r.RecentEvents(cursor, 9); len(events) != 1 || !events[0].Moved || events[0].Mined.Hash != original.Hash {
		t.Errorf("the new events are %+v", events)
	}
}

func TestAFailedOrderWhoseCallRunsInTheNewForkConfirms(t *testing.T) {
	runAt(t, 5, func(r *rig) {
		r.submit(spec(stopKey, oco, rearms(1)), wire.Saved)
		r.submit(spec("{t}take", oco), wire.Saved)
		call, noop := r.giveUp(stopKey, order.FeeLimit)
		r.undo(noop)
		r.mine(call)
		r.finalize()
		r.expect(stopKey, order.Confirmed, "")
		r.expect("{t}take", order.Failed, order.Superseded)
		r.expect(order.SuccessorKey(stopKey), order.Failed, order.Superseded)
		r.cancel(stopKey, wire.Executed)
	})
}

func TestAnOrderFailsWithAPrerequisiteThatEndsAgainAsFailed(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("{t}sound", after("{t}other")), wire.Saved)
		r.mine(r.sent(laneB, "{t}other"))
		r.mine(r.follows())
		r.finalize()
		r.expect(exit, order.Queued, "")
		r.forkFinal(r.block(firstBlock + 2))
		r.mine(r.sign(laneA, entry, order.Noop))
		r.finalize()
		r.expect(exit, order.Failed, order.DependencyFailed)
		r.expect("{t}sound", order.Queued, "")
	})
}

// undoLine has a fork undo an order's final no-op and its successor's final call. It returns both calls.
func (r *rig) undoLine(key string) (first, second wire.Receipt) {
	r.submit(spec(key, rearms(1)), wire.Saved)
	first, noop := r.giveUp(key, order.FeeLimit)
	r.mine(noop)
	r.finalize()
	second = r.sign(laneB, order.SuccessorKey(key), order.Original)
	r.undo(second)
	return first, second
}

func TestAConfirmedSuccessorIsStoppedOnceTheNoopBeforeItIsUndone(t *testing.T) {
	runAt(t, 5, func(r *rig) {
		first, _ := r.undoLine("a")
		if r.Order("a/1").Failure == nil {
			r.Fatal("its holder would send its call again")
		}
		r.mine(first, r.sign(laneB, "a/1", order.Noop))
		r.finalize()
		r.expect("a", order.Confirmed, "")
		r.expect("a/1", order.Failed, order.Superseded)
	})
}

func TestANoopFillsTheNonceOfAnUndoneOutsideTransaction(t *testing.T) {
	run(t, func(r *rig) {
		r.mine(outsideTx(laneA, 0, spec("by hand").Call))
		r.finalize()
		r.resume(laneA)
		r.undo(r.sent(laneA, "k"))
		fill := func(nonce order.Nonce, want error) {
			write := r.fenceWrite(laneA)
			tx := &write.Txs[0]
			tx.Tx.Nonce = nonce
			tx.Hash = order.NewTx(order.Slot{Lane: laneA, Nonce: nonce}, order.Noop, order.Call{}, tx.Tx.Fees).Hash(&[65]byte{})
			r.journal(write, want)
		}
		fill(1, ledger.ErrNonce)
		fill(0, nil)
		fill(0, ledger.ErrNonce)
		if o := r.At(order.Slot{Lane: laneA}); o == nil || !o.FillsFence() || r.lane(laneA).Next != 2 {
			r.Errorf("the slot has %+v", o)
		}
	})
}

func TestOnlyTheEventOfAChangedEndIsACorrection(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("k", once), wire.Saved)
		call, noop := r.giveUp("k", order.FeeLimit)
		cursor := r.undo(noop)
		call.Reverted = true
		r.mine(call)
		r.finalize()
		r.save()
		events := ledger.Scan(r.disk, &wire.Request{Events: &wire.Events{After: cursor - 1, Limit: 9}}).Events
		if len(events) != 2 || events[0].Corrects || !events[1].Corrects || events[1].Reason != order.Reverted {
			r.Errorf("got %+v", events)
		}
	})
}

func TestNothingFollowsAConfirmedSuccessorThatIsStopped(t *testing.T) {
	runAt(t, 5, func(r *rig) {
		r.submit(spec(entry, rearms(1)), wire.Saved)
		_, noop := r.giveUp(entry, order.FeeLimit)
		r.mine(noop)
		r.finalize()
		r.mine(r.sign(laneB, order.SuccessorKey(entry), order.Original))
		r.finalize()
		for _, s := range []*order.Spec{spec(exit, after(entry)), spec("{t}next", after(exit))} {
			r.submit(s, wire.Saved)
			r.mine(r.sign(laneA, s.Key, order.Original))
			r.finalize()
		}
		r.submit(spec("{t}signed", after(entry)), wire.Saved)
		r.submit(spec("{t}unsigned", after(entry)), wire.Saved)
		r.sign(laneB, "{t}signed", order.Original)
		r.forkFinal(r.block(firstBlock + 1))
		r.expect(exit, order.Confirmed, order.DependencyFailed)
		r.expect("{t}next", order.Confirmed, order.DependencyFailed)
		r.expect("{t}signed", order.Sent, order.DependencyFailed)
		r.expect("{t}unsigned", order.Waiting, "")
	})
}

func TestAnUndoneOrderSaysIfItRanAgainWithoutItsPrerequisite(t *testing.T) {
	for _, c := range []struct{ inTurn, oneBlock bool }{{true, false}, {false, false}, {true, true}, {false, true}} {
		inTurn := c.inTurn
		run(t, func(r *rig) {
			first := r.follows()
			r.mine(first)
			r.finalize()
			second := r.sign(laneB, exit, order.Original)
			r.submit(spec("{t}unsigned", after(entry)), wire.Saved)
			cursor := r.undo(second)
			r.expect(exit, order.Confirmed, "")
			if !inTurn {
				first, second = second, first
			}
			if c.oneBlock {
				r.mine(first, second)
			} else {
				r.mine(first)
				r.mine(second)
			}
			r.finalize()
			r.expect("{t}unsigned", order.Queued, "")
			events, _ := r.RecentEvents(cursor, 9)
			told := r.restarts && !inTurn || slices.ContainsFunc(events, func(e order.Event) bool { return e.Key == exit && e.OutOfTurn })
			if (r.Order(exit).Dependency == order.OutOfTurn) == inTurn || told == inTurn {
				r.Errorf("in turn is %t, and it is %+v", inTurn, r.Order(exit))
			}
			if slices.ContainsFunc(events, func(e order.Event) bool { return e.Key == exit && !e.Moved }) { // Bug 406.
				r.Errorf("its fill is told twice: %+v", events)
			}
		})
	}
}

func TestAnOpenOrderSaysIfItRanWhileItsPrerequisiteWasUndone(t *testing.T) {
	run(t, func(r *rig) {
		first := r.follows()
		r.mine(first)
		r.finalize()
		second := r.sign(laneB, exit, order.Original)
		r.forkFinal(r.block(firstBlock + 1))
		r.mine(second, first)
		if r.finalize(); r.Order(exit).Dependency != order.OutOfTurn {
			r.Errorf("it is %+v", r.Order(exit))
		}
	})
}

func TestANoopWithoutAnOrderIsFoundByEachHash(t *testing.T) {
	run(t, func(r *rig) {
		r.undo(outsideTx(laneA, 0, spec("by hand").Call))
		write := r.fenceWrite(laneA)
		tx := &write.Txs[0]
		tx.Tx.Nonce = 0
		tx.Hash = order.NewTx(order.Slot{Lane: laneA}, order.Noop, order.Call{}, tx.Tx.Fees).Hash(&[65]byte{})
		r.journal(write, nil)
		r.mine(r.sign(laneA, r.At(order.Slot{Lane: laneA}).Spec.Key, order.Noop))
		r.finalize()
		if r.save(); len(ledger.Scan(r.disk, &wire.Request{Find: &tx.Hash}).Orders) != 1 {
			r.Error("its replaced attempt is not found")
		}
	})
}

func TestAnAdoptedOrderEndsAgainAsTheNewForkSays(t *testing.T) {
	for name, c := range map[string]struct {
		anew   func(wire.Receipt) wire.Receipt
		state  order.State
		reason order.Reason
	}{
		"mined again": {func(r wire.Receipt) wire.Receipt { return r }, order.Confirmed, ""},
		"reverted":    {func(r wire.Receipt) wire.Receipt { r.Reverted = true; return r }, order.Failed, order.Reverted},
		"replaced": {func(wire.Receipt) wire.Receipt {
			other := outsideTx(laneA, 0, order.Call{To: laneA.Signer})
			other.Hash[31]++
			return other
		}, order.Failed, order.NonceTaken},
	} {
		run(t, func(r *rig) {
			stop := spec("stop")
			r.submit(stop, wire.Saved)
			receipt := outsideTx(laneA, 0, stop.Call)
			r.mine(receipt)
			r.finalize()
			r.adopt(stop.Key, receipt.Hash, "")
			r.resume(order.LaneID{ChainID: 1})
			r.resume(laneA)
			cursor := r.LastEvent()
			r.forkFinal(r.block(firstBlock + 1))
			if r.mine(c.anew(receipt)); (r.lane(laneA).Halt != "") != (c.reason == order.NonceTaken) {
				r.Errorf("%s: the lane's halt is %q", name, r.lane(laneA).Halt)
			}
			r.adopt(stop.Key, receipt.Hash, "not final again")
			if keys := r.Undone(laneA); !slices.Equal(keys, []string{stop.Key}) || !r.Order(stop.Key).Amends.Undone {
				r.Fatalf("%s: it names %q", name, keys)
			}
			r.finalize()
			r.expect(stop.Key, c.state, c.reason)
			if o := r.Order(stop.Key); o.Amends != nil || (r.toldSince(cursor) != 0) != (c.state == order.Failed) || len(r.Outside(1)) > 0 {
				r.Errorf("%s: after %d events it is %+v", name, r.LastEvent()-cursor, o)
			}
		})
	}
}

func TestNothingIsSignedBetweenAForksAcceptanceAndItsFirstBlock(t *testing.T) {
	run(t, func(r *rig) {
		r.mine(r.follows())
		r.finalize()
		r.observe(wire.Observation{Blocks: []wire.Block{r.block(firstBlock + 1)}})
		r.resume(order.LaneID{ChainID: 1})
		r.journal(r.write(laneB, exit, order.Original), ledger.ErrMode)
	})
}

func TestNoOrderFollowsOneOfAnotherChainWhoseFinalBlockIsGone(t *testing.T) {
	run(t, func(r *rig) {
		other, head := order.LaneID{ChainID: 2, Signer: laneA.Signer}, wire.Block{Ref: order.BlockRef{Number: 1, Hash: common.Hash{2}}}
		r.do(ledger.Op{AddLanes: []order.LaneID{other}})
		r.do(ledger.Op{Grant: &ledger.Grant{Lane: order.WholeChain(2), Holder: "e"}})
		r.do(ledger.Op{Grant: &ledger.Grant{Lane: other, Holder: "e"}})
		r.do(ledger.Op{Observation: &wire.Observation{
			ChainID: 2, Epoch: 1, Blocks: []wire.Block{head}, At: head.Ref, Final: &head.Ref, Accounts: []wire.Account{{Signer: other.Signer, Quiet: true}},
		}})
		r.mine(r.follows(func(s *order.Spec) { s.ChainID = 2 }))
		r.finalize()
		r.observe(wire.Observation{Blocks: []wire.Block{r.block(firstBlock + 1)}})
		write := r.write(other, exit, order.Original)
		write.Txs[0].Tx.Nonce = 0
		r.journal(write, ledger.ErrOrder)
	})
}

func TestAnOrderThatAdoptedAnotherShardsTransactionEndsAgainAsThatShardSays(t *testing.T) {
	for reason, anew := range map[order.Reason]func(*wire.Receipt){
		"":               func(*wire.Receipt) {},
		order.Reverted:   func(r *wire.Receipt) { r.Reverted = true },
		order.NonceTaken: func(r *wire.Receipt) { r.Hash[31]++; r.Tx = &wire.Transaction{Noop: true} },
	} {
		runBeside(t, func(r, other *rig, tag string) {
			stop := spec(tag + "stop")
			r.submit(stop, wire.Saved)
			receipt := outsideTx(laneA, 0, stop.Call)
			both := func(receipts ...wire.Receipt) {
				other.mine(receipts...)
				other.finalize()
				r.mine()
				r.hear(other.news())
				r.finalize()
			}
			both(receipt)
			r.adopt(stop.Key, receipt.Hash, "")
			other.step(wire.Recover{AdoptedElsewhere: []wire.Adopt{{Key: stop.Key, Hash: receipt.Hash}}})
			for _, shard := range []*rig{r, other} {
				shard.forkFinal(shard.block(firstBlock + 1))
			}
			if both(); !r.Order(stop.Key).Amends.Undone {
				r.Fatal("it ends before its nonce is used")
			}
			anew(&receipt)
			both(receipt)
			r.observe(wire.Observation{})
			if o := r.Order(stop.Key); o.Amends != nil || (o.State == order.Confirmed) != (reason == "") || reason != "" && o.Failure.Reason != reason {
				r.Errorf("%q: it is %+v", reason, o)
			}
		})
	}
}

// An idle shard seldom reads the final block, and adopts on the other's word for that.
func TestAnAdoptionIsUndoneWithABlockThatOnlyTheOtherShardKnewToBeFinal(t *testing.T) {
	runBeside(t, func(r, other *rig, tag string) {
		stop := spec(tag + "stop")
		r.submit(stop, wire.Saved)
		hash := other.ranOutside(stop)
		other.finalize()
		r.mine()
		r.hear(other.news())
		r.adopt(stop.Key, hash, "")
		if r.mineAt(firstBlock + 1); r.Order(stop.Key).Amends == nil {
			r.Error("it does not show as undone")
		}
	})
}

func TestAnAdoptionOutlastsTheReorgThatBringsItsShardToThatBlock(t *testing.T) {
	runBeside(t, func(r, other *rig, tag string) {
		stop := spec(tag + "stop")
		r.submit(stop, wire.Saved)
		r.mine()
		other.mine()
		other.mineAt(firstBlock+1, outsideTx(laneA, 0, stop.Call))
		other.finalize()
		r.hear(other.news())
		r.adopt(stop.Key, other.Outside(1)[0].Inclusion.Hash, "")
		if r.mineAt(firstBlock + 1); r.Order(stop.Key).Amends != nil {
			r.Error("it shows as undone")
		}
	})
}

// longFork names the blocks of two long chains.
func longFork(number uint64, fork byte, receipts ...wire.Receipt) wire.Block {
	hash := func(n uint64) common.Hash { return common.Hash{0xff, fork, byte(n), byte(n >> 8)} }
	return wire.Block{Ref: order.BlockRef{Number: number, Hash: hash(number)}, Parent: hash(number - 1), Receipts: receipts}
}

// forget makes more blocks final than are remembered. The last has the receipts.
func (r *rig) forget(receipts ...wire.Receipt) {
	var blocks []wire.Block
	for number := r.Chain(1).Cursor.Number + 1; number < firstBlock+300; number++ {
		blocks = append(blocks, longFork(number, 1))
	}
	blocks[0].Parent, blocks[len(blocks)-1].Receipts = r.Chain(1).Cursor.Hash, receipts
	r.observe(wire.Observation{Blocks: blocks, Final: &blocks[len(blocks)-1].Ref})
}

// forkDeep accepts a fork that is below every remembered block.
func (r *rig) forkDeep() {
	for next := uint64(firstBlock + 300); !r.Forked(1); {
		next = r.observe(wire.Observation{Blocks: []wire.Block{longFork(next, 2)}}).Next
	}
	r.resume(order.LaneID{ChainID: 1})
}

// base answers for the new fork, on which laneA has a nonce at some block.
func (r *rig) base(number uint64, nonce order.Nonce) {
	r.observe(wire.Observation{Base: &wire.Nonces{At: longFork(number, 2).Ref, Slots: []order.Slot{{Lane: laneA, Nonce: nonce}, {Lane: laneB}}}})
}

// The new fork has used both nonces long before the old one did.
func TestTheBaseOfADeepForkIsBelowEveryEndThatItUndoes(t *testing.T) {
	run(t, func(r *rig) {
		stop := spec("stop")
		r.submit(stop, wire.Saved)
		own, byHand := r.sent(laneA, "own"), outsideTx(laneA, 1, stop.Call)
		r.forget(own, byHand)
		r.adopt(stop.Key, byHand.Hash, "")
		r.resume(order.LaneID{ChainID: 1})
		if r.forkDeep(); r.Lasting(laneA) >= 2 {
			r.base(firstBlock+20, 2)
		} else {
			r.base(firstBlock+5, 0)
			r.observe(wire.Observation{Blocks: []wire.Block{longFork(firstBlock+6, 2, own, byHand)}})
		}
		r.finalize()
		for _, key := range []string{"own", stop.Key} {
			if o := r.Order(key); o.Amends != nil || o.State != order.Confirmed || o.Inclusion.Block.Number != firstBlock+6 {
				r.Errorf("%s is %+v", key, o)
			}
		}
	})
}

func TestAnAdoptionBelowTheBaseOfADeepForkIsUndoneIfItsNonceIsFree(t *testing.T) {
	for _, nonce := range []order.Nonce{0, 1} {
		run(t, func(r *rig) {
			stop := spec("stop")
			r.submit(stop, wire.Saved)
			hash := r.ranOutside(stop)
			r.forget()
			r.adopt(stop.Key, hash, "")
			r.resume(order.LaneID{ChainID: 1})
			r.forkDeep()
			if r.base(firstBlock+20, nonce); (r.Order(stop.Key).Amends != nil) != (nonce == 0) {
				r.Errorf("at nonce %d it is %+v", nonce, r.Order(stop.Key))
			}
		})
	}
}

// A no-op without an order has the empty call, which is also that of a transfer of nothing to address zero.
func TestANoopWithoutAnOrderNeverConfirms(t *testing.T) {
	run(t, func(r *rig) {
		empty := outsideTx(laneA, 0, order.Call{})
		r.undo(empty)
		write := r.fenceWrite(laneA)
		tx := &write.Txs[0]
		tx.Tx.Nonce = 0
		tx.Hash = order.NewTx(order.Slot{Lane: laneA}, order.Noop, order.Call{}, tx.Tx.Fees).Hash(&[65]byte{})
		r.journal(write, nil)
		r.mine(empty)
		if r.finalize(); r.At(order.Slot{Lane: laneA}).State != order.Failed {
			r.Errorf("it is %+v", r.At(order.Slot{Lane: laneA}))
		}
	})
}

// adoptedOutOfTurn adopts an entry and an exit, in some order, and reports whether the exit shows out_of_turn.
func (r *rig) adoptedOutOfTurn(keys []string, entryTx, exitTx wire.Receipt) bool {
	r.finalize()
	for _, key := range keys {
		r.adopt(key, map[string]common.Hash{entry: entryTx.Hash, exit: exitTx.Hash}[key], "")
	}
	return r.Order(exit).Dependency == order.OutOfTurn
}

func TestAnAdoptedOrderSaysIfItRanBeforeItsPrerequisite(t *testing.T) {
	for _, keys := range [][]string{{entry, exit}, {exit, entry}} {
		for _, c := range []struct{ early, oneBlock bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
			run(t, func(r *rig) {
				first, second := spec(entry), spec(exit, after(entry))
				r.submit(first, wire.Saved)
				r.submit(second, wire.Saved)
				entryTx, exitTx := outsideTx(laneA, 0, first.Call), outsideTx(laneA, 1, second.Call)
				mined := []wire.Receipt{entryTx, exitTx}
				if c.early {
					entryTx, exitTx = outsideTx(laneA, 1, first.Call), outsideTx(laneA, 0, second.Call)
					mined = []wire.Receipt{exitTx, entryTx}
				}
				if c.oneBlock {
					r.mine(mined...)
				} else {
					r.mine(mined[0])
					r.mine(mined[1])
				}
				if r.adoptedOutOfTurn(keys, entryTx, exitTx) != c.early {
					r.Errorf("%+v, adopted as %q: it is %+v", c, keys, r.Order(exit))
				}
			})
		}
	}
}

func TestAnExitIsJudgedByWhenItsAdoptedEntryIsMinedAgain(t *testing.T) {
	for _, inTurn := range []bool{true, false} {
		run(t, func(r *rig) {
			adopted := spec(entry)
			r.submit(adopted, wire.Saved)
			first := outsideTx(laneA, 0, adopted.Call)
			r.mine(first)
			r.finalize()
			r.adopt(entry, first.Hash, "")
			r.resume(order.LaneID{ChainID: 1})
			r.submit(spec(exit, after(entry)), wire.Saved)
			second := r.sign(laneB, exit, order.Original)
			r.undo(second)
			if !inTurn {
				first, second = second, first
			}
			r.mine(first)
			r.mine(second)
			r.finalize()
			if r.pass(0); r.Order(exit).Amends != nil || (r.Order(exit).Dependency == order.OutOfTurn) == inTurn {
				r.Errorf("in turn is %t, and it is %+v", inTurn, r.Order(exit))
			}
		})
	}
}

// endsBeforeTheNews reports whether an exit shows out_of_turn that is final again before another shard has told of its adopted entry.
func endsBeforeTheNews(r, other *rig, tag string) bool {
	first := spec(tag + "entry")
	r.submit(first, wire.Saved)
	hash := other.ranOutside(first)
	other.finalize()
	r.mine()
	r.hear(other.news())
	r.adopt(first.Key, hash, "")
	r.submit(spec(tag+"exit", after(first.Key)), wire.Saved)
	second := r.sign(laneB, tag+"exit", order.Original)
	r.undo(second)
	r.mine(second)
	r.finalize()
	return r.Order(tag+"exit").Dependency == order.OutOfTurn
}

func TestAnExitIsNotCalledOutOfTurnForWantOfAnotherShardsNews(t *testing.T) {
	runBeside(t, func(r, other *rig, tag string) {
		if endsBeforeTheNews(r, other, tag) {
			t.Error("it is")
		}
	})
}

func TestAnExitIsJudgedOnceAnotherShardTellsOfItsAdoptedEntry(t *testing.T) {
	for _, entryIs := range []string{"first", "second", "lost"} {
		for _, exitEnds := range []bool{true, false} {
			runBeside(t, func(r, other *rig, tag string) {
				first, exit := spec(tag+"entry"), tag+"exit"
				r.submit(first, wire.Saved)
				entryTx := outsideTx(laneA, 0, first.Call)
				other.mine(entryTx)
				other.finalize()
				r.mine()
				r.hear(other.news())
				r.adopt(first.Key, entryTx.Hash, "")
				other.step(wire.Recover{AdoptedElsewhere: []wire.Adopt{{Key: first.Key, Hash: entryTx.Hash}}})
				r.submit(spec(exit, after(first.Key)), wire.Saved)
				exitTx := r.sign(laneB, exit, order.Original)
				r.undo(exitTx)
				other.mine()
				other.forkFinal(other.block(firstBlock + 1))
				if entryIs == "lost" {
					entryTx.Hash[31]++
					entryTx.Tx = &wire.Transaction{Noop: true}
				}
				if entryIs == "second" {
					r.mine(exitTx)
					other.mine()
				}
				other.mine(entryTx)
				other.finalize()
				r.mine()
				if r.finalize(); entryIs != "second" {
					r.mine(exitTx)
				}
				if exitEnds {
					r.finalize()
				}
				cursor := r.LastEvent()
				r.hear(other.news())
				r.observe(wire.Observation{})
				r.finalize()
				newEnds := map[string]int{"lost": 1}[entryIs]
				if o := r.Order(exit); o.Amends != nil || r.Order(first.Key).Amends != nil || (o.Dependency == order.OutOfTurn) == (entryIs == "first") ||
					entryIs != "first" && r.LastEvent()-cursor != 2 || r.toldSince(cursor) != newEnds {
					r.Errorf("the entry is %s, and after %d events the exit is %+v", entryIs, r.LastEvent()-cursor, o)
				}
			})
		}
	}
}

func TestAnUndoneExitIsStoppedOnlyOnceItsAdoptedEntrysNonceIsLost(t *testing.T) {
	for _, minedAgain := range []bool{true, false} {
		run(t, func(r *rig) {
			adopted := spec(entry)
			r.submit(adopted, wire.Saved)
			first := outsideTx(laneA, 0, adopted.Call)
			r.mine(first)
			r.finalize()
			r.adopt(entry, first.Hash, "")
			r.resume(order.LaneID{ChainID: 1})
			r.submit(spec(exit, after(entry)), wire.Saved)
			r.undo(r.sign(laneB, exit, order.Original))
			if r.expect(exit, order.Confirmed, ""); !r.Overtakes(r.Order(exit)) {
				r.Fatal("it would be sent without its entry")
			}
			if !minedAgain {
				first = outsideTx(laneA, 0, order.Call{To: laneA.Signer})
				first.Hash[31]++
			}
			if r.mine(first); r.Overtakes(r.Order(exit)) == minedAgain || (r.Order(exit).Failure == nil) != minedAgain {
				r.Errorf("mined again is %t, and it has %+v", minedAgain, r.Order(exit).Failure)
			}
		})
	}
}

// That key ends as nonce_taken once another transaction is final in its place, so only an operator can then account for the first.
func TestATransactionThatAnotherShardAdoptedHaltsItsLaneAgainOnlyIfItsKeyHasLostIt(t *testing.T) {
	for _, lost := range []bool{false, true} {
		runBeside(t, func(r, other *rig, tag string) {
			stop := spec(tag + "stop")
			r.submit(stop, wire.Saved)
			receipt := outsideTx(laneA, 0, stop.Call)
			other.mine(receipt)
			other.finalize()
			r.mine()
			r.hear(other.news())
			r.finalize()
			r.adopt(stop.Key, receipt.Hash, "")
			other.step(wire.Recover{AdoptedElsewhere: []wire.Adopt{{Key: stop.Key, Hash: receipt.Hash}}})
			other.resume(laneA)
			if other.forkFinal(other.block(firstBlock + 1)); lost {
				rival := receipt
				rival.Hash[31]++
				rival.Tx = &wire.Transaction{Noop: true}
				other.mine(rival)
				other.finalize()
				other.resume(laneA)
				other.forkFinal(other.block(firstBlock + 2))
			}
			if other.lane(laneA).Halt != "" {
				r.Fatal("the lane is halted before the transaction is mined again")
			}
			if other.mine(receipt); (other.lane(laneA).Halt != "") != lost {
				r.Errorf("lost is %t, and the lane's halt is %q", lost, other.lane(laneA).Halt)
			}
		})
	}
}
