package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A pool that keeps fewer of a sender's transactions than the window has three lanes of four look stuck for a block.
func TestOpenBug56AFloodLeavesUrgentOrdersALaneWhileAShortPoolHoldsTheOthers(t *testing.T) {
	knownbug.Expect(t, 56)
	r := newRig(4)
	r.flood("flood", 1000, order.Spec{})
	r.sign()
	for _, ln := range r.queue.lanes[:3] {
		r.Ready(ln, &wire.Ready{Health: wire.Stuck}, r.clock)
	}
	r.sign()
	r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	if signed := r.sign(); len(signed) != 1 || signed[0].Nonce != 0 {
		t.Errorf("the flood has %d nonces of the last lane", r.lanes[3].Next)
	}
}
