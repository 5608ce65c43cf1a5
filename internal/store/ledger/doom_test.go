package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestADoomWaitsForAnUndoneOrderToBeFinalAgain(t *testing.T) {
	for _, reorg := range []bool{false, true} {
		run(t, func(r *rig) {
			call := r.sent(laneA, "k")
			r.undo(call)
			r.mine(call)
			doom := &order.Doom{After: r.Predecessors([]order.Slot{r.Order("k").Slot()})}
			if awaited, lifted := r.Fate(doom); len(awaited) != 1 || lifted {
				r.Errorf("it awaits %v, and lifted is %v", awaited, lifted)
			}
			if reorg {
				r.mineAt(firstBlock + 2)
			}
			r.finalize()
			if awaited, lifted := r.Fate(doom); len(awaited) != 0 || lifted != reorg {
				r.Errorf("with reorg %v it awaits %v, and lifted is %v", reorg, awaited, lifted)
			}
		})
	}
}
