package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// urgentIsOut has a lane take an urgent order that it does not answer for, and then queues 100 normal ones.
func (r *rig) urgentIsOut(t *testing.T) {
	r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	r.pass(r.limits.BatchInterval)
	r.HandOut(r.queue, r.clock)
	if len(r.handed) != 1 {
		t.Fatalf("%d batches are out", len(r.handed))
	}
	r.handed = nil
	r.flood("flood", 100, order.Spec{})
}

// Bug 897.
func TestNoNormalOrderPassesAnUrgentOneWhoseCheckIsSlow(t *testing.T) {
	r := newRig(3)
	r.urgentIsOut(t)
	if signed := r.sign(); len(signed) > 0 {
		t.Errorf("%d normal orders were signed first", len(signed))
	}
	r.pass(r.limits.MaxCheckAge)
	if signed := r.sign(); len(signed) != 101 || signed[0].Spec.Priority != order.Urgent {
		t.Errorf("after its batch has run out of time, these are signed: %v", keysOf(signed))
	}
}

func TestAnUrgentOrderThatIsNeverAnsweredHoldsAQueueOnlyBriefly(t *testing.T) {
	r := newRig(3)
	r.urgentIsOut(t)
	signed := 0
	for end := r.clock.Monotonic + longestHeadStart; r.clock.Monotonic < end; {
		r.Tick(r.queue, r.clock)
		for _, work := range r.round() {
			if work.Items[0].Spec.Priority != order.Urgent {
				signed += len(r.play(work))
			}
		}
	}
	if signed == 0 {
		t.Error("the queue still waits")
	}
}
