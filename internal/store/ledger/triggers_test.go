package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// largeTrigger gives an order the nth of some trigger calls, of which a chain has room for four.
func largeTrigger(n byte) func(*order.Spec) {
	return func(s *order.Spec) {
		s.Trigger = &order.Condition{Op: order.Eq, Probe: order.Probe{Data: append(make([]byte, 6<<20), n)}}
	}
}

func revised(s *order.Spec) { s.Revision++ }

func TestTriggerCallsTakeTheirRoomWhenAccepted(t *testing.T) {
	run(t, func(r *rig) {
		early := func(s *order.Spec) { s.NotBefore = r.now.Add(time.Minute) }
		var batch []ledger.Submission
		for n := range byte(5) {
			batch = append(batch, ledger.Submission{Spec: spec(fmt.Sprint(n), largeTrigger(n), early)})
		}
		if results := r.do(ledger.Op{Submit: batch}).Results; results[3].Status != wire.Saved || results[4].Status != wire.Overloaded {
			r.Fatalf("the fourth got status %d, and the fifth %d", results[3].Status, results[4].Status)
		}
		if n := len(r.ListProbes(1, func(*order.Probe) bool { return true })); n != 0 {
			r.Fatalf("%d calls are read before their time", n)
		}
		r.submit(spec("shared", largeTrigger(0)), wire.Saved)
		r.submit(spec("shared", largeTrigger(9), revised), wire.Overloaded)
		r.pass(time.Minute)
		if n := len(r.ListProbes(1, func(*order.Probe) bool { return true })); n != 4 {
			r.Fatalf("%d calls are read", n)
		}

		// A fired order may come back to rest, so it keeps its room until it is signed.
		r.observe(wire.Observation{At: r.Chain(1).Cursor, Readings: []wire.Reading{{Probe: batch[1].Spec.Trigger.Probe.Digest()}}})
		r.expect("1", order.Queued, "")
		r.submit(batch[4].Spec, wire.Overloaded)
		r.sign(laneA, "1", order.Original)
		r.submit(batch[4].Spec, wire.Saved)
	})
}

func TestAFullStoreTakesOnlyRevisionsThatDoNotGrow(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("a"), wire.Saved)
		grown := spec("a", revised, func(s *order.Spec) { s.Call.Data = make([]byte, 1000) })
		results := r.do(ledger.Op{Submit: []ledger.Submission{
			{Spec: grown, Refusal: wire.DiskFull}, {Spec: spec("a", revised), Refusal: wire.DiskFull},
		}}).Results
		if results[0].Status != wire.DiskFull || results[1].Status != wire.Saved {
			r.Fatalf("the larger got status %d, and the other %d", results[0].Status, results[1].Status)
		}
	})
}

func TestInVersion7AnOrderThatKeepsFailingIsFiredLessOftenUnlessItsTriggerIsTheCause(t *testing.T) {
	const blocks, blockTime = 240, 250 * time.Millisecond
	for triggerFalse, want := range map[bool][2]int{true: {blocks, blocks}, false: {12, 30}} {
		runAt(t, 7, func(r *rig) {
			r.submit(spec("stop", func(s *order.Spec) { s.Trigger = &order.Condition{Op: order.Eq} }), wire.Saved)
			var fired []int
			for i := range blocks {
				r.now = r.now.Add(blockTime)
				if r.read(new(uint256.Int)); r.Order("stop").State == order.Queued {
					fired = append(fired, i)
					failure := order.Failure{Reason: order.PreconditionFailed}
					r.do(ledger.Op{Rulings: []ledger.Ruling{{Order: 1, Block: r.Chain(1).Cursor.Number, Failure: failure, TriggerFalse: triggerFalse}}})
				}
			}
			if len(fired) < want[0] || len(fired) > want[1] || fired[3] != 3 || fired[len(fired)-1] < blocks-21 {
				r.Fatalf("wick %v: fired at blocks %v", triggerFalse, fired)
			}
		})
	}
}
