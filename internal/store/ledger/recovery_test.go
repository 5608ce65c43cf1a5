package ledger_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const fenceWindow = 3

var fencedLanes = []wire.LaneWindow{{Lane: laneA, Window: fenceWindow}, {Lane: laneB, Window: fenceWindow}}

func (r *rig) restore() { r.do(ledger.BeginRecovery("restored", r.now, 0)) }

func (r *rig) step(step wire.Recover) *wire.Recovery {
	if step.By = "operator"; step.Lanes == nil {
		step.Lanes = fencedLanes
	}
	return r.do(ledger.Op{Recover: &step}).Recovery
}

// ranOutside mines a lost transaction on lane A, and returns its hash.
func (r *rig) ranOutside(s *order.Spec) common.Hash {
	receipt := outsideTx(laneA, r.lane(laneA).Mined, s.Call)
	r.mine(receipt)
	return receipt.Hash
}

func (r *rig) fenceWrite(id order.LaneID) *wire.Journal {
	tx := wire.Unsigned{Kind: order.Noop, Nonce: r.lane(id).Next, Fees: order.Fees{Gas: 21_000, Cap: 10}}
	hash := order.NewTx(order.Slot{Lane: id, Nonce: tx.Nonce}, order.Noop, order.Call{}, tx.Fees).Hash(&[65]byte{})
	return &wire.Journal{Lane: id, Epoch: r.lane(id).Epoch, Txs: []wire.Signed{{Tx: tx, Hash: hash}}}
}

// fence starts the fence, and mines its no-ops.
func (r *rig) fence() {
	r.finalize()
	r.step(wire.Recover{Fence: true})
	for _, id := range []order.LaneID{laneA, laneB} {
		for r.lane(id).Next < r.lane(id).Fence {
			write := r.fenceWrite(id)
			receipt := r.withMark(write, order.Name{}, order.Call{})
			r.journal(write, nil)
			r.mine(receipt)
		}
	}
	r.finalize()
}

// says fails unless got holds want, and is empty if that is.
func (r *rig) says(got, want string) {
	r.Helper()
	if !strings.Contains(got, want) || (got == "") != (want == "") {
		r.Fatalf("refused with %q, want %q", got, want)
	}
}

// endRecovery also lets the chain trade again, unless it is refused.
func (r *rig) endRecovery(refusal string) {
	r.Helper()
	r.says(r.step(wire.Recover{Resume: true}).Refused, refusal)
	if c := r.Chain(1); refusal == "" && r.Version() >= 6 {
		if c.Mode != order.Paused {
			r.Fatalf("the recovery leaves the chain %s", c.Mode)
		}
		r.says(c.Halt, "")
		r.do(ledger.Op{Configure: &wire.Configure{Lane: order.WholeChain(1), Mode: order.Active}})
	}
}

func (r *rig) adopt(key string, hash common.Hash, refusal string) {
	r.Helper()
	result := r.step(wire.Recover{Adopt: []wire.Adopt{{Key: key, Hash: hash, Indexed: true}}}).Resolutions[0]
	if result.Unknown {
		result.Refused = "unknown"
	}
	r.says(result.Refused, refusal)
}

// holds fails unless the listing of an outside transaction names these keys.
func (r *rig) holds(hash common.Hash, keys ...string) {
	r.Helper()
	page, _ := r.ListOutside(&wire.ListOutside{Hashes: []common.Hash{hash}, Limit: 1})
	if len(page) != 1 || !slices.Equal(page[0].Keys, keys) {
		r.Fatalf("lists %+v, want %v", page, keys)
	}
}

func calling(s *order.Spec) func(*order.Spec) { return func(t *order.Spec) { t.Call = s.Call } }

func revisedOnce(s *order.Spec) { s.Revision = 1 }

func TestARecoveryEndsOnlyWhenNoKeyCanRunTwice(t *testing.T) {
	run(t, func(r *rig) {
		r.restore()
		lost := spec("lost")
		hash := r.ranOutside(lost)
		r.submit(lost, wire.Recovering)
		r.adopt("lost", hash, "not final")
		r.endRecovery("fence has not been started")
		r.do(ledger.Op{Configure: &wire.Configure{Lane: order.LaneID{ChainID: 1}, Mode: order.Active}})
		r.says(r.Chain(1).Halt, "kestrel recover")
		r.step(wire.Recover{Fence: true})
		r.endRecovery("until every lane is final")
		r.fence()
		r.endRecovery("1 outside transactions")
		r.holds(hash, "lost")
		for range 2 {
			r.adopt("lost", hash, "")
		}
		r.endRecovery("")
		r.says(r.Chain(1).Halt+r.lane(laneA).Halt, "")
		r.submit(lost, wire.AlreadySaved)
		if o := r.Order("lost"); o.State != order.Confirmed || o.Inclusion.Hash != hash || !o.Spec.Equal(lost) {
			r.Fatalf("adopted as %+v", o)
		}
		r.submit(spec("new"), wire.Saved)
		r.sign(laneA, "new", order.Original)
	})
}

