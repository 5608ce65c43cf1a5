package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestUrgentBatchesAreSpacedOnlyWhereAllLanesSpendOneCredit(t *testing.T) {
	for _, oneCredit := range []bool{false, true} {
		r := newRig(16)
		for _, ln := range r.queue.lanes {
			r.tell(ln, wire.Ready{OrderTime: time.Second})
		}
		r.queue.OneCredit = oneCredit
		r.flood("flood", 1000, order.Spec{Priority: order.Urgent})
		r.HandOut(r.queue, r.clock)
		first := len(r.handed)
		r.pass(quotaAhead)
		if r.HandOut(r.queue, r.clock); oneCredit != (first == 1) || oneCredit && len(r.handed) != 2 {
			t.Errorf("with one credit: %t. %d batches went at once, and %d in all", oneCredit, first, len(r.handed))
		}
	}
}

func TestALaneThatHasHadNoBatchDoesNotSlowThePace(t *testing.T) {
	r := newRig(2)
	r.tell(r.queue.lanes[0], wire.Ready{OrderTime: 10 * time.Millisecond})
	if r.tell(r.queue.lanes[1], wire.Ready{OrderTime: 25 * time.Millisecond}); r.queue.OrderTime() != 10*time.Millisecond {
		t.Errorf("an order is taken to need %s", r.queue.OrderTime())
	}
}
