package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var lostSecret = &order.MarkSecret{7}

// runMarked gives the ledger a secret.
func runMarked(t *testing.T, test func(*rig)) {
	run(t, func(r *rig) {
		r.do(ledger.Op{Raise: ledger.Format, MarkSecret: lostSecret})
		test(r)
	})
}

// lostTx returns a lane's next transaction, as a lost history would have signed it for a spec.
func (r *rig) lostTx(id order.LaneID, s *order.Spec, call order.Call) wire.Receipt {
	slot := order.Slot{Lane: id, Nonce: r.lane(id).Mined}
	receipt := outsideTx(id, slot.Nonce, call)
	receipt.Tx.Mark = new(lostSecret.Seal(lostSecret.Name(s), slot, receipt.Tx.Call))
	return receipt
}

func (r *rig) ranLost(s *order.Spec) common.Hash {
	receipt := r.lostTx(laneA, s, s.Call)
	r.mine(receipt)
	return receipt.Hash
}

func (r *rig) revertedLost(s *order.Spec) common.Hash {
	receipt := r.lostTx(laneA, s, s.Call)
	receipt.Reverted = true
	r.mine(receipt)
	return receipt.Hash
}

// withMark gives a write of a spec's transaction its mark, and returns the receipt that it would have.
func (r *rig) withMark(write *wire.Journal, name order.Name, call order.Call) wire.Receipt {
	signed := &write.Txs[0]
	tx := order.NewTx(order.Slot{Lane: write.Lane, Nonce: signed.Tx.Nonce}, signed.Tx.Kind, call, signed.Tx.Fees)
	tx.Mark = r.MarkSecret().Mark(name, tx)
	signed.Tx.Mark, signed.Hash = tx.Mark, tx.Hash(&[65]byte{})
	return wire.Receipt{Signer: write.Lane.Signer, Hash: signed.Hash}
}

func (r *rig) signMarked(id order.LaneID, key string) wire.Receipt {
	r.Helper()
	write, o := r.write(id, key, order.Original), r.Order(key)
	receipt := r.withMark(write, lostSecret.Name(o.Spec), o.Spec.Call)
	r.journal(write, nil)
	return receipt
}

func (r *rig) fenceAndResume() {
	r.Helper()
	r.fence()
	r.endRecovery("")
}

func (r *rig) expectRan(key string, revision uint64, hash common.Hash) {
	r.Helper()
	if o := r.Order(key); o == nil || o.State != order.Confirmed || o.Inclusion.Hash != hash || o.Spec.Revision != revision || o.Dependency != order.Met {
		r.Fatalf("%s is %+v, and ran in revision %d as %s", key, o, revision, hash)
	}
}

func slice(n int, edits ...func(*order.Spec)) *order.Spec {
	return spec(fmt.Sprint("{t}slice-", n), append(edits, calling(spec("slice")))...)
}

func TestEqualSlicesGetTheirOwnTransactionsWheneverTheyAreReplayed(t *testing.T) {
	for _, kept := range []bool{false, true} {
		for _, late := range []bool{false, true} {
			runMarked(t, func(r *rig) {
				for n := 0; kept && n < 5; n++ {
					r.submit(slice(n), wire.Saved)
				}
				r.restore()
				// Slice 0 was cancelled in time and 4 too late. The revision of 2 got no verdict, and 3 has not run.
				revised, unrevised, cancelled := r.ranLost(slice(1, revisedOnce)), r.ranLost(slice(2)), r.ranLost(slice(4))
				replayed := []*order.Spec{slice(1, revisedOnce), slice(2, revisedOnce), slice(2), slice(3)}
				if !late {
					r.cancel(slice(0).Key, wire.MayExecute)
					r.cancel(slice(4).Key, wire.MayExecute)
					for _, s := range replayed {
						r.do(ledger.Op{Submit: []ledger.Submission{{Spec: s}}})
					}
				}
				r.fenceAndResume()
				if late {
					r.pass(7 * 24 * time.Hour)
				}
				r.cancel(slice(0).Key, wire.NeverExecutes)
				r.cancel(slice(4).Key, wire.Executed)
				r.submit(replayed[0], wire.AlreadySaved)
				r.submit(replayed[1], wire.TooLate)
				r.submit(replayed[2], wire.AlreadySaved)
				r.expectRan(slice(1).Key, 1, revised)
				r.expectRan(slice(2).Key, 0, unrevised)
				r.expectRan(slice(4).Key, 0, cancelled)
				if r.do(ledger.Op{Submit: []ledger.Submission{{Spec: slice(3)}}}); !late || !kept { // A kept one has had its hour.
					r.expect(slice(3).Key, order.Queued, "")
				}
				r.says(r.lane(laneA).Halt, "")
			})
		}
	}
}

