package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAFloodLeavesRoomUnderTheCeiling(t *testing.T) {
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

func TestNearTheCeilingOrdersStillGetWhatOthersLeaveOfTheTarget(t *testing.T) {
	r := newRig(16)
	r.queue.Ceiling = baseFee + baseFee/50
	r.flood("flood", 1000, order.Spec{})
	r.sign()
	r.block(wire.Load{BaseFee: baseFee, GasUsed: blockGas / 2})
	r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	if signed := r.sign(); len(signed) != 1 {
		t.Fatalf("%d are signed while others use the whole target", len(signed))
	}
	if r.block(wire.Load{BaseFee: baseFee, GasUsed: blockGas / 4}); len(r.sign()) < 25 {
		t.Fatal("they still wait once others use half")
	}
}

// Several quick blocks' worth is signed ahead, and each block takes all of that for which it has room.
func TestAFloodLeavesRoomUnderTheCeilingWithQuickBlocks(t *testing.T) {
	for _, others := range []uint64{0, blockGas / 4, blockGas / 2} {
		r, mined := newRig(16), uint64(0)
		r.profile.BlockTime, r.queue.Ceiling = 250*time.Millisecond, 2*baseFee
		r.flood("flood", 10_000, order.Spec{})
		for range 60 {
			r.sign()
			taken := min(uint64(r.queue.survey().orders), (blockGas-others)/orderGas)
			r.mines, mined = new(taken), mined+taken
			r.block(wire.Load{BaseFee: r.queue.market.BaseFee, GasUsed: others + taken*orderGas, OurGas: taken * orderGas})
			if r.queue.market.BaseFee > r.queue.Ceiling {
				t.Fatalf("beside %d gas of others, the base fee has passed the ceiling by block %d", others, r.state.Cursor.Number)
			}
		}
		if left := 60 * (blockGas/2 - others) / orderGas; mined < left {
			t.Errorf("others have left room for %d orders, and %d are mined", left, mined)
		}
	}
}

// Three shards that have yet to see each other's transactions sign at once.
func TestShardsShareTheRoomUnderTheCeiling(t *testing.T) {
	const shards = 3
	r := newRig(16)
	r.Scheduler = New(r.limits, shards, r, r, r.clock)
	r.profile.BlockTime, r.profile.MaxInFlight = 250*time.Millisecond, 100_000
	r.queue = r.Track(&r.state, &r.profile)
	for _, state := range r.lanes {
		r.queue.AddLane(state, nil, func() bool { return true })
	}
	r.queue.Ceiling = baseFee * 3 / 2
	r.block(wire.Load{BaseFee: baseFee, GasUsed: blockGas / 2})
	r.flood("flood", 2000, order.Spec{})
	if gas, room := float64(shards*len(r.sign())*orderGas), r.queue.market.gasUntil(float64(r.queue.Ceiling)); gas > room || gas < room/2 {
		t.Errorf("together they sign %.0f gas, and %.0f lifts the fee to the ceiling", gas, room)
	}
}

func TestJustUnderTheCeilingOrdersGetWhatOthersLeaveOfTheTarget(t *testing.T) {
	profile, ceilings, _ := chain.DefaultProfile(8453)
	m := newMarket(&profile, order.Debt{})
	m.ceiling = ceilings.Call
	m.see(&wire.Load{Block: 1, GasLimit: 120_000_000, BaseFee: ceilings.Call / 100 * 99})
	if got := m.budget(order.Normal); got < ownShare*m.Target {
		t.Errorf("after an empty block they get %.0f gas, of a target of %.0f", got, m.Target)
	}
}
