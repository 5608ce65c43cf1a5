package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestMembersThatFailedBehindOthersShareTheHeadOfACarrier(t *testing.T) {
	r := newGuardedRig(1)
	r.flood("", 6, guarded)
	r.tickets[3].failedBehind, r.tickets[5].failedBehind, r.tickets[6].failedBehind = 1, 2, 1
	signed := r.sign()
	if keys := keysOf(signed); len(carriersOf(signed)) != 1 || !slices.Equal(keys, []string{"{}4", "{}2", "{}5", "{}0", "{}1", "{}3"}) {
		t.Fatalf("%v ride in %d carriers", keys, len(carriersOf(signed)))
	}
}

func TestAStopThatSoonFiresAgainKeepsItsPlace(t *testing.T) {
	lost := order.Try{Seat: &order.Seat{Excused: true}, Inclusion: order.Inclusion{Outcome: order.NoopMined}}
	for name, c := range map[string]struct {
		rest  func(*order.Order)
		pause time.Duration
		keeps bool
	}{
		"after a rebound":         {func(o *order.Order) { o.LastCheck = &order.LastCheck{} }, time.Second, true},
		"after a lost carrier":    {func(o *order.Order) { o.Tries = []order.Try{lost} }, time.Minute, true},
		"after its own failure":   {func(o *order.Order) { o.LastCheck = &order.LastCheck{RestUntil: 1} }, time.Second, false},
		"after its own no-op":     {func(o *order.Order) { o.Tries = []order.Try{{Inclusion: lost.Inclusion}} }, time.Second, false},
		"after some minutes rest": {func(*order.Order) {}, 2 * placeLasts, false},
	} {
		r := newRig(1)
		stop := r.submit(order.Spec{Key: "stop", Trigger: &order.Condition{}})
		r.submit(order.Spec{Key: "later"})
		r.change(stop, func(o *order.Order) { o.State = order.Waiting; c.rest(o) })
		r.pass(c.pause)
		r.change(stop, func(o *order.Order) { o.State = order.Queued })
		if first := r.queue.lines[order.Normal].front().order; (first.ID == stop) != c.keeps {
			t.Errorf("%s, %q is first", name, first.Spec.Key)
		}
	}
}

func TestALaneMovesUntilBlocksHavePassedItsFirstSlot(t *testing.T) {
	r := newGuardedRig(1)
	r.profile.InclusionBlocks = 4
	ln := r.queue.lanes[0]
	ln.movedIn, ln.flowing = r.state.Cursor.Number, true
	for blocks := range 5 {
		if ln.Moves() != (blocks < 3) {
			t.Errorf("after %d blocks, moves is %v", blocks, ln.Moves())
		}
		r.state.Cursor.Number++
	}
}
