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

// The order reverts from one address, which then gets its right back. The other lane has no room.
func TestOpenBug56AnUrgentOrderIsNotPassedInALaneWhoseRightHasReturned(t *testing.T) {
	knownbug.Expect(t, 56)
	r := newRig(2)
	denied, busy := r.queue.lanes[0], r.queue.lanes[1]
	r.Ready(busy, &wire.Ready{Health: wire.Healthy}, r.clock)
	r.verdict = func(*order.Spec) *wire.Verdict {
		return &wire.Verdict{Failure: order.Failure{Reason: order.SimulationReverted}, Block: 1, BlockTime: r.profile.BlockTime}
	}
	urgent := r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	r.sign()
	r.verdict = nil
	r.pass(r.profile.BlockTime)
	r.tell(denied, wire.Ready{})
	r.submit(order.Spec{Key: "normal"})
	if signed := keysOf(r.sign()); len(signed) > 0 && r.orders[urgent].State != order.Sent {
		t.Errorf("the lane has signed %q, and the urgent order waits", signed)
	}
}