func TestTheFenceMovesPastALostTransactionThatBeatsItsNoop(t *testing.T) {
	run(t, func(r *rig) {
		r.journal(r.fenceWrite(laneA), ledger.ErrOrder)
		r.restore()
		for range 2 {
			r.step(wire.Recover{Fence: true})
		}
		for range fenceWindow {
			r.journal(r.fenceWrite(laneA), nil)
		}
		r.journal(r.fenceWrite(laneA), ledger.ErrOrder)
		r.ranOutside(spec("lost"))
		if a, b := r.lane(laneA).Fence, r.lane(laneB).Fence; a != 1+fenceWindow || b != fenceWindow {
			r.Fatalf("the fences are at %d and %d", a, b)
		}
		r.step(wire.Recover{Fence: true, Lanes: []wire.LaneWindow{{Lane: laneB, Window: 10}}})
		if fence := r.lane(laneB).Fence; fence != 10 {
			r.Fatalf("a larger window gives a fence at %d", fence)
		}
	})
}

func TestOpenOrdersAreHeldUntilSubmittedAgainOrReleased(t *testing.T) {
	run(t, func(r *rig) {
		for _, key := range []string{"again", "late", "released", "cancelled", "forgotten", "revised"} {
			r.submit(spec(key), wire.Saved)
		}
		r.restore()
		r.submit(spec("again"), wire.AlreadySaved)
		r.submit(spec("revised"), wire.AlreadySaved)
		r.submit(spec("revised", revisedOnce), wire.Recovering)
		r.cancel("cancelled", wire.MayExecute)
		r.submit(spec("cancelled"), wire.Recovering)
		r.expect("again", order.Waiting, "")
		r.fence()
		r.endRecovery("")
		r.expect("again", order.Queued, "")
		r.expect("cancelled", order.Failed, order.Cancelled)
		if view := r.Recovery(fencedLanes); view.Held != 3 || view.Next != wire.StepRelease {
			r.Fatalf("stands at %+v", view)
		}
		r.submit(spec("late"), wire.AlreadySaved)
		r.submit(spec("revised", revisedOnce), wire.AlreadySaved)
		r.step(wire.Recover{Release: new("rel")})
		for _, key := range []string{"late", "revised", "released"} {
			r.expect(key, order.Queued, "")
		}
		r.pass(2 * time.Hour)
		r.expect("forgotten", order.Waiting, "")
		r.submit(spec("forgotten"), wire.AlreadySaved)
		r.expect("forgotten", order.Failed, order.Expired)
	})
}

func TestAnOrderThatRanIsNeverCalledCancelledOrExpired(t *testing.T) {
	run(t, func(r *rig) {
		open, expiring, unknown := spec("open"), spec("expiring"), spec("unknown")
		r.submit(open, wire.Saved)
		r.submit(expiring, wire.Saved)
		r.restore()
		hashes := []common.Hash{r.ranOutside(open), r.ranOutside(expiring), r.ranOutside(unknown)}
		for _, key := range []string{"open", "unknown", "never"} {
			r.cancel(key, wire.MayExecute)
		}
		r.submit(unknown, wire.Recovering)
		r.submit(open, wire.Recovering)
		r.submit(expiring, wire.AlreadySaved)
		r.pass(2 * time.Hour)
		r.fence()
		for i, key := range []string{"open", "expiring", "unknown"} {
			r.holds(hashes[i], key)
			r.adopt(key, hashes[i], "")
			r.expect(key, order.Confirmed, "")
			r.cancel(key, wire.Executed)
		}
		r.endRecovery("")
		r.cancel("never", wire.NeverExecutes)
		r.submit(spec("never"), wire.Conflict)
	})
}

func TestAnOrderThatExpiredBeforeTheRollbackWasNoticedCanBeAdopted(t *testing.T) {
	run(t, func(r *rig) {
		s := spec("slice")
		r.submit(s, wire.Saved)
		r.pass(2 * time.Hour)
		r.do(ledger.BeginRecovery("noticed", r.now, r.now))
		hash := r.ranOutside(s)
		r.cancel("slice", wire.MayExecute)
		r.submit(s, wire.Recovering)
		r.finalize()
		r.adopt("slice", hash, "")
		r.expect("slice", order.Confirmed, "")
	})
}