func TestOpenBug1011TermsThatALostHistoryRefusedAreRefusedAgain(t *testing.T) {
	knownbug.Expect(t, 1011, "submit a: status")
	runMarked(t, func(r *rig) {
		r.restore()
		r.ranLost(spec("a"))
		r.fenceAndResume()
		r.submit(spec("a", stopAtFive), wire.Conflict)
	})
}

func TestEqualOrdersAfterDifferentPrerequisitesGetTheirOwnTransactions(t *testing.T) {
	runMarked(t, func(r *rig) {
		line := []*order.Spec{spec("{t}z"), slice(2, after("{t}z")), spec("{t}y", after(slice(2).Key)), slice(1, after("{t}y"))}
		r.restore()
		var hashes []common.Hash
		for _, s := range line {
			hashes = append(hashes, r.ranLost(s))
		}
		r.fenceAndResume()
		for i := range slices.Backward(line) {
			r.submit(line[i], wire.AlreadySaved)
			r.expectRan(line[i].Key, 0, hashes[i])
		}
	})
}

func TestAKeyThatIsNeverReplayedWinsItsSetAndFreesItsExit(t *testing.T) {
	runMarked(t, func(r *rig) {
		kept, exit, otherTag := spec("{t}kept", oco), spec("{t}exit", after("{t}winner")), spec("{u}other", oco)
		r.submit(kept, wire.Saved)
		r.restore()
		r.ranLost(spec("{t}winner", oco))
		r.submit(kept, wire.AlreadySaved)
		r.submit(exit, wire.Recovering)
		r.fenceAndResume()
		r.submit(spec("{t}late", oco), wire.Saved)
		r.submit(otherTag, wire.Saved)
		r.expect(kept.Key, order.Failed, order.Superseded)
		r.expect("{t}late", order.Failed, order.Superseded)
		r.expect(exit.Key, order.Queued, "")
		r.expect(otherTag.Key, order.Queued, "")
	})
}

func TestAHeldOrderIsNotEndedByTermsThatALostRevisionChanged(t *testing.T) {
	for _, revised := range []bool{false, true} {
		runMarked(t, func(r *rig) {
			brief := func(s *order.Spec) { s.ExpiresAt = r.now.Add(time.Minute) }
			stop, soon, take := spec("{t}stop", oco), spec("{t}soon", brief), spec("{t}take", oco)
			for _, s := range []*order.Spec{stop, soon, take} {
				r.submit(s, wire.Saved)
			}
			r.restore()
			r.ranLost(take)
			r.fenceAndResume()
			r.pass(10 * time.Minute)
			if !revised {
				r.step(wire.Recover{Release: new("")})
				r.expect(stop.Key, order.Failed, order.Superseded)
				r.expect(soon.Key, order.Failed, order.Expired)
				return
			}
			for _, s := range []*order.Spec{spec(stop.Key, revisedOnce), spec(soon.Key, revisedOnce, brief)} {
				r.submit(s, wire.Saved)
				r.expect(s.Key, order.Queued, "")
			}
		})
	}
}

// The two specs of revision 0 make one call, so its mark fits both.
func TestTheKeptRevisionIsTheOneThatRanThoughAReplayHasReplacedIt(t *testing.T) {
	runMarked(t, func(r *rig) {
		kept, twin := spec("stop"), spec("stop", func(s *order.Spec) { s.MinBlock = 1 })
		r.submit(kept, wire.Saved)
		r.restore()
		r.ranLost(kept)
		r.submit(spec(kept.Key, revisedOnce), wire.Recovering)
		r.fenceAndResume()
		r.submit(twin, wire.Conflict)
		r.submit(kept, wire.AlreadySaved)
	})
}

func TestALostRevertCountsAsItWouldHave(t *testing.T) {
	runMarked(t, func(r *rig) {
		retried := func(s *order.Spec) { s.RetryReverts = 1 }
		plain, once, twice, won := spec("plain"), spec("once", retried), spec("twice", retried), spec("won", retried)
		r.restore()
		hashes := map[*order.Spec]common.Hash{}
		for _, s := range []*order.Spec{plain, once, twice, twice, won} {
			hashes[s] = r.revertedLost(s)
		}
		success := r.ranLost(won)
		r.fenceAndResume()
		for _, s := range []*order.Spec{plain, twice} {
			r.submit(s, wire.AlreadySaved)
			if r.expect(s.Key, order.Failed, order.Reverted); r.Order(s.Key).Inclusion.Hash != hashes[s] {
				r.Errorf("%s shows another transaction", s.Key)
			}
		}
		r.submit(won, wire.AlreadySaved)
		r.expectRan(won.Key, 0, success)
		r.submit(once, wire.Saved)
		last := r.signMarked(laneB, once.Key)
		last.Reverted = true
		r.mine(last)
		r.finalize()
		r.expect(once.Key, order.Failed, order.Reverted)
	})
}

