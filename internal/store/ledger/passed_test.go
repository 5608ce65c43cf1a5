package ledger

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 356.
func TestAReadingVisitsNoStopThatIsReadInAnotherWay(t *testing.T) {
	var book triggers
	trigger := &order.Condition{Probe: order.Probe{Append: &order.Feed{Source: "prices"}}, Op: order.Lte}
	for id, guarded := range []bool{false, true} {
		book.add(&order.Order{ID: order.ID(id + 1), State: order.Waiting, Spec: &order.Spec{Trigger: trigger, Guarded: guarded}})
	}
	for updated, want := range map[bool]order.ID{false: 1, true: 2} {
		visited := slices.Collect(passed(book.watches[trigger.Probe.Digest()].orders, &wire.Reading{Updated: updated}))
		if !slices.Equal(visited, []order.ID{want}) {
			t.Errorf("a reading for order %d visits %v", want, visited)
		}
	}
}

func TestOpenBug356AReadingVisitsNoStopThatRestsAfterItsCheck(t *testing.T) {
	knownbug.Expect(t, 356, `it visits a stop that it cannot fire`)
	var book triggers
	trigger := &order.Condition{Op: order.Lte}
	book.add(&order.Order{ID: 1, State: order.Waiting, Spec: &order.Spec{Trigger: trigger}, LastCheck: &order.LastCheck{RestUntil: order.Time(0).Add(maxRest)}})
	for range passed(book.watches[trigger.Probe.Digest()].orders, &wire.Reading{}) {
		t.Error("it visits a stop that it cannot fire")
	}
}