func TestEqualCallsDoNotProveEqualKeys(t *testing.T) {
	run(t, func(r *rig) {
		slice, twice, revised := spec("slice-1"), spec("twice"), spec("revised", revisedOnce, calling(spec("other")))
		r.submit(slice, wire.Saved)
		r.submit(spec("revised"), wire.Saved)
		r.restore()
		one, two, old, fresh := r.ranOutside(slice), r.ranOutside(twice), r.ranOutside(spec("revised")), r.ranOutside(revised)
		r.ranOutside(twice)
		r.finalize()
		for _, s := range []*order.Spec{spec("slice-2", calling(slice)), twice, revised} {
			r.submit(s, wire.Recovering)
		}
		r.holds(one, "slice-1", "slice-2")
		r.holds(two, "twice")
		r.holds(old, "revised")
		r.adopt("slice-1", two, "does not make the key's call")
		r.adopt("slice-2", one, "")
		r.adopt("slice-1", one, "unknown")
		r.expect("slice-1", order.Waiting, "")
		r.adopt("revised", fresh, "does not make the key's call")
		r.adoptAs(wire.Adopt{Key: "revised", Hash: fresh, OtherCall: true}, "")
		r.adopt("revised", old, "already run")
		r.submit(revised, wire.AlreadySaved)
		r.submit(spec("revised"), wire.TooLate)
	})
}

func TestAKeyFromTheExchangesRecordsTakesItsOrderFromARepeat(t *testing.T) {
	run(t, func(r *rig) {
		oco := func(s *order.Spec) { s.OCO = "exit" }
		stop := spec("{a}stop", oco)
		r.submit(spec("{a}profit", oco), wire.Saved)
		r.restore()
		hash := r.ranOutside(stop)
		r.fence()
		r.holds(hash)
		r.adopt(stop.Key, hash, "")
		r.submit(spec(stop.Key, calling(spec("other"))), wire.Conflict)
		r.submit(stop, wire.AlreadySaved)
		r.endRecovery("")
		r.submit(spec("{a}profit", oco), wire.AlreadySaved)
		r.expect("{a}profit", order.Failed, order.Superseded)
	})
}

func TestNoncesThatWereUsedUnseenMakeALaneUnwatched(t *testing.T) {
	run(t, func(r *rig) {
		r.restore()
		r.mine(outsideTx(laneA, 2, spec("lost").Call))
		r.fence()
		r.step(wire.Recover{Dismiss: []common.Hash{outsideTx(laneA, 2, order.Call{}).Hash}})
		r.endRecovery("unwatched")
	})
}

func TestAdoptionWithoutARestoreRecordsWhatHappened(t *testing.T) {
	run(t, func(r *rig) {
		byHand, signed := spec("by-hand"), spec("signed")
		r.submit(byHand, wire.Saved)
		r.submit(signed, wire.Saved)
		r.sign(laneB, "signed", order.Original)
		receipt := outsideTx(laneA, 0, byHand.Call)
		receipt.Reverted = true
		r.mine(receipt)
		second := r.ranOutside(signed)
		r.finalize()
		r.holds(receipt.Hash, "by-hand")
		r.adopt("by-hand", receipt.Hash, "")
		r.expect("by-hand", order.Failed, order.Reverted)
		r.adopt("signed", second, "may still run")
		r.cancel("signed", wire.MayExecute)
		r.mine(r.sign(laneB, "signed", order.Noop))
		r.finalize()
		r.adopt("signed", second, "")
		r.expect("signed", order.Confirmed, "")
	})
}

func TestALaneThatCannotBeFencedNeedsTheOperatorsWord(t *testing.T) {
	run(t, func(r *rig) {
		r.restore()
		r.fence()
		r.says(r.step(wire.Recover{Resume: true, Lanes: fencedLanes[:1]}).Refused, "not in the configuration")
		r.says(r.step(wire.Recover{Resume: true, Lanes: fencedLanes[:1], AcceptUnwatched: true}).Refused, "")
	})
}

func TestASecondRollbackLeavesALaneUnwatched(t *testing.T) {
	run(t, func(r *rig) {
		late := order.LaneID{ChainID: 1, Signer: common.Address{0xc}}
		lanes := append(slices.Clone(fencedLanes), wire.LaneWindow{Lane: late, Window: fenceWindow})
		r.restore()
		r.do(ledger.Op{AddLanes: []order.LaneID{late}})
		c := r.Chain(1)
		r.do(ledger.Op{Observation: &wire.Observation{ChainID: 1, Epoch: c.Epoch, At: c.Cursor, Accounts: []wire.Account{{Signer: late.Signer, Nonce: 7, Quiet: true}}}})
		for range 2 {
			view := r.Recovery(lanes).Lanes
			r.says(view[slices.IndexFunc(view, func(ln wire.LaneRecovery) bool { return ln.Lane == late })].Unwatched, "below nonce 7")
			r.restore()
		}
	})
}

