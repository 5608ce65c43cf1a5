package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func revision(n uint64) func(*order.Spec) { return func(s *order.Spec) { s.Revision = n } }
func exclusive(s *order.Spec)             { s.Exclusive = true }
func oco(s *order.Spec)                   { s.OCO = "exit" }

func TestKeyIsLookedUpBeforeAnyRule(t *testing.T) {
	run(t, func(r *rig) {
		soon := spec("a", func(s *order.Spec) { s.ExpiresAt = r.now.Add(time.Second) })
		r.submit(soon, wire.Saved)
		r.pass(time.Minute)
		r.expect("a", order.Failed, order.Expired)
		if got := r.do(ledger.Op{Submit: []ledger.Submission{{Spec: soon, Refusal: wire.Forbidden}}}).Results[0]; got.Status != wire.AlreadySaved {
			r.Fatalf("a retry got %+v", got)
		}
		r.submit(spec("a"), wire.Conflict)
		r.submit(spec("b", func(s *order.Spec) { s.ExpiresAt = soon.ExpiresAt }), wire.AlreadyExpired)
		if r.Order("b") != nil {
			r.Fatal("a refused order was saved")
		}
	})
}

func TestCancelInAdvance(t *testing.T) {
	run(t, func(r *rig) {
		r.cancel("a", wire.NeverExecutes)
		r.submit(spec("a", revision(1)), wire.Conflict)
	})
}

func TestRevisionFencesTheOldCheck(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("a"), wire.Saved)
		old := r.write(laneA, "a", order.Original)
		r.submit(spec("a", revision(2)), wire.Saved)
		r.journal(old, ledger.ErrOrder)
		r.submit(spec("a", revision(1)), wire.StaleRevision)
		r.sign(laneA, "a", order.Original)
		r.submit(spec("a", revision(3)), wire.TooLate)
	})
}

func TestJournalRefusals(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("a"), wire.Saved)
		r.submit(spec("b"), wire.Saved)
		stale, rival, sameNonce := r.write(laneA, "a", order.Original), r.write(laneB, "a", order.Original), r.write(laneA, "b", order.Original)
		r.do(ledger.Op{Grant: &ledger.Grant{Lane: laneA, Holder: "sibling"}})
		r.journal(stale, ledger.ErrWrongEpoch)

		otherCall := r.write(laneA, "a", order.Original)
		otherCall.Txs[0].Hash = sameNonce.Txs[0].Hash
		r.journal(otherCall, ledger.ErrCall)

		r.sign(laneA, "a", order.Original)
		r.journal(rival, ledger.ErrOrder)
		sameNonce.Epoch = r.lane(laneA).Epoch
		r.journal(sameNonce, ledger.ErrNonce)
		r.journal(r.write(laneA, "b", order.FeeBump), ledger.ErrSlot)

		bump := r.write(laneA, "a", order.FeeBump)
		r.journal(bump, nil)
		r.journal(bump, ledger.ErrSlot)
		r.cancel("a", wire.MayExecute)
		r.sign(laneA, "a", order.Noop)
		r.journal(r.write(laneA, "a", order.FeeBump), ledger.ErrStopped)

		r.do(ledger.Op{Configure: &wire.Configure{Lane: order.LaneID{ChainID: 1}, Mode: order.Paused}})
		r.journal(r.write(laneB, "b", order.Original), ledger.ErrMode)
		r.sign(laneA, "a", order.Noop)
	})
}

func TestJournalKeepsToTheOrdersLimits(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("new", func(s *order.Spec) { s.MinBlock = firstBlock + 1 }), wire.Saved)
		r.journal(r.write(laneA, "new", order.Original), ledger.ErrOldCheck)
		r.submit(spec("thrifty", func(s *order.Spec) { s.MaxFee = *uint256.NewInt(21_000*10 - 1) }), wire.Saved)
		r.journal(r.write(laneA, "thrifty", order.Original), ledger.ErrFees)
		r.submit(spec("late"), wire.Saved)
		r.now = r.now.Add(2 * time.Hour)
		r.journal(r.write(laneA, "late", order.Original), ledger.ErrStopped)
	})
}

