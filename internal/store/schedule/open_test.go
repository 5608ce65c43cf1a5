package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A price that is newer than the head looks the same: each fetch gives other bytes, and the call reverts with all of them.
func TestOpenBug38EverNewBadBytesFailNoOrder(t *testing.T) {
	knownbug.Expect(t, 38)
	r, fetched := newRig(4), uint64(0)
	r.verdict = func(*order.Spec) *wire.Verdict {
		fetched++
		return failure(order.SimulationReverted, "bad signature", fetched)
	}
	r.submit(pulled)
	if r.signFor(10); r.ended() {
		t.Fatal("it has failed for its source's fault")
	}
}

func TestOpenBug56AFloodLeavesRoomUnderTheCeiling(t *testing.T) {
	knownbug.Expect(t, 56)
	r := newRig(16)
	r.queue.Ceiling = 4 * baseFee
	r.flood("flood", 10_000, order.Spec{})
	// Others use the whole target, whatever the price.
	for fee := uint64(baseFee); r.queue.Queued() > 0 && r.state.Cursor.Number < 100; fee = r.queue.market.BaseFee {
		ours := min(uint64(len(r.sign()))*orderGas, blockGas/2)
		r.block(wire.Load{BaseFee: fee, GasUsed: blockGas/2 + ours, OurGas: ours})
		if r.queue.market.BaseFee > r.queue.Ceiling {
			t.Fatalf("our own gas has lifted the base fee past the ceiling by block %d, so no urgent order can be sent", r.state.Cursor.Number)
		}
	}
}
