package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// replay applies an observation as an entry of format 2.
func (r *rig) replay(seen wire.Observation) {
	seen.ChainID, seen.Epoch = 1, r.Chain(1).Epoch
	entry := ledger.Encode(&ledger.Command{Time: r.now, Ops: []ledger.Op{{Observation: &seen}}})
	entry[0] = 2
	r.Apply(r.Applied()+1, must.Get(ledger.Decode(entry)))
}

func TestAnObservationOfFormat2KeepsItsEffect(t *testing.T) {
	runAt(t, 3, func(r *rig) {
		r.sent(laneA, "a")
		receipt := outsideTx(laneA, 0, spec("a").Call)
		receipt.Tx = nil
		b := r.block(firstBlock+1, receipt)
		r.replay(wire.Observation{
			Blocks: []wire.Block{b}, OutsideTxs: []wire.OutsideTx{{Hash: receipt.Hash, Call: spec("a").Call}},
			At: b.Ref, Accounts: []wire.Account{{Signer: laneB.Signer, Nonce: 1}}, Final: &b.Ref,
		})
		r.expect("a", order.Failed, order.NonceTaken)
		r.expectHalt(r.lane(laneB).Halt, true)
		fork := r.block(firstBlock + 1)
		if r.replay(wire.Observation{Blocks: []wire.Block{fork}}); r.Chain(1).Cursor != fork.Ref || r.lane(laneA).Mined != 0 {
			r.Fatalf("%+v %+v", r.Chain(1), r.lane(laneA))
		}
	})
}
