package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOneSmallBatchThatIsLateShrinksNoOtherAndTwoDo(t *testing.T) {
	const lanes, limit = 16, 500 * time.Millisecond
	p := pacing{window: firstWindow}
	finish := func(size int, took time.Duration) {
		p.out += size
		p.finished(&batch{items: make([]wire.Item, size)}, lanes, took, limit)
	}
	if finish(3, limit); p.window != firstWindow {
		t.Errorf("after one the window is %d", p.window)
	}
	if finish(3, limit); p.room(lanes) != minBatch {
		t.Errorf("after two a batch may have %d", p.room(lanes))
	}
	for range 3 * lanes {
		finish(p.room(lanes), limit/2) // That is the round trips to distant endpoints and a KMS.
	}
	if p.room(lanes) < roomyBatch {
		t.Errorf("three rounds later it may have %d", p.room(lanes))
	}
}

func TestBatchesAreSpacedByTheQuotasButUrgentOrdersAreNot(t *testing.T) {
	r := newRig(16)
	for _, ln := range r.queue.lanes {
		r.tell(ln, wire.Ready{OrderTime: 10 * time.Millisecond})
	}
	handedAfter := func(d time.Duration) int {
		r.pass(d)
		r.Wake(r.clock)
		r.HandOut(r.queue, r.clock)
		return len(r.handed)
	}
	r.flood("flood", 1000, order.Spec{})
	if first, later := handedAfter(0), handedAfter(100*time.Millisecond); first != 1 || later != 1 || handedAfter(100*time.Millisecond) != 2 {
		t.Fatalf("%d batches went at once, %d within 100 ms and %d within 200", first, later, len(r.handed))
	}
	r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	if handedAfter(0) != 3 {
		t.Errorf("with an urgent order, %d have gone", len(r.handed))
	}
}

// Bug 770. An executor's lanes all offer its credit, and only the first to get a batch has it.
func TestABatchThatComesBackUncheckedIsNotChargedToTheQuotas(t *testing.T) {
	r := newRig(16)
	for _, ln := range r.queue.lanes {
		r.tell(ln, wire.Ready{OrderTime: 10 * time.Millisecond})
	}
	r.flood("flood", 1000, order.Spec{})
	r.HandOut(r.queue, r.clock)
	first := len(r.handed)
	for _, work := range r.handed {
		r.Ready(r.queue.lane(work.Lane.Signer), &wire.Ready{Batch: work.Batch, Health: wire.Healthy, OrderTime: 10 * time.Millisecond}, r.clock)
	}
	if r.HandOut(r.queue, r.clock); first == 0 || len(r.handed) != 2*first {
		t.Errorf("%d batches came back, and %d went in their place", first, len(r.handed)-first)
	}
}
