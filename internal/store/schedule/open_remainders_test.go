package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Blocks take nothing at first, and endpoints suggest whatever Kestrel last offered.
func TestOpenBug35ANewLeaderTakesNoEchoForTheSuggestion(t *testing.T) {
	knownbug.Expect(t, 35)
	const usual = 20_000_000
	r, offer := newRig(1), uint64(usual)
	for block := range 100 {
		if block == 10 {
			r.elect()
		}
		r.queue.Suggest(offer)
		id := r.submit(order.Spec{Key: "brief", ExpiresAt: r.clock.Wall.Add(4 * r.profile.BlockTime)})
		r.sign()
		if offer = r.queue.Prices().Suggested; block >= 10 {
			r.change(id, func(o *order.Order) {
				o.State, o.Inclusion = order.Included, &order.Inclusion{Outcome: order.CallSucceeded}
			})
		}
		r.block(wire.Load{BaseFee: baseFee / 10})
	}
	if offer != usual {
		t.Errorf("90 blocks after miners went back to %d, the offer is %d", usual, offer)
	}
}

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