// The lost history gave the kept try its no-op. It may then have cancelled the order, revised it or run it.
func TestAKeptTryThatIsVoidIsFollowedByNoOtherUntilItsOrderIsReplayed(t *testing.T) {
	for _, then := range []string{"nothing", "replayed", "revised", "ran"} {
		runMarked(t, func(r *rig) {
			stop := spec("stop")
			r.submit(stop, wire.Saved)
			r.signMarked(laneB, stop.Key)
			r.restore()
			if then == "revised" {
				r.submit(spec(stop.Key, revisedOnce), wire.Recovering)
			}
			if then == "revised" || then == "replayed" {
				r.submit(stop, wire.AlreadySaved)
			}
			r.mine(r.lostTx(laneB, stop, order.Call{To: laneB.Signer}))
			var hash common.Hash
			if then == "ran" {
				hash = r.ranLost(stop)
			}
			r.fenceAndResume()
			r.says(r.lane(laneB).Halt, "")
			switch then {
			case "ran":
				r.expectRan(stop.Key, 0, hash)
			case "replayed":
				r.expect(stop.Key, order.Queued, "")
			case "revised":
				r.expect(stop.Key, order.Queued, "")
				r.submit(stop, wire.StaleRevision)
			default:
				r.expect(stop.Key, order.Waiting, "")
				r.submit(spec(stop.Key, revisedOnce), wire.Saved)
				r.expect(stop.Key, order.Queued, "")
			}
		})
	}
}

func TestAnEqualCallOfAnotherKeyInAKeptSlotIsNotThatSlotsOrder(t *testing.T) {
	runMarked(t, func(r *rig) {
		r.submit(slice(1), wire.Saved)
		r.signMarked(laneA, slice(1).Key)
		r.restore()
		hash := r.ranLost(slice(2))
		r.submit(slice(1), wire.AlreadySaved)
		r.fenceAndResume()
		r.submit(slice(2), wire.AlreadySaved)
		r.expectRan(slice(2).Key, 0, hash)
		r.expect(slice(1).Key, order.Queued, "")
	})
}

func TestOnlyOurMarkShowsALostHistory(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Transaction){
		"ours":            nil,
		"none":            func(tx *wire.Transaction) { tx.Mark = nil },
		"on another call": func(tx *wire.Transaction) { tx.Call[0]++ },
		"of another cluster": func(tx *wire.Transaction) {
			tx.Mark = new((&order.MarkSecret{8}).Seal(order.Name{}, order.Slot{Lane: laneA}, tx.Call))
		},
	} {
		runMarked(t, func(r *rig) {
			receipt := r.lostTx(laneA, spec("lost"), spec("lost").Call)
			if spoil != nil {
				spoil(receipt.Tx)
			}
			r.mine(receipt)
			if ours := spoil == nil; (r.LostHistory() != "") != ours || (r.Chain(1).Halt != "") != ours || (len(r.Outside(1)) == 0) != ours {
				r.Fatalf("a mark that is %s shows %q, and leaves the chain %+v", name, r.LostHistory(), r.Chain(1))
			}
		})
	}
}

func TestASelfSendKeepsItsLaneHaltedUnlessItHasOurMark(t *testing.T) {
	for _, noticedFirst := range []bool{false, true} {
		runMarked(t, func(r *rig) {
			if noticedFirst {
				r.restore()
			}
			r.mine(r.lostTx(laneA, spec("lost"), order.Call{To: laneA.Signer}), r.lostTx(laneB, spec("lost"), order.Call{To: laneB.Signer}))
			r.mine(outsideTx(laneB, 1, order.Call{To: laneB.Signer}))
			if !noticedFirst {
				r.do(ledger.BeginRecovery("noticed", r.now, r.now))
			}
			r.fenceAndResume()
			r.says(r.lane(laneA).Halt+r.LostHistory(), "")
			r.says(r.lane(laneB).Halt, "nonce 1 was used")
		})
	}
}

func TestALostCallThatAReorgTakesAwayHasNotRun(t *testing.T) {
	runMarked(t, func(r *rig) {
		r.restore()
		r.ranLost(spec("lost"))
		r.mineAt(r.Chain(1).Cursor.Number)
		r.fenceAndResume()
		r.submit(spec("lost"), wire.Saved)
	})
}

