package schedule

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const revertBurst = 50

func TestABurstOfRevertsIsCheckedOnlyOnceAheadOfASoundOrder(t *testing.T) {
	r := newRig(4)
	for i := range revertBurst {
		r.submit(order.Spec{Key: fmt.Sprint("reverts", i), MinBlock: 1})
	}
	if r.revertsBefore(r.submit(order.Spec{Key: "sound"})) > revertBurst {
		t.Error("a revert is checked again first")
	}
}

func TestAnUrgentOrShortLivedOrderThatHasRevertedOnceDoesNotGiveWay(t *testing.T) {
	for name, c := range map[string]struct {
		priority order.Priority
		life     time.Duration
	}{"urgent": {order.Urgent, time.Hour}, "short-lived": {order.Normal, 12 * time.Second}} {
		r := newRig(4)
		r.submit(order.Spec{Key: "hurried", MinBlock: 1, Priority: c.priority, ExpiresAt: r.clock.Wall.Add(c.life)})
		for i := range revertBurst {
			r.submit(order.Spec{Key: fmt.Sprint("reverts", i), MinBlock: 1})
		}
		if r.revertsBefore(r.submit(order.Spec{Key: "sound"})) <= revertBurst+1 {
			t.Errorf("the %s order was not checked again ahead of later ones", name)
		}
	}
}

// revertsBefore counts the checks that are handed out before an order's, up to twice revertBurst. Each reverts.
// Lanes take one order at a time, and ten in a second.
func (r *rig) revertsBefore(sound order.ID) (checks int) {
	for {
		for _, ln := range r.queue.lanes {
			r.Ready(ln, &wire.Ready{Health: wire.Healthy, Room: 1}, r.clock)
		}
		r.pass(100 * time.Millisecond)
		r.Wake(r.clock)
		for r.HandOut(r.queue, r.clock); len(r.handed) > 0; r.handed = r.handed[1:] {
			work := r.handed[0]
			if id := work.Items[0].Order; id == sound || checks > 2*revertBurst {
				return checks
			} else if checks++; !work.CrossCheck {
				verdict := wire.Verdict{Order: id, Failure: order.Failure{Reason: order.SimulationReverted}, Block: 1, BlockTime: 250 * time.Millisecond}
				r.Ready(r.queue.lane(work.Lane.Signer), &wire.Ready{Batch: work.Batch, Health: wire.Healthy, Room: 1, Verdicts: []wire.Verdict{verdict}}, r.clock)
			}
		}
	}
}

// A quota lets 250 orders be checked in a second, and no cross-check ever ends.
func TestRevertsThatAwaitTheirCrossCheckDoNotStarveOtherOrders(t *testing.T) {
	r, lastChecked := newRig(4), time.Duration(0)
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if r.pass(4 * time.Millisecond); strings.HasPrefix(spec.Key, "sound") {
			return nil
		}
		if spec.Key == "reverts 0 0" {
			lastChecked = r.clock.Monotonic
		}
		return &wire.Verdict{Failure: order.Failure{Reason: order.SimulationReverted}, Block: 1, BlockTime: 250 * time.Millisecond}
	}
	for second := range 90 {
		for i := range 30 {
			r.submit(order.Spec{Key: fmt.Sprint("reverts ", second, i), MinBlock: 1})
		}
		sound, end := r.submit(order.Spec{Key: fmt.Sprint("sound", second)}), r.clock.Monotonic+time.Second
		for r.clock.Monotonic < end {
			r.pass(10 * time.Millisecond)
			r.Wake(r.clock)
			for r.HandOut(r.queue, r.clock); len(r.handed) > 0; r.handed = r.handed[1:] {
				if !r.handed[0].CrossCheck {
					r.play(r.handed[0])
				}
			}
		}
		if r.orders[sound].State == order.Queued {
			t.Fatalf("the sound order of second %d has waited for over a second", second)
		}
		if r.clock.Monotonic-lastChecked > setAsideFor+5*time.Second {
			t.Fatal("the first revert is no longer checked")
		}
	}
}
