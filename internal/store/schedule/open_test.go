package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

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