func TestExclusiveOrdersTakeTurns(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("{p}1", exclusive), wire.Saved)
		r.submit(spec("{p}2", exclusive), wire.Saved)
		checkedEarly := r.write(laneB, "{p}2", order.Original)
		receipt := r.sign(laneA, "{p}1", order.Original)
		r.journal(r.write(laneB, "{p}2", order.Original), ledger.ErrGroup)
		r.mine(receipt)
		r.journal(checkedEarly, ledger.ErrGroup)
		if item, blockedBy := r.Item(r.Order("{p}2")); blockedBy != "" || !slices.Equal(item.After, []order.Slot{{Lane: laneA}}) {
			r.Fatalf("after the first is included: %+v, blocked by %q", item, blockedBy)
		}
		r.mineAt(firstBlock + 1)
		r.journal(r.write(laneB, "{p}2", order.Original), ledger.ErrGroup)
	})
}

func TestOCO(t *testing.T) {
	run(t, func(r *rig) {
		for _, key := range []string{"{p}stop", "{p}take", "{p}third"} {
			r.submit(spec(key, oco), wire.Saved)
		}
		reverted := r.sign(laneA, "{p}stop", order.Original)
		reverted.Reverted = true
		r.mine(reverted)
		r.journal(r.write(laneB, "{p}take", order.Original), ledger.ErrGroup)
		r.finalize()
		r.mine(r.sign(laneB, "{p}take", order.Original))
		r.finalize()
		r.submit(spec("{p}late", oco), wire.Saved)
		r.expect("{p}stop", order.Failed, order.Reverted)
		r.expect("{p}take", order.Confirmed, "")
		r.expect("{p}third", order.Failed, order.Superseded)
		r.expect("{p}late", order.Failed, order.Superseded)
	})
}

func TestMissedSliceExpiresInsteadOfFiring(t *testing.T) {
	run(t, func(r *rig) {
		for key, end := range map[string]time.Duration{"missed": 2 * time.Second, "open": time.Hour} {
			r.submit(spec(key, func(s *order.Spec) { s.NotBefore, s.ExpiresAt = r.now.Add(time.Second), r.now.Add(end) }), wire.Saved)
		}
		r.expect("open", order.Waiting, "")
		r.pass(time.Minute)
		r.expect("missed", order.Failed, order.Expired)
		r.expect("open", order.Queued, "")
	})
}

func (r *rig) read(value *uint256.Int) {
	b := r.block(r.Chain(1).Cursor.Number + 1)
	r.observe(wire.Observation{Blocks: []wire.Block{b}, At: b.Ref, Readings: []wire.Reading{{Probe: order.Probe{}.Digest(), Value: *value}}})
}

func TestTriggerIndexFiresExactlyTheTrueOnes(t *testing.T) {
	values := []*uint256.Int{new(uint256.Int).Neg(uint256.NewInt(2)), new(uint256.Int).SetAllOne(), uint256.NewInt(0), uint256.NewInt(1), uint256.NewInt(2)}
	for _, word := range values {
		run(t, func(r *rig) {
			var specs []*order.Spec
			for op := order.Eq; op <= order.Gte; op++ {
				for i := range 2 * len(values) {
					trigger := &order.Condition{Op: op, Signed: i%2 == 1 && op > order.Ne, Value: *values[i/2]}
					specs = append(specs, spec(fmt.Sprint(op, i), func(s *order.Spec) { s.Trigger = trigger }))
					r.submit(specs[len(specs)-1], wire.Saved)
				}
			}
			r.read(word)
			for _, s := range specs {
				if fired := r.Order(s.Key).State == order.Queued; fired != s.Trigger.Holds(word) {
					r.Errorf("%+v at %s: fired is %v", s.Trigger, word, fired)
				}
			}
		})
	}
}

