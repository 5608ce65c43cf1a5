package schedule

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// queueRefired queues a stop that has failed and fired again.
func (r *rig) queueRefired(key string) {
	id := r.submit(order.Spec{Key: key, Trigger: new(order.Condition)})
	r.change(id, func(o *order.Order) {
		o.DueAt, o.LastCheck = r.clock.Wall, &order.LastCheck{At: r.clock.Wall, RestUntil: r.clock.Wall}
	})
}

// Stops that revert in simulation fire again as soon as they rest. A quota leaves room for four checks in each 100 ms.
func TestStopsThatKeepFailingGetAQuarterOfTheChecks(t *testing.T) {
	r := newRig(1)
	for i := range 3000 {
		r.queueRefired(fmt.Sprint("stop", i))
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
		r.queueRefired(fmt.Sprint("stop", i))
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
