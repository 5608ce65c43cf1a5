package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestStopsThatRevertAlikeBesideASoundSourceShareAnInquiry(t *testing.T) {
	const stops = 50
	r, stop, fetched, inquired := newRig(4), pulled, uint64(0), map[order.ID]bool{}
	stop.Trigger = &order.Condition{}
	for i := range stops {
		r.flood(fmt.Sprint("trader-", i), 1, stop)
	}
	r.verdict = func(*order.Spec) *wire.Verdict {
		fetched++
		verdict := failure(order.SimulationReverted, "price beyond limit", fetched)
		verdict.Support = wire.OneView
		return verdict
	}
	for range 300 {
		r.pass(time.Second / 10)
		r.Wake(r.clock)
		r.Tick(r.queue, r.clock)
		for r.HandOut(r.queue, r.clock); len(r.handed) > 0; r.handed = r.handed[1:] {
			work := r.handed[0]
			if !work.CrossCheck {
				r.play(work)
				continue
			}
			for _, item := range work.Items {
				inquired[item.Order] = true
			}
		}
	}
	if len(inquired) == 0 || len(inquired) > stops/5 {
		t.Errorf("%d of %d stops have an inquiry of their own", len(inquired), stops)
	}
}

func TestStopsWaitTogetherOnceOneHasFoundTheirSourceStale(t *testing.T) {
	r, stop := newRig(4), pulled
	stop.Trigger = &order.Condition{}
	r.verdict = func(*order.Spec) *wire.Verdict { return failure(order.SimulationReverted, "too old", 1) }
	r.submit(stop)
	r.signFor(5)
	r.flood("later", 50, stop)
	if r.signFor(10); r.ended() || r.queue.Unfed(r.clock.Monotonic) == "" {
		t.Fatalf("a stop rests, or nothing warns, after %+v", r.ruled)
	}
	if r.verdict = nil; r.signFor(2) != 51 || len(r.queue.scouts) != 0 {
		t.Errorf("%d stops still wait, and %d are remembered", r.queue.Queued(), len(r.queue.scouts))
	}
}

func TestAStopIsLookedIntoOnceTheOneBeforeItHasLeftOrIsSetAside(t *testing.T) {
	for name, leave := range map[string]func(*rig, order.ID){
		"cancelled": func(r *rig, id order.ID) { r.change(id, func(o *order.Order) { o.State = order.Failed }) },
		"set aside": func(r *rig, id order.ID) { r.sleep(r.tickets[id], nap{reason: wire.ForFees, until: never}) },
	} {
		r, stop := newRig(4), pulled
		stop.Trigger = &order.Condition{}
		r.verdict = func(*order.Spec) *wire.Verdict { return failure(order.SimulationReverted, "too old", 1) }
		first := r.submit(stop)
		r.sign()
		leave(r, first)
		r.signFor(10)
		r.submit(stop)
		if r.signFor(10); r.ended() || r.queue.Unfed(r.clock.Monotonic) == "" {
			t.Errorf("%s: nothing warns, after %+v", name, r.ruled)
		}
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
