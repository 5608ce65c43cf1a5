package ledger_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug105AnOlderCallOfARecoveringShardHoldsItsOrder(t *testing.T) {
	knownbug.Expect(t, 105)
	runBeside(t, func(r, other *rig, tag string) {
		stop := spec(tag + "stop")
		r.submit(stop, wire.Saved)
		other.restore()
		other.ranOutside(stop)
		var later []wire.Receipt
		for i := range order.Nonce(128) {
			later = append(later, outsideTx(laneA, 1+i, spec("a lost order").Call))
		}
		other.mine(later...)
		r.hear(other.news())
		r.journal(r.write(laneB, stop.Key, order.Original), ledger.ErrOrder)
	})
}

func TestOpenBug105ARestoreLosesNoneOfManyAdoptionsFromAnotherShard(t *testing.T) {
	knownbug.Expect(t, 105)
	runBeside(t, func(r, other *rig, tag string) {
		oldest := spec(tag + "oldest")
		r.submit(oldest, wire.Saved)
		given := []wire.Adopt{{Key: oldest.Key, Hash: other.ranOutside(oldest)}}
		var later []wire.Receipt
		for i := range order.Nonce(1024) {
			receipt := outsideTx(laneA, 1+i, spec("later").Call)
			receipt.Hash = common.Hash{0xad, byte(i), byte(i >> 8)}
			later, given = append(later, receipt), append(given, wire.Adopt{Key: tag + receipt.Hash.Hex(), Hash: receipt.Hash})
		}
		other.mine(later...)
		other.finalize()
		other.step(wire.Recover{AdoptedElsewhere: given})
		r.restore()
		r.hear(other.news())
		r.submit(oldest, wire.AlreadySaved)
		r.fence()
		r.endRecovery("")
		r.expect(oldest.Key, order.Confirmed, "")
	})
}

func TestOpenBug80AnAdoptedOrderWhoseFinalBlockWasUndoneIsNotConfirmed(t *testing.T) {
	knownbug.Expect(t, 80)
	r, stop := newRig(t, ledger.Format, false), spec("stop")
	r.submit(stop, wire.Saved)
	hash := r.ranOutside(stop)
	r.finalize()
	r.adopt(stop.Key, hash, "")
	r.resume(order.LaneID{ChainID: 1})
	r.forkFinal(r.block(firstBlock + 1))
	r.mine(outsideTx(laneA, 0, order.Call{To: laneA.Signer}))
	r.finalize()
	if o := r.Order(stop.Key); o.State == order.Confirmed && (o.Amends == nil || !o.Amends.Undone) {
		t.Error("it is still confirmed, and another transaction is final at its nonce")
	}
}
