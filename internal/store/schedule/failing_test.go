package schedule

import (
	"fmt"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Stops that revert in simulation fire again as soon as they rest. A quota leaves room for four checks in each 100 ms.
func TestStopsThatKeepFailingGetAQuarterOfTheChecks(t *testing.T) {
	r := newRig(1)
	refire := func(key string) {
		id := r.submit(order.Spec{Key: key, Trigger: new(order.Condition)})
		r.change(id, func(o *order.Order) {
			o.DueAt, o.LastCheck = r.clock.Wall, &order.LastCheck{At: r.clock.Wall, RestUntil: r.clock.Wall}
		})
	}
	for i := range 3000 {
		refire(fmt.Sprint("stop", i))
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
