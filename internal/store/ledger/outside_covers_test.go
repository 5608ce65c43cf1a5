package ledger_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var theirLane = order.LaneID{ChainID: 1, Signer: common.Address{0xa, 1}}

// runCovered is runBeside, where the other shard has an address.
func runCovered(t *testing.T, test func(r, other *rig, tag string)) {
	runBeside(t, func(r, other *rig, tag string) {
		r.do(ledger.Op{Cede: []wire.KeyPlace{{Address: theirLane.Signer, Shard: 1}}})
		r.observe(wire.Observation{})
		test(r, other, tag)
	})
}

// readOther follows a block in which the other shard's address makes a spec's call, and reads that.
func (r *rig) readOther(s *order.Spec) common.Hash {
	r.mine()
	at, from := r.Chain(1).Cursor, r.Coverages(1)[0].Seen+1
	tx := wire.SharedTx{Slot: order.Slot{Lane: theirLane}, Inclusion: order.Inclusion{Block: at, Hash: s.Call.Digest(), Outcome: order.CallSucceeded}, Call: s.Call.Digest()}
	r.do(ledger.Op{Cover: &wire.Cover{ChainID: 1, Shard: 1, From: from, Through: at, Txs: []wire.SharedTx{tx}}})
	return tx.Inclusion.Hash
}

func (r *rig) vouchFor(through order.BlockRef) {
	r.do(ledger.Op{Cover: &wire.Cover{ChainID: 1, Shard: 1, Through: through}})
}

func TestACallThatIsSightedHoldsItsOrdersUntilItsShardVouches(t *testing.T) {
	runCovered(t, func(r, _ *rig, tag string) {
		stop, before := spec(tag+"stop"), r.Chain(1).Cursor
		r.submit(stop, wire.Saved)
		r.readOther(stop)
		r.submit(spec(tag+"late", calling(stop)), wire.Saved)
		r.vouchFor(before)
		r.vouchFor(order.BlockRef{Number: r.Chain(1).Cursor.Number, Hash: common.Hash{0xff}}) // That is of another fork.
		for _, key := range []string{stop.Key, tag + "late"} {
			r.journal(r.write(laneB, key, order.Original), ledger.ErrOrder)
		}
		r.vouchFor(r.Chain(1).Cursor) // It was one of that shard's own orders.
		r.sign(laneB, stop.Key, order.Original)
	})
}

func TestACallOfARecoveringShardHoldsItsOrderAndIsAdopted(t *testing.T) {
	runCovered(t, func(r, other *rig, tag string) {
		stop := spec(tag + "stop")
		r.submit(stop, wire.Saved)
		other.restore()
		other.ranOutside(stop)
		if other.Vouch(1) != nil {
			r.Fatal("a recovering shard vouches")
		}
		hash := r.readOther(stop)
		r.hear(other.news())
		r.journal(r.write(laneB, stop.Key, order.Original), ledger.ErrOrder)
		r.adopt(stop.Key, hash, "not final")
		r.finalize()
		r.adopt(stop.Key, hash, "")
		r.expect(stop.Key, order.Confirmed, "")
		r.adoptAs(wire.Adopt{Key: tag + "twin", Hash: hash, OtherCall: true}, "unknown")
	})
}

func TestAReorgUncoversBlocksAndEndsNoHold(t *testing.T) {
	runCovered(t, func(r, _ *rig, tag string) {
		stop := spec(tag + "stop")
		r.submit(stop, wire.Saved)
		r.readOther(stop)
		r.mine()
		late := &wire.Cover{ChainID: 1, Shard: 1, From: firstBlock + 2, Through: r.Chain(1).Cursor}
		r.mineAt(firstBlock + 1)
		r.mine()
		if r.do(ledger.Op{Cover: late}); r.Coverages(1)[0].Seen != firstBlock {
			r.Errorf("got %+v", r.Coverages(1))
		}
		r.expect(stop.Key, order.Waiting, "")
	})
}
