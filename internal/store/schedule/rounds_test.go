package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 852. The endpoints are so distant that a round of the addresses takes some seconds.
func TestStopsThatRevertDoNotHoldEachOtherUpInTheirRounds(t *testing.T) {
	const lanes, stops, checkTime = 16, 100, 200 * time.Millisecond
	r, block := newRig(lanes), uint64(0)
	r.verdict = func(*order.Spec) *wire.Verdict {
		return &wire.Verdict{Failure: order.Failure{Reason: order.SimulationReverted}, Block: block, BlockTime: checkTime}
	}
	for i := range stops {
		r.submit(order.Spec{Key: fmt.Sprint(i), Trigger: &order.Condition{}})
	}
	for range 4 * lanes {
		block++
		r.pass(checkTime)
		r.Wake(r.clock)
		r.HandOut(r.queue, r.clock)
		handed := r.handed
		r.handed = nil
		for _, work := range handed {
			r.play(work)
		}
	}
	if len(r.ruled) != stops {
		t.Errorf("only %d of %d stops are blocked", len(r.ruled), stops)
	}
}