func TestEachRestoreOfOneBackupNumbersItsEventsApart(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("open"), wire.Saved)
		r.restore()
		r.save()
		backup := r.disk.Clone()
		// The second clock is behind the first restore's.
		for _, step := range []time.Duration{time.Minute, -time.Hour} {
			var floors []uint64
			for r.now = r.now.Add(step); len(floors) < 2; r.now = r.now.Add(time.Second) {
				r.disk = backup.Clone()
				r.reopen()
				last := r.LastEvent()
				r.restore()
				if floors = append(floors, r.EventFloor()); r.EventFloor() <= last {
					r.Fatalf("events start after %d, and had reached %d", r.EventFloor(), last)
				}
			}
			if floors[1] < floors[0]+1_000_000 {
				r.Fatalf("two restores start at %v", floors)
			}
		}
		r.cancel("unknown", wire.MayExecute)
		r.save()
		reply := ledger.Scan(r.disk, &wire.Request{Events: &wire.Events{After: wire.Oldest, Limit: 10}})
		if len(reply.Events) != 1 || reply.Cursor != r.LastEvent() {
			r.Fatalf("the oldest events are %+v", reply)
		}
	})
}

func TestAnOrderWhoseCallAnOutsideTransactionMadeDoesNotEndUntilThatIsResolved(t *testing.T) {
	run(t, func(r *rig) {
		ran, twin := spec("ran"), spec("twin", func(s *order.Spec) { s.Call.Data = []byte("ran") })
		dismissed, undone := spec("dismissed"), spec("undone")
		for _, s := range []*order.Spec{ran, twin, dismissed, undone} {
			r.submit(s, wire.Saved)
		}
		hash, other := r.ranOutside(ran), r.ranOutside(dismissed)
		r.finalize()
		r.cancel("ran", wire.MayExecute)
		r.cancel("dismissed", wire.MayExecute)
		r.submit(twin, wire.AlreadySaved)
		r.submit(spec("twin", func(s *order.Spec) { s.Revision = 1 }), wire.Recovering)

		r.ranOutside(undone)
		r.expect("undone", order.Waiting, "")
		r.mineAt(r.Chain(1).Cursor.Number, noopOutside(laneA, 2))
		r.finalize()
		r.expect("undone", order.Queued, "")

		r.pass(2 * time.Hour)
		r.expect("twin", order.Waiting, "")
		r.adopt("ran", hash, "")
		r.expect("ran", order.Confirmed, "")
		r.expect("twin", order.Failed, order.Expired)
		r.expect("dismissed", order.Waiting, order.Cancelled)
		r.step(wire.Recover{Dismiss: []common.Hash{other}})
		r.expect("dismissed", order.Failed, order.Cancelled)
	})
}

// At both moments the chain lacks the recovery's own halt, which otherwise keeps a second one out.
func TestALostTransactionLeavesNoHaltAfterItsRecovery(t *testing.T) {
	for name, show := range map[string]func(*rig, wire.Receipt){
		"in the command that resumes the chain": func(r *rig, lost wire.Receipt) {
			seen := wire.Observation{ChainID: 1, Epoch: r.Chain(1).Epoch, Blocks: []wire.Block{r.block(r.Chain(1).Cursor.Number+1, lost)}}
			resume := wire.Configure{Lane: order.LaneID{ChainID: 1}, Mode: order.Active}
			r.Apply(r.Applied()+1, &ledger.Command{Time: r.now, Ops: []ledger.Op{{Configure: &resume}, {Observation: &seen}}})
		},
		"as a fork's halt lifts": func(r *rig, lost wire.Receipt) {
			next := r.block(firstBlock+2, lost)
			r.show(r.block(firstBlock + 1))
			r.says(r.Chain(1).Halt, "reorganised")
			r.show(next)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				r.mine()
				r.finalize()
				r.restore()
				r.do(ledger.Op{Restarted: true})
				lost := outsideTx(laneA, 0, spec("lost").Call)
				show(r, lost)
				r.says(r.Chain(1).Halt, "kestrel recover")
				r.fence()
				r.adopt("lost", lost.Hash, "")
				r.endRecovery("")
				r.says(r.Chain(1).Halt+r.lane(laneA).Halt, "")
			})
		})
	}
}
