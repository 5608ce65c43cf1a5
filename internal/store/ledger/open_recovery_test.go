package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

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
