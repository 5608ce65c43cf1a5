package schedule

import (
	"fmt"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestStopsWaitTogetherForAStaleSource(t *testing.T) {
	r, stop := newRig(4), pulled
	stop.Trigger = &order.Condition{}
	r.verdict = func(*order.Spec) *wire.Verdict { return failure(order.SimulationReverted, "too old", 1) }
	r.submit(stop)
	r.signFor(5)
	r.flood("later", 50, stop)
	if r.signFor(10); r.ended() || r.queue.Unfed(r.clock.Monotonic) == "" {
		t.Fatalf("a stop rests, or nothing warns, after %+v", r.ruled)
	}
	if r.verdict = nil; r.signFor(2) != 51 {
		t.Errorf("%d stops still wait", r.queue.Queued())
	}
}

// refire has a stop fire again that has been sent to rest with a revert.
func (r *rig) refire(key, revert string) {
	id := r.submit(order.Spec{Key: key, Trigger: &order.Condition{}})
	r.change(id, func(o *order.Order) {
		o.LastCheck = &order.LastCheck{Failure: order.Failure{Reason: order.SimulationReverted, Detail: revert}}
	})
}

func TestStopsThatKeepRevertingAlikeAreNotEachTriedFromEveryAddress(t *testing.T) {
	const lanes, stops = 16, 50
	r, checks := newRig(lanes), 0
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		switch checks++; {
		case spec.Key != "own keeper":
			return failure(order.SimulationReverted, "price beyond limit", 0)
		case r.playing != r.lanes[lanes/2]:
			return failure(order.SimulationReverted, "not a keeper", 0)
		}
		return nil
	}
	for i := range stops {
		r.refire(fmt.Sprint(i), "price beyond limit")
		r.sign()
	}
	if len(r.ruled) != stops || checks > lanes+2*stops {
		t.Errorf("%d of %d stops rest, after %d checks", len(r.ruled), stops, checks)
	}
	if r.refire("own keeper", "not a keeper"); len(r.sign()) != 1 {
		t.Error("a stop with another revert has not found its address")
	}
	r.pass(commonFor)
	checks = 0
	r.refire("later", "price beyond limit")
	if r.sign(); checks != lanes {
		t.Errorf("a later stop has had %d checks", checks)
	}
}

// Other orders are being signed with the feed of its call.
func TestAStopWaitsForTheStaleFeedOfItsPrecondition(t *testing.T) {
	r, fetched := newRig(2), uint64(1)
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Trigger == nil {
			return nil
		}
		return failure(order.PreconditionFailed, "preconditions[0]: its call reverted: too old", fetched)
	}
	stop := pulled
	stop.Trigger, stop.Preconditions = &order.Condition{}, []order.Condition{{Probe: order.Probe{Append: &order.Feed{Source: "collateral"}}}}
	r.submit(pulled)
	r.sign()
	id := r.submit(stop)
	for range 10 {
		r.submit(pulled)
		r.signFor(1)
	}
	if r.ended() || r.Place(id).WaitingFor != wire.ForSource {
		t.Errorf("it waits for %s, after %+v", r.Place(id).WaitingFor, r.ruled)
	}
}
