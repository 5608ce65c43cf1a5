package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestTheViewHasTheNewestBlocksBaseFee(t *testing.T) {
	r := newRig(1)
	if r.block(wire.Load{BaseFee: baseFee}); r.queue.View().BaseFee != baseFee {
		t.Errorf("got %+v", r.queue.View())
	}
}

func TestAQueueThatNoLaneServesHasNoTimeToDrain(t *testing.T) {
	r := newRig(1)
	r.tell(r.queue.lanes[0], wire.Ready{})
	r.Ready(r.queue.lanes[0], &wire.Ready{Health: wire.Unfunded}, r.clock)
	if r.flood("a", 300, order.Spec{}); r.queue.View().Drain != 0 {
		t.Errorf("got %+v", r.queue.View())
	}
}

func TestOneLowOrderAddsLittleToTheTimeToDrain(t *testing.T) {
	r := newRig(4)
	r.flood("a", 8000, order.Spec{})
	before := r.queue.View().Drain
	if r.flood("b", 1, order.Spec{Priority: order.Low}); before == 0 || r.queue.View().Drain > before*11/10 {
		t.Errorf("from %s to %s", before, r.queue.View().Drain)
	}
}

func TestTheViewKeepsItsBaseFeeThroughAnElection(t *testing.T) {
	r := newRig(1)
	if r.elect(); r.queue.View().BaseFee != baseFee {
		t.Errorf("it is %d", r.queue.View().BaseFee)
	}
}

func TestAnOrderThatIsAlwaysTooSlowIsAlwaysDue(t *testing.T) {
	r := newRig(1)
	r.submit(order.Spec{Key: "slow"})
	for round := range 100 {
		if r.round(); r.queue.Movable() != 1 {
			t.Fatalf("in round %d, %d are due", round, r.queue.Movable())
		}
		r.Tick(r.queue, r.clock)
		r.tell(r.queue.lanes[0], wire.Ready{})
	}
}
