package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// restStops submits stops that a reading of zero fires. The index has them in the order of their IDs, in three comparisons.
func (r *rig) restStops(count int) {
	var batch []ledger.Submission
	for i := range count {
		trigger := &order.Condition{Op: []order.Op{order.Ne, order.Lt, order.Lte}[3*i/count], Value: *uint256.NewInt(uint64(i + 1))}
		batch = append(batch, ledger.Submission{Spec: spec(fmt.Sprint(i), func(s *order.Spec) { s.Trigger = trigger })})
	}
	r.do(ledger.Op{Submit: batch})
}

// fireStops returns the stops that a reading of zero fires, and how many of them had been shown at each step.
func (r *rig) fireStops() (fired []order.ID, steps []int) {
	c := r.Chain(1)
	seen := &wire.Observation{ChainID: 1, Epoch: c.Epoch, At: c.Cursor, Readings: []wire.Reading{{Probe: order.Probe{}.Digest()}}}
	_, changes := r.ApplyInSteps(r.Applied()+1, &ledger.Command{Time: r.now, Ops: []ledger.Op{{Observation: seen}}}, func(_ []ledger.Outcome, changes []ledger.Change) {
		steps = append(steps, len(changes))
	})
	for _, change := range changes {
		fired = append(fired, change.New.ID)
	}
	return fired, steps
}

// Which stops an entry fires, and in what order, is a part of the log's format.
func TestAnOperationFiresTheFirstArmedStopsOfTheIndex(t *testing.T) {
	for version, firingsPerOp := range map[uint8]int{8: 6000, 9: 2000} {
		firesTheFirst(t, newRig(t, version, false), firingsPerOp)
	}
}

func firesTheFirst(t *testing.T, r *rig, firingsPerOp int) {
	count := firingsPerOp * 5 / 2
	r.restStops(count)
	first, _ := r.fireStops()
	var rulings []ledger.Ruling
	var want []order.ID
	for _, id := range first {
		if id%7 < 3 {
			rulings = append(rulings, ledger.Ruling{Order: id, Block: r.Chain(1).Cursor.Number, Failure: order.Failure{Reason: order.PreconditionFailed}, TriggerFalse: true})
		}
	}
	r.do(ledger.Op{Rulings: rulings})
	second, _ := r.fireStops()
	third, _ := r.fireStops()
	for id := range order.ID(count) {
		want = append(want, id+1)
	}
	if len(first) != firingsPerOp || len(second) != firingsPerOp || !slices.Equal(slices.Concat(first, second, third), want) {
		t.Errorf("three operations fire %d, %d and %d stops, or others than the first", len(first), len(second), len(third))
	}
	if waiting := r.Counts()[order.Waiting]; waiting != uint64(len(rulings)) {
		t.Errorf("%d stops rest, and %d were sent back", waiting, len(rulings))
	}
}

// The leader queues them on another thread meanwhile.
func TestALargeFiringIsShownInSteps(t *testing.T) {
	const firingsPerOp = 2000
	r := newRig(t, ledger.Format, false)
	r.restStops(firingsPerOp)
	_, steps := r.fireStops()
	shown := 0
	for _, step := range steps {
		if step > shown+128 {
			t.Fatalf("after %d changes, the next step shows %d", shown, step)
		}
		shown = step
	}
	if shown != firingsPerOp {
		t.Errorf("%d changes are shown", shown)
	}
}
