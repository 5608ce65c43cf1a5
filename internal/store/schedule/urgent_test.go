package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A pool that keeps fewer of a sender's transactions than the window has three lanes of four look stuck for a block.
func TestAFloodLeavesUrgentOrdersALaneWhileAShortPoolHoldsTheOthers(t *testing.T) {
	r := newRig(4)
	r.flood("flood", 1000, order.Spec{})
	r.sign()
	stall := func() {
		for _, ln := range r.queue.lanes[:3] {
			r.Ready(ln, &wire.Ready{Health: wire.Stuck}, r.clock)
		}
	}
	stall()
	r.sign()
	r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	if signed := r.sign(); len(signed) != 1 || signed[0].Nonce != 0 {
		t.Errorf("the flood has %d nonces of the last lane", r.lanes[3].Next)
	}
	for r.mines = new(uint64); r.state.Cursor.Number <= 1+r.profile.InclusionBlocks+falterBlocks; {
		r.block(wire.Load{BaseFee: baseFee})
	}
	if stall(); len(r.sign()) == 0 {
		t.Error("the flood still waits for lanes that do not move")
	}
}

func TestAnUrgentOrderAvoidsALaneThatABlockHasLeftOut(t *testing.T) {
	for _, priority := range []order.Priority{order.Urgent, order.Normal} {
		r := newRig(3)
		r.submit(order.Spec{Key: "shunned", Priority: priority})
		r.shunned = r.sign()[0].Signer
		r.block(wire.Load{BaseFee: baseFee})
		for range 6 {
			r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
			if signed := r.sign(); len(signed) != 1 || signed[0].Signer == r.shunned {
				t.Fatalf("behind a %s order: %d were signed, or in its lane", priority, len(signed))
			}
		}
	}
}

// A pool may keep only 16 of a sender's transactions, and nothing has shown that yet.
func TestABurstThatFitsInABlockLeavesUrgentOrdersAShortLane(t *testing.T) {
	r := newRig(4)
	r.flood("burst", 120, order.Spec{})
	r.sign()
	r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	if signed := r.sign(); signed[0].Nonce >= 16 {
		t.Errorf("it has %d ahead of it", signed[0].Nonce)
	}
}
