package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The manifest names the revision to come, and the signature is for the one that Prove sees.
func TestACarriersProofDoesNotOutliveARevision(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"))
		m, specs := r.manifest(laneA, guardA, "a")
		m.Members[0].Revision = 1
		tx := wire.Unsigned{Kind: order.Original, Fees: order.Fees{Gas: 1000, Cap: 1}, Manifest: m}
		write := &wire.Journal{Lane: laneA, Epoch: r.lane(laneA).Epoch, Checked: r.Chain(1).Cursor, Txs: []wire.Signed{{Tx: tx}}}
		r.withMark(write, order.CarrierName, must.Get(m.Call(specs, r.MarkSecret(), order.Slot{Lane: laneA})))
		command := &ledger.Command{Time: r.now, Ops: []ledger.Op{{Journal: write}}}
		r.Prove(command)()
		revised := spec("a", calling(spec("c")))
		revised.Revision = 1
		r.accept(revised)
		outcomes, _ := r.Apply(r.Applied()+1, command)
		r.refuses(outcomes[0].Refusal, ledger.ErrCall)
	})
}
