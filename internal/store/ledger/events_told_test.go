package ledger_test

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 407. Reorgs of final blocks turn a failure into a fill, back, and into a fill again.
func TestEachEndOfAnOrderIsCountedByItself(t *testing.T) {
	for endedAt, want := range map[uint8][]uint16{7: {0, 2, 2, 3}, 8: {1, 1, 2, 2}} {
		runAt(t, endedAt, func(r *rig) {
			r.submit(spec("k", once), wire.Saved)
			call, noop := r.giveUp("k", order.FeeLimit)
			cursor := r.undo(noop) - 1
			r.raiseTo(8)
			r.undo(call)
			r.undo(noop)
			r.mine(call)
			r.finalize()
			var told []uint16
			for _, event := range r.eventsAfter(cursor) {
				told = append(told, event.Told)
			}
			if !slices.Equal(told, want) {
				r.Errorf("if it first ends at version %d, its events count %v", endedAt, told)
			}
		})
	}
}

func TestAnEventSaysThatItCameInARecovery(t *testing.T) {
	runMarked(t, func(r *rig) {
		r.restore()
		r.submit(spec("k"), wire.Recovering)
		during := r.eventsAfter(r.LastEvent() - 1)[0]
		r.fenceAndResume()
		if after := r.eventsAfter(r.LastEvent() - 1)[0]; !during.InRecovery || after.InRecovery || after.State != order.Queued {
			r.Errorf("its events are %+v and %+v", during, after)
		}
	})
}