func TestWickDoesNotDeleteAStop(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("stop", func(s *order.Spec) { s.Trigger = &order.Condition{Op: order.Lte, Value: *uint256.NewInt(5)} }), wire.Saved)
		r.read(uint256.NewInt(5))
		r.do(ledger.Op{Rulings: []ledger.Ruling{{Order: 1, Block: firstBlock + 1, Failure: order.Failure{Reason: order.PreconditionFailed}, TriggerFalse: true}}})
		r.pass(48 * time.Hour)
		r.expect("stop", order.Waiting, "")
		r.read(uint256.NewInt(4))
		if o := r.Order("stop"); o.State != order.Queued || o.MinBlock != firstBlock+2 || o.LastCheck.Block != firstBlock+1 {
			r.Fatalf("%+v", o)
		}
	})
}

func TestScans(t *testing.T) {
	run(t, func(r *rig) {
		for _, key := range []string{"t:2", "t:1", "t:3", "t:4", "u"} {
			r.submit(spec(key), wire.Saved)
		}
		r.cancel("t:3", wire.NeverExecutes)
		write := r.write(laneA, "u", order.Original)
		write.Txs[0].Signature[0] = 1
		write.Txs[0].Hash = order.NewTx(order.Slot{Lane: laneA}, order.Original, spec("u").Call, write.Txs[0].Tx.Fees).Hash(&write.Txs[0].Signature)
		r.journal(write, nil)
		r.save()
		describe := func(request wire.Request) string {
			reply := ledger.Scan(r.disk, &request)
			var words []string
			for _, o := range reply.Page() {
				words = append(words, o.Spec.Key)
				if o.HasSlot() && o.Newest().Signature != [65]byte{} {
					r.Error("a scan returned a signature")
				}
			}
			for _, e := range reply.Events {
				words = append(words, e.Key+"="+e.State.String())
			}
			return fmt.Sprint(words, reply.More, reply.Cursor, reply.Problem == wire.Gone)
		}
		for want, request := range map[string]wire.Request{
			"[t:1 t:2] true 6 false":            {List: &wire.List{Prefix: "t:", Limit: 2}},
			"[t:4] false 6 false":               {List: &wire.List{Prefix: "t:", After: "t:2", Limit: 2}},
			"[] false 6 false":                  {List: &wire.List{Prefix: "t:", After: "z", Limit: 2}},
			"[u] false 0 false":                 {Slots: &wire.Slots{From: order.Slot{Lane: laneA}, Limit: 9}},
			"[t:2=queued] false 1 false":        {Events: &wire.Events{After: wire.Oldest, Limit: 1}},
			"[t:3=failed u=sent] false 7 false": {Events: &wire.Events{After: 5, Limit: 9}},
		} {
			if got := describe(request); got != want {
				r.Errorf("got %s, want %s", got, want)
			}
		}
		r.now = r.now.Add(time.Minute)
		r.submit(spec("v"), wire.Saved)
		r.save()
		ledger.ExpireEvents(r.disk, r.disk, r.now)
		if got := describe(wire.Request{Events: &wire.Events{After: 5}}); got != "[] false 5 true" {
			r.Errorf("a cursor into deleted events: %s", got)
		}
	})
}

func TestOtherFormatsAndShardsAreRefused(t *testing.T) {
	disk := &memdisk.Disk{}
	l, _ := ledger.Open(disk, 0, 2)
	key := "a"
	for order.ShardOf(key, 2) == 0 {
		key += "a"
	}
	if out, _ := l.Apply(1, &ledger.Command{Ops: []ledger.Op{{Submit: []ledger.Submission{{Spec: spec(key)}}}}}); out[0].Results[0].Status != wire.WrongShard {
		t.Errorf("another shard's key: %+v", out)
	}
	l.Checkpoint().Write(disk.Table())
	if _, err := ledger.Open(disk, 0, 3); err == nil || !strings.Contains(err.Error(), "2 shards") {
		t.Errorf("another shard count: %v", err)
	}
	disk.Set([]byte("m"), []byte{ledger.Format + 1})
	if _, err := ledger.Open(disk, 0, 2); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("a newer disk: %v", err)
	}
	if _, err := ledger.Decode([]byte{ledger.Format + 1}); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("a newer log entry: %v", err)
	}
}
