package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 105.
func TestASilentShardsOwnOrderHoldsNoneButACopyOfItsMarkDoes(t *testing.T) {
	runCovered(t, func(r, _ *rig, tag string) {
		r.do(ledger.Op{Raise: ledger.Format, MarkSecret: &order.MarkSecret{1}})
		stop := spec(tag + "stop")
		r.submit(stop, wire.Saved)
		mark := r.MarkSecret().Seal(r.MarkSecret().Name(spec("theirs")), order.Slot{Lane: theirLane}, stop.Call.Digest())
		for nonce, wantHeld := range []bool{false, true} {
			r.mine()
			at := r.Chain(1).Cursor
			tx := wire.SharedTx{Slot: order.Slot{Lane: theirLane, Nonce: order.Nonce(nonce)}, Call: stop.Call.Digest(), Mark: &mark}
			tx.Inclusion = order.Inclusion{Block: at, Hash: at.Hash, Outcome: order.CallSucceeded}
			r.do(ledger.Op{Cover: r.WithoutOrders(wire.Cover{ChainID: 1, Shard: 1, From: r.Coverages(1)[0].Seen + 1, Through: at, Txs: []wire.SharedTx{tx}})})
			if held := r.Order(stop.Key).Hold != 0; held != wantHeld {
				r.Fatalf("after nonce %d, held is %t", nonce, held)
			}
		}
	})
}
