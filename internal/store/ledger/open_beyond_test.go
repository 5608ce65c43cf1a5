package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A leader doubts only a leap that it has seen. One that begins with such clocks gives the ledger their time.
func TestOpenBug80ClocksThatAreADayAheadOfTheChainExpireNothing(t *testing.T) {
	knownbug.Expect(t, 80, `k is failed \(expired\)`)
	r := newRig(t, ledger.Format, false)
	r.submit(spec("k"), wire.Saved)
	b := r.block(firstBlock + 1)
	b.Time, r.now = uint64(r.now.Std().Unix()), r.now.Add(24*time.Hour)
	r.observe(wire.Observation{Blocks: []wire.Block{b}})
	r.expect("k", order.Queued, "")
}

// Only the other shard learns that its address's nonce is free at the base.
func TestOpenBug80AnAdoptionOfAnotherShardsTransactionIsUndoneBelowTheBaseOfADeepFork(t *testing.T) {
	knownbug.Expect(t, 80, `in a block that is gone`)
	runBeside(t, func(r, other *rig, tag string) {
		stop := spec(tag + "stop")
		r.submit(stop, wire.Saved)
		hash := other.ranOutside(stop)
		other.finalize()
		r.mine()
		r.hear(other.news())
		r.adopt(stop.Key, hash, "")
		r.forget()
		r.forkDeep()
		if r.base(firstBlock+20, 0); r.Order(stop.Key).Amends == nil {
			r.Error("it is plainly confirmed, in a block that is gone")
		}
	})
}

// Either its transaction or another has used the nonce, in blocks that are never read.
func TestOpenBug80AnAdoptedOrderEndsAgainBelowTheBaseOfADeepFork(t *testing.T) {
	knownbug.Expect(t, 80, `it stays undone`)
	r := newRig(t, ledger.Format, false)
	stop := spec("stop")
	r.submit(stop, wire.Saved)
	r.mine()
	hash := r.ranOutside(stop)
	r.forget()
	r.adopt(stop.Key, hash, "")
	r.resume(order.LaneID{ChainID: 1})
	r.forkDeep()
	r.base(firstBlock+1, 1)
	if r.finalize(); r.Order(stop.Key).Amends != nil {
		t.Error("it stays undone")
	}
}

// The new fork has another block in place of the order's, and has used its nonce.
func TestOpenBug80AnEndInAForgottenBlockIsCheckedAgainstADeepFork(t *testing.T) {
	knownbug.Expect(t, 80, `in a block that is gone`)
	r := newRig(t, ledger.Format, false)
	r.mine(r.sent(laneA, "k"))
	r.forget()
	r.forkDeep()
	r.base(firstBlock+1, 1)
	if o := r.Order("k"); o.Amends == nil && o.Inclusion.Block != longFork(firstBlock+1, 2).Ref {
		t.Error("it is plainly confirmed, in a block that is gone")
	}
}

func TestOpenBug80AnAdoptedOrderSaysIfItRanFirstInItsPrerequisitesBlockFromAnotherAddress(t *testing.T) {
	knownbug.Expect(t, 80, `it does not show out_of_turn`)
	r := newRig(t, ledger.Format, false)
	first, second := spec(entry), spec(exit, after(entry))
	r.submit(first, wire.Saved)
	r.submit(second, wire.Saved)
	entryTx, exitTx := outsideTx(laneB, 0, first.Call), outsideTx(laneA, 0, second.Call)
	if r.mine(exitTx, entryTx); !r.adoptedOutOfTurn([]string{exit, entry}, entryTx, exitTx) {
		t.Error("it does not show out_of_turn")
	}
}

// The other shard never tells of the entry, which has not run again.
func TestOpenBug80AnExitSaysIfItRanWithoutAnEntryOfAnotherShardsAddress(t *testing.T) {
	knownbug.Expect(t, 80, `it does not show out_of_turn`)
	runBeside(t, func(r, other *rig, tag string) {
		endsBeforeTheNews(r, other, tag)
		other.forkFinal(other.block(firstBlock + 1))
		if r.hear(other.news()); r.Order(tag+"exit").Dependency != order.OutOfTurn {
			t.Error("it does not show out_of_turn")
		}
	})
}
