package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug897NoNormalOrderPassesAnUrgentOneWhoseCheckIsSlow(t *testing.T) {
	knownbug.Expect(t, 897, "normal orders were signed first")
	r := newRig(3)
	r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	r.pass(r.limits.BatchInterval)
	r.HandOut(r.queue, r.clock)
	if len(r.handed) != 1 {
		t.Fatalf("%d batches are out", len(r.handed))
	}
	r.handed = nil // Its lane has yet to answer.
	r.flood("flood", 100, order.Spec{})
	if signed := r.sign(); len(signed) > 0 && signed[0].Spec.Priority != order.Urgent {
		t.Errorf("%d normal orders were signed first", len(signed))
	}
}