func TestAKeyThatExpiredBeforeTheRollbackWasNoticedIsFound(t *testing.T) {
	runMarked(t, func(r *rig) {
		r.submit(spec("slice"), wire.Saved)
		r.pass(2 * time.Hour)
		hash := r.ranLost(spec("slice"))
		r.do(ledger.BeginRecovery("noticed", r.now, r.now))
		r.cancel("slice", wire.MayExecute)
		r.fenceAndResume()
		r.do(ledger.Op{LookUp: "slice"})
		r.expectRan("slice", 0, hash)
	})
}

func TestARevisionThatVersion5HasHeardIsAwaitedAfterTheUpgrade(t *testing.T) {
	runAt(t, 5, func(r *rig) {
		r.submit(spec("stop"), wire.Saved)
		r.restore()
		r.submit(spec("stop", revisedOnce), wire.Recovering)
		r.submit(spec("stop"), wire.AlreadySaved)
		r.do(ledger.Op{Raise: 6, MarkSecret: lostSecret})
		r.fenceAndResume()
		r.expect("stop", order.Waiting, "")
		r.submit(spec("stop", revisedOnce), wire.Saved)
	})
}

// One lane's key has left the configuration since, and the other's was added after the kept state.
func TestAKeyThatRanFromAnUnwatchedLaneWinsItsSetAndFreesItsExit(t *testing.T) {
	newer := order.LaneID{ChainID: 1, Signer: common.Address{0xc}}
	for _, id := range []order.LaneID{laneB, newer} {
		runMarked(t, func(r *rig) {
			entry, rival, exit := spec("{t}entry", oco), spec("{t}rival", oco), spec("{t}exit", after("{t}entry"))
			r.restore()
			r.do(ledger.Op{AddLanes: []order.LaneID{newer}})
			receipt := r.lostTx(id, entry, entry.Call)
			r.mine(receipt)
			r.fence()
			r.says(r.step(wire.Recover{Resume: true, Lanes: fencedLanes[:1], AcceptUnwatched: true}).Refused, "")
			r.submit(rival, wire.Saved)
			r.submit(exit, wire.Saved)
			r.expectRan(entry.Key, 0, receipt.Hash)
			r.expect(rival.Key, order.Failed, order.Superseded)
			r.expect(exit.Key, order.Queued, "")
		})
	}
}

// The recovery ends between two batches of a replay, and between the two revisions of one key. It had no room for the newer.
func TestAnOlderRevisionFreesNoOrderWhoseNewerOneIsAwaited(t *testing.T) {
	for _, refused := range []bool{false, true} {
		runMarked(t, func(r *rig) {
			kept, revised := spec("stop"), spec("stop", revisedOnce, calling(spec("another call")))
			r.submit(kept, wire.Saved)
			r.restore()
			r.do(ledger.Op{Submit: []ledger.Submission{{Spec: revised, Refusal: wire.Overloaded}}})
			r.fenceAndResume()
			r.submit(kept, wire.AlreadySaved)
			r.expect(kept.Key, order.Waiting, "")
			if refused {
				r.do(ledger.Op{Submit: []ledger.Submission{{Spec: revised, Refusal: wire.Forbidden}}})
				r.submit(kept, wire.AlreadySaved)
			} else {
				r.submit(revised, wire.Saved)
			}
			r.expect(kept.Key, order.Queued, "")
		})
	}
}

// The kept state lacks the lane, and its first transaction that is read has a nonce.
func TestANewerLaneIsUnwatchedOnlyIfItsStartMayHaveBeenMissed(t *testing.T) {
	newer := order.LaneID{ChainID: 1, Signer: common.Address{0xc}}
	for name, c := range map[string]struct {
		nonce, witnessed order.Nonce
		unwatched        bool
	}{"a fresh key": {0, 0, false}, "an imported key": {7, 7, false}, "its first were missed": {7, 5, true}, "nobody vouches": {7, 0, true}} {
		t.Run(name, func(t *testing.T) {
			runMarked(t, func(r *rig) {
				r.restore()
				r.step(wire.Recover{Lost: &wire.Commit{Index: 900, Starts: []order.Slot{{Lane: newer, Nonce: c.witnessed}}}})
				r.do(ledger.Op{AddLanes: []order.LaneID{newer}})
				lost := spec("lost")
				receipt := outsideTx(newer, c.nonce, lost.Call)
				receipt.Tx.Mark = new(lostSecret.Seal(lostSecret.Name(lost), order.Slot{Lane: newer, Nonce: c.nonce}, receipt.Tx.Call))
				r.mine(receipt)
				r.finalize()
				view := r.Recovery(append(slices.Clone(fencedLanes), wire.LaneWindow{Lane: newer, Window: fenceWindow}))
				if ln := r.lane(newer); !ln.Started || ln.First != c.nonce || view.Marked != 1 || (view.Lanes[2].Unwatched != "") != c.unwatched {
					r.Errorf("the lane is %+v, and the recovery %+v", ln, view)
				}
			})
		})
	}
}
