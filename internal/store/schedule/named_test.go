package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAnOrderWaitsForALaneWhileOnlyAKeptKeyWorks(t *testing.T) {
	r := newRig(2)
	r.queue.lanes[0].NamedOnly = true
	r.Ready(r.queue.lanes[1], &wire.Ready{Health: wire.Unfunded}, r.clock)
	id := r.submit(order.Spec{Key: "unnamed"})
	if signed, place := r.sign(), r.Place(id); len(signed) > 0 || place.WaitingFor != wire.ForLane {
		t.Errorf("%d were signed, and its place is %+v", len(signed), place)
	}
}

func TestALaneIsWaitedForFromWhenItLastWorked(t *testing.T) {
	r := newRig(2)
	now, ln := r.clock, r.queue.lanes[1]
	ln.state.Mode = order.Active
	r.ReviewNamed(r.queue, now)
	now.Monotonic += namedPeriod * 9 / 10
	r.ReviewNamed(r.queue, now)
	r.Ready(ln, &wire.Ready{Health: wire.Unfunded}, now)
	if !ln.returning(now.Monotonic + r.queue.turnPatience() - namedPeriod/10) {
		t.Error("an order that names it would lose its turn early")
	}
}
