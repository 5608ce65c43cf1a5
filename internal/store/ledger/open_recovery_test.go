package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug258ARecoveryEndsWhileARetiredKeyIsUsedElsewhere(t *testing.T) {
	knownbug.Expect(t, 258, `outside transactions are neither adopted nor dismissed`)
	run(t, func(r *rig) {
		r.retire(laneB)
		r.restore()
		r.step(wire.Recover{Lost: &wire.Commit{Index: 900, Starts: []order.Slot{{Lane: laneA}}}})
		r.fence()
		r.mine(outsideTx(laneB, r.lane(laneB).Mined, spec("its owner's").Call))
		r.says(r.step(wire.Recover{Resume: true, Lanes: fencedLanes[:1]}).Refused, "")
	})
}

func TestOpenBug267ARollbackGivesATimeToReplayFrom(t *testing.T) {
	knownbug.Expect(t, 267, `it gives no time`)
	run(t, func(r *rig) {
		r.submit(spec("kept"), wire.Saved)
		r.pass(time.Minute)
		r.do(ledger.BeginRecovery("rolled back", r.now, r.now))
		if r.Recovery(fencedLanes).KnownUntil == 0 {
			r.Error("it gives no time")
		}
	})
}
