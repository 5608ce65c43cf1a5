package ledger_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func forkedBlock(number uint64, fork byte) wire.Block {
	hash := func(n uint64) common.Hash { return common.Hash{0, fork, byte(n >> 8), byte(n)} }
	return wire.Block{Ref: order.BlockRef{Number: number, Hash: hash(number)}, Parent: hash(number - 1)}
}

// age lets a day pass, with more final blocks than the ledger remembers.
func (r *rig) age() {
	blocks := make([]wire.Block, 300)
	for i := range blocks {
		blocks[i] = forkedBlock(r.Chain(1).Cursor.Number+1+uint64(i), 1)
	}
	blocks[0].Parent = r.Chain(1).Cursor.Hash
	last := blocks[len(blocks)-1].Ref
	r.observe(wire.Observation{Blocks: blocks, Final: &last})
	r.blocks[last.Number] = last.Hash
	r.pass(24 * time.Hour)
}

func (r *rig) shrink(want int, keys ...string) {
	r.Helper()
	op := &ledger.Shrink{Keep: time.Hour}
	for _, key := range keys {
		op.Orders = append(op.Orders, ledger.ArchivedAs(r.Order(key)))
	}
	if got := r.do(ledger.Op{Shrink: op}).Shrunk; got != want {
		r.Fatalf("%d of %q have shrunk, not %d", got, keys, want)
	}
}

func TestOnlyAnOldEndThatTheArchiveHasShrinks(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("resting", func(s *order.Spec) { s.NotBefore = math.MaxInt64 / 2 }), wire.Saved)
		call := r.sent(laneA, "a")
		outdated := ledger.ArchivedAs(r.Order("a"))
		r.mine(call)
		r.finalize()
		r.pass(2 * time.Hour)
		r.shrink(0, "a", "resting") // A reorg of its block could still be followed.
		r.age()
		r.cancel("young", wire.NeverExecutes)
		r.shrink(0, "young")
		if r.do(ledger.Op{Shrink: &ledger.Shrink{Keep: time.Hour, Orders: []ledger.Archived{outdated, {Order: 99}}}}).Shrunk != 0 {
			r.Fatal("it has shrunk by another version")
		}
		events := r.LastEvent()
		if r.shrink(1, "a", "a"); r.LastEvent() != events {
			r.Error("it made an event")
		}
	})
}

// Bug 886.
func TestACarrierShrinksOnlyAfterItsMembers(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("stop", stopAtFive), spec("a"))
		r.fall()
		carrier := r.At(r.carry(laneA, "a", "stop")).Spec.Key
		r.fates(outcomes{"stop": contracts.ConditionFalse})
		r.include(laneA)
		r.finalize()
		offered := func() bool {
			saved := r.Checkpoint()
			saved.Write(r.disk)
			r.Saved(saved)
			return ledger.MayShrink(r.disk, r.now)(r.Order(carrier))
		}
		r.age()
		if r.shrink(1, "a", carrier); offered() {
			r.Error("it is offered while its stop is open")
		}
		r.cancel("stop", wire.NeverExecutes)
		if r.age(); !offered() {
			r.Error("it is not offered with its last member")
		}
		r.shrink(0, carrier)
		r.shrink(2, "stop", carrier)
	})
}

