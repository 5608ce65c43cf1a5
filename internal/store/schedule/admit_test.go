package schedule

import (
	"fmt"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 517.
func TestSmallTagsHaveAsMuchRoomAgain(t *testing.T) {
	r := newRig(1)
	r.tuning.MaxQueued = 500
	accepted := 0
	for ; accepted < 2000 && r.HasRoom(&order.Spec{ChainID: 1, Key: "{new}"}); accepted++ {
		r.submit(order.Spec{Key: fmt.Sprintf("{%d}", accepted)})
	}
	if accepted != 1000 {
		t.Errorf("%d orders of small tags were accepted", accepted)
	}
}

// Bug 512.
func TestFiredStopsTakeNoRoomInTheQueue(t *testing.T) {
	r := newRig(1)
	r.tuning.MaxQueued = 500
	for tag := range 2000 {
		r.submit(order.Spec{Key: fmt.Sprintf("{%d}", tag), Trigger: &order.Condition{Op: order.Eq}})
	}
	if !r.HasRoom(&order.Spec{ChainID: 1, Key: "{new}", Priority: order.Low}) || r.AsWaiting() != 2000 {
		t.Errorf("a low order is refused, or %d of the stops count as waiting", r.AsWaiting())
	}
}
