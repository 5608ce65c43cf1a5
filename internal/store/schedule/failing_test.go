package schedule

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// queueKeptOut queues a stop that its own limits have kept out.
func (r *rig) queueKeptOut(key string) {
	r.markKeptOut(r.submit(order.Spec{Key: key, Trigger: new(order.Condition)}))
}

func (r *rig) markKeptOut(id order.ID) {
	r.tickets[id].naps, r.tickets[id].keptOut = failingNaps, true
}

// A quota leaves room for four checks in each 100 ms.
func TestStopsThatKeepFailingGetAQuarterOfTheChecks(t *testing.T) {
	r := newRig(1)
	for i := range 3000 {
		r.queueKeptOut(fmt.Sprint("stop", i))
	}
	for i := range 1000 {
		r.submit(order.Spec{Key: fmt.Sprint("sound", i)})
	}
	var stops, sound int
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Trigger == nil {
			sound++
			return nil
		}
		stops++
		return &wire.Verdict{Failure: order.Failure{Reason: order.SimulationReverted}}
	}
	for range 20 {
		r.queue.window = minBatch
		r.rounds(1)
	}
	if total := stops + sound; total < 70 || stops < total/5 || stops > total*3/10 {
		t.Errorf("failing stops had %d checks, and sound orders %d", stops, sound)
	}
}

// On a fast chain a check that passes must often be repeated at once, on a newer block.
func TestAFailingOrderThatPassesKeepsItsTurnForTheSecondCheck(t *testing.T) {
	r := newRig(1)
	for i := range 500 {
		r.queueKeptOut(fmt.Sprint("stop", i))
	}
	var mended string
	var checked []string
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if checked = append(checked, spec.Key); len(checked) == 1 {
			mended = spec.Key
			return &wire.Verdict{Served: 1}
		}
		return &wire.Verdict{Failure: order.Failure{Reason: order.SimulationReverted}}
	}
	for range 3 {
		r.queue.window = minBatch
		r.rounds(1)
	}
	if !slices.Contains(checked[1:], mended) {
		t.Errorf("they were checked in the order %v", checked)
	}
}

// Urgent stops are kept out for ever. An order that joins them for another cause, or at another priority, must not stand behind them all.
func TestStopsThatKeepFailingStarveNoOtherOrderOfItsTurn(t *testing.T) {
	stop := func(key string, priority order.Priority) order.Spec {
		return order.Spec{Key: key, Priority: priority, Trigger: new(order.Condition)}
	}
	for name, c := range map[string]struct {
		queue    func(*rig)
		silences int
	}{
		"it met an outage":        {func(r *rig) { r.submit(order.Spec{Key: "sound"}) }, failingNaps},
		"it is of their kind":     {func(r *rig) { r.submit(stop("sound", order.Urgent)) }, 0},
		"it has a lower priority": {func(r *rig) { r.queueKeptOut("sound") }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r, checks := newRig(1), 0
			for i := range 3000 {
				r.markKeptOut(r.submit(stop(fmt.Sprint("closed", i), order.Urgent)))
			}
			r.verdict = func(spec *order.Spec) *wire.Verdict {
				if spec.Key != "sound" {
					return &wire.Verdict{Failure: order.Failure{Reason: order.SimulationReverted}}
				}
				if checks++; checks <= c.silences {
					return &wire.Verdict{Failure: order.Failure{Reason: order.Undecided}}
				}
				return nil
			}
			for round := range 40 {
				if round == 20 {
					c.queue(r)
				}
				r.queue.window = minBatch
				r.rounds(1)
			}
			if checks <= c.silences {
				t.Errorf("it has had %d checks", checks)
			}
		})
	}
}
