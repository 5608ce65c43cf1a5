package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (r *rig) retire(id order.LaneID) {
	r.do(ledger.Op{KeyMove: &ledger.KeyMove{Lane: id, To: order.Retired}})
}

func TestAKeyThatWasRetiredBeforeTheKeptStateNeedsNoFlag(t *testing.T) {
	onlyA := []order.Slot{{Lane: laneA}}
	for name, c := range map[string]struct {
		lost    wire.Commit
		refusal string
	}{
		"it stayed retired":      {lost: wire.Commit{Index: 900, Starts: onlyA}},
		"it was put back":        {wire.Commit{Index: 900, Starts: []order.Slot{{Lane: laneA}, {Lane: laneB}}}, "unwatched"},
		"used and retired again": {wire.Commit{Index: 900, Starts: onlyA, Reached: []order.Slot{{Lane: laneB, Nonce: 1000}}}, "unwatched"},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				r.retire(laneB)
				r.restore()
				r.step(wire.Recover{Lost: &c.lost})
				r.fence()
				r.says(r.step(wire.Recover{Resume: true, Lanes: fencedLanes[:1]}).Refused, c.refusal)
			})
		})
	}
}

func TestNoTombstoneIsLaidOnAnOpenSlotOrInARecovery(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("a"), wire.Saved)
		r.sign(laneA, "a", order.Original)
		r.retire(laneA)
		r.restore()
		r.retire(laneB)
		for _, ln := range r.Lanes() {
			if ln.Key == order.Retired {
				r.Errorf("%s has one", ln.ID)
			}
		}
	})
}
