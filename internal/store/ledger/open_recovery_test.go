package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// To the ledger, this is the same as a no-op that the lost history signed.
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

func TestOpenBug92AStopThatEndedBeforeTheRollbackWasNoticedComesBack(t *testing.T) {
	knownbug.Expect(t, 92)
	r := newRig(t, ledger.Format, false)
	stop, servedSince := spec("stop", rearms(1)), r.now
	r.submit(stop, wire.Saved)
	r.sign(laneB, stop.Key, order.Original)
	r.mine(outsideTx(laneB, 0, order.Call{To: laneB.Signer}))
	r.finalize()
	r.do(ledger.BeginRecovery("noticed", r.now, servedSince))
	r.submit(stop, wire.AlreadySaved)
	r.fence()
	r.endRecovery("")
	if o := r.Order(stop.Key); o.Successor == "" {
		t.Errorf("it is %s as %s, with no successor", o.State, o.Failure.Reason)
	}
}
