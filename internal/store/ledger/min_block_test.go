package ledger_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 259.
func TestAStopIsNotLookedAtBeforeItsMinBlock(t *testing.T) {
	run(t, func(r *rig) {
		trigger, first := &order.Condition{Op: order.Eq}, r.Chain(1).Cursor.Number
		readings := []wire.Reading{{Probe: trigger.Probe.Digest()}}
		for i := range uint64(3) {
			r.submit(spec(fmt.Sprint(i), func(s *order.Spec) { s.Trigger, s.MinBlock = trigger, first+1+i }), wire.Saved)
		}
		if r.Firing(1, readings) != nil {
			r.Error("a reading that can fire nothing is worth a place in the log")
		}
		r.cancel("1", wire.NeverExecutes)
		for _, last := range []order.State{order.Waiting, order.Waiting, order.Queued} {
			r.mine()
			r.observe(wire.Observation{At: r.Chain(1).Cursor, Readings: readings})
			r.expect("0", order.Queued, "")
			r.expect("2", last, "")
		}
	})
}