func TestAShrunkKeyKeepsItsAnswersItsSetAndItsPlaceInListings(t *testing.T) {
	run(t, func(r *rig) {
		winner := spec("{a}"+strings.Repeat("w", 37), inSet("bracket"))
		r.submit(winner, wire.Saved)
		call := r.sign(laneA, winner.Key, order.Original)
		r.mine(call)
		r.cancel("{a}barred", wire.NeverExecutes)
		r.age()
		r.shrink(2, winner.Key, "{a}barred")
		for range 2 {
			r.submit(winner, wire.AlreadySaved)
			r.submit(spec(winner.Key), wire.Conflict)
			r.submit(spec(winner.Key, revisedOnce), wire.TooLate)
			r.submit(spec("{a}barred"), wire.Conflict)
			r.cancel(winner.Key, wire.Executed)
			r.save()
			r.reopen()
		}
		r.submit(spec("{a}loser", inSet("bracket")), wire.Saved)
		r.expect("{a}loser", order.Failed, order.Superseded)
		r.submit(spec("{a}next", func(s *order.Spec) { s.After = winner.Key }), wire.Saved)
		r.expect("{a}next", order.Queued, "")
		r.submit(spec("{a}never", func(s *order.Spec) { s.After = "{a}barred" }), wire.Saved)
		r.expect("{a}never", order.Failed, order.DependencyFailed)
		for _, prefix := range []string{"", "{a}"} {
			listed := ledger.Scan(r.disk, &wire.Request{List: &wire.List{State: order.Confirmed, Prefix: prefix, Before: math.MaxInt64, Limit: 9}}).Page()
			if len(listed) != 1 || listed[0].Spec.Key != winner.Key || listed[0].Inclusion.Hash != call.Hash {
				r.Errorf("%q lists %v", prefix, listed)
			}
		}
		if found := ledger.Scan(r.disk, &wire.Request{Find: &call.Hash}).Orders; len(found) > 0 {
			r.Error("its hash still takes a row")
		}
	})
}

func TestAShrunkFailureCanStillBeFoundToHaveRun(t *testing.T) {
	for _, savedFirst := range []bool{false, true} {
		run(t, func(r *rig) {
			r.sent(laneA, "a")
			r.cancel("a", wire.MayExecute)
			r.mine(r.sign(laneA, "a", order.Noop))
			r.age()
			if savedFirst {
				r.save()
			}
			ended := r.Order("a").EndedAt
			r.shrink(1, "a")
			r.restore()
			hash := r.ranOutside(spec("a"))
			r.fence()
			r.adoptAs(wire.Adopt{Key: "a", Hash: hash, OtherCall: true}, "")
			r.save()
			r.reopen()
			if o := r.Order("a"); o.State != order.Confirmed || o.EndedAt != ended || !o.FeeIncomplete || o.Shrunk != nil {
				r.Errorf("it is %+v", o)
			}
			for key := range r.disk.Scan([]byte("O"), []byte("P")) {
				r.Errorf("%q is left", key)
			}
		})
	}
}

func TestNoReorgIsFollowedBackToAShrunkOrder(t *testing.T) {
	run(t, func(r *rig) {
		r.mine(r.sent(laneA, "a"))
		r.age()
		r.shrink(1, "a")
		for next := r.Chain(1).Cursor.Number + 1; r.Chain(1).Halt == ""; {
			next = r.show(forkedBlock(next, 2)).Next
		}
		r.resume(order.LaneID{ChainID: 1})
		for nonce, before := range []order.BlockRef{r.Chain(1).Cursor, forkedBlock(firstBlock+5, 2).Ref} {
			r.observe(wire.Observation{Base: &wire.Nonces{At: forkedBlock(firstBlock+5, 2).Ref, Slots: []order.Slot{{Lane: laneA, Nonce: order.Nonce(nonce)}, {Lane: laneB}}}})
			if r.Chain(1).Cursor != before {
				r.Fatalf("a base at nonce %d leaves it at %v", nonce, r.Chain(1).Cursor)
			}
		}
	})
}

func TestAVersionWhoseRunHasShrunkDoesNotTradeAgain(t *testing.T) {
	run(t, func(r *rig) {
		r.define(stops())
		r.answer(owes(1, 0, "terms"))
		r.mine(r.sign(laneA, runKey(1, 1), order.Original))
		r.age()
		r.shrink(0, runKey(1, 1)) // Its subject has yet to count its end.
		r.answer(says(1, wire.OwesNothing))
		r.shrink(1, runKey(1, 1))
		r.answer(owes(1, 0, "other terms"))
		r.expectSubject(1, order.Traded, 1)
		r.answer(owes(1, 1, "terms"))
		r.expectSubject(1, order.Armed, 2)
	})
}
