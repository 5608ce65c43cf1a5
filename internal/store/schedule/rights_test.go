package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 271.
func TestAnAddressIsNamedOnlyOnceTwoEndpointsShowThatItLacksRights(t *testing.T) {
	r := newRig(2)
	var first *order.Lane
	r.verdict = func(*order.Spec) *wire.Verdict {
		if first != nil {
			return nil
		}
		first = r.playing
		return &wire.Verdict{Failure: order.Failure{Reason: order.SimulationReverted}, Block: r.state.Cursor.Number, BlockTime: time.Second}
	}
	id := r.submit(order.Spec{Key: "a"})
	var crossChecks []*wire.Work
	for range 3 {
		for r.HandOut(r.queue, r.clock); len(r.handed) > 0; r.handed = r.handed[1:] {
			if work := r.handed[0]; work.CrossCheck {
				crossChecks = append(crossChecks, work)
			} else {
				r.play(work)
			}
		}
	}
	if named := r.queue.LackingRights(r.clock.Monotonic); named != nil {
		t.Fatalf("on one endpoint's word, the warnings are %v", named)
	}
	if len(crossChecks) != 1 || crossChecks[0].Lane != first.ID || crossChecks[0].Items[0].OtherSender == first.ID.Signer {
		t.Fatalf("the cross-checks are %+v", crossChecks)
	}
	for _, support := range []wire.Support{wire.Confirmed, wire.Refuted} {
		r.heard(r.queue.lanes[first.ID.Signer[0]], []wire.Verdict{{Order: id, Failure: order.Failure{Reason: order.SimulationReverted}, Support: support}})
		if named := r.queue.LackingRights(r.clock.Monotonic); (named != nil) != (support == wire.Refuted) {
			t.Errorf("after a finding with support %d, the warnings are %v", support, named)
		}
	}
}
