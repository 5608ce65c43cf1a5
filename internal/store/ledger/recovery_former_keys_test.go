package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 258.
func TestARecoveryEndsWhileARetiredKeyIsUsedElsewhere(t *testing.T) {
	run(t, func(r *rig) {
		r.retire(laneB)
		r.restore()
		r.step(wire.Recover{Lost: &wire.Commit{Index: 900, Starts: []order.Slot{{Lane: laneA}}}})
		r.fence()
		r.mine(outsideTx(laneB, r.lane(laneB).Mined, spec("its owner's").Call))
		r.says(r.step(wire.Recover{Resume: true, Lanes: fencedLanes[:1]}).Refused, "")
		r.mine(outsideTx(laneB, r.lane(laneB).Mined, spec("read before the follower has heard").Call))
		r.says(r.lane(laneB).Halt, "")
	})
}

func (r *rig) mineOutsideAt(at order.Time, s *order.Spec) {
	b := r.block(r.Chain(1).Cursor.Number+1, outsideTx(laneB, r.lane(laneB).Mined, s.Call))
	b.Time = uint64(at.Std().Unix())
	r.show(b)
}

func TestARecoveryEndsWhileAStolenKeyIsInUseOnceItIsRemoved(t *testing.T) {
	run(t, func(r *rig) {
		stop := spec("stop")
		r.submit(stop, wire.Saved)
		r.restore()
		r.fence()
		r.mineOutsideAt(r.now.Add(time.Second), stop)
		r.says(r.step(wire.Recover{Resume: true, AcceptUnwatched: true}).Refused, "may still be mined")
		r.says(r.step(wire.Recover{Resume: true, Lanes: fencedLanes[:1]}).Refused, "unwatched")
		r.says(r.step(wire.Recover{Resume: true, Lanes: fencedLanes[:1], AcceptUnwatched: true}).Refused, "")
		r.step(wire.Recover{Release: new("")})
		if r.Order(stop.Key).Hold == 0 || r.lane(laneB).Halt == "" {
			r.Fatalf("its hold is %v, and the lane's halt %q", r.Order(stop.Key).Hold, r.lane(laneB).Halt)
		}
	})
}

func TestARemovedKeysTransactionFromBeforeTheRecoveryMustStillBeResolved(t *testing.T) {
	run(t, func(r *rig) {
		r.restore()
		r.fence()
		r.mineOutsideAt(r.now.Add(-time.Second), spec("lost"))
		r.says(r.step(wire.Recover{Resume: true, Lanes: fencedLanes[:1], AcceptUnwatched: true}).Refused, "neither adopted nor dismissed")
	})
}

// Bug 493.
func TestADoubtFromBeforeAKeysRetirementEndsWithItsOwnersNonce(t *testing.T) {
	r := newRig(t, ledger.Format, false)
	read := func(nonce order.Nonce) {
		r.do(ledger.Op{Observation: &wire.Observation{
			ChainID: 1, Epoch: r.Chain(1).Epoch, At: r.Chain(1).Cursor, Nonces: &wire.Nonces{At: r.Chain(1).Cursor, Slots: []order.Slot{{Lane: laneA, Nonce: nonce}}},
		}})
	}
	used := r.AccountedNonce(laneA) + 1
	if read(used); r.Wanted(1).Certain {
		t.Fatal("the nonce raised no doubt")
	}
	r.retire(laneA)
	if !r.LeftToOwner(laneA) {
		t.Error("its nonce is never read again")
	}
	if read(used); r.AccountedNonce(laneA) != used || !r.Wanted(1).Certain {
		t.Errorf("nonce %d of %d is accounted for, and the follower is told %+v", r.AccountedNonce(laneA), used, r.Wanted(1))
	}
}
