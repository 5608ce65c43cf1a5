package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// No witness says how far the lost journal went. To the ledger, this is the same as a no-op that the lost history signed.
func TestOpenBug14AStrangersSelfSendInTheLostHistoryKeepsItsLaneHalted(t *testing.T) {
	knownbug.Expect(t, 14)
	r := newRig(t, ledger.Format, false)
	r.restore()
	r.mine(outsideTx(laneA, 0, order.Call{To: laneA.Signer}))
	r.says(r.lane(laneA).Halt, "journal does not hold")
	r.fence()
	if r.step(wire.Recover{Resume: true}); !r.Recovering() && r.lane(laneA).Halt == "" {
		t.Error("the lane is resumed, and nobody was asked about the transaction")
	}
}

func TestOpenBug130AKeyThatWasRetiredBeforeTheKeptStateNeedsNoFlag(t *testing.T) {
	knownbug.Expect(t, 130)
	run(t, func(r *rig) {
		r.do(ledger.Op{Configure: &wire.Configure{Lane: laneB, Mode: order.Draining}})
		r.restore()
		idle := []order.Slot{{Lane: laneA}, {Lane: laneB}}
		r.step(wire.Recover{Lost: &wire.Commit{Index: 900, Starts: idle, Reached: idle, Restraints: []wire.Restraint{{Lane: laneB, Mode: order.Draining}}}})
		r.fence()
		r.says(r.step(wire.Recover{Resume: true, Lanes: fencedLanes[:1]}).Refused, "")
	})
}
