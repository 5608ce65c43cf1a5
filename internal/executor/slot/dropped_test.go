package slot

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 896.
func TestADroppedCallIsBlamedOnlyOnceMinersHaveHadItOrItRepeats(t *testing.T) {
	for name, c := range map[string]struct {
		keptFor         int
		repeats, blamed bool
	}{
		"it is kept only at the end":            {keptFor: 2},
		"it has been kept for a turn":           {keptFor: 40, blamed: true},
		"it is dropped again, on a quiet chain": {repeats: true, blamed: true},
	} {
		r := newRig(fast)
		r.takes = func(*order.Order) bool { return false }
		s := r.open(order.Spec{})
		for i := range 60 {
			if r.block(); i < 60-c.keptFor {
				s.Dropped(&r.View)
			}
		}
		if c.repeats {
			s.Order.Tries = []order.Try{{Failure: order.Failure{Reason: order.Delayed}, Inclusion: order.Inclusion{Block: order.BlockRef{Number: 1}}}}
		}
		if r.line.wasShunned(s, &r.View) != c.blamed {
			t.Errorf("%s: blamed is %v", name, !c.blamed)
		}
	}
}

// The leader tells a carrier that is too large by those skips, and a sequencer may drop it each time that it is sent.
func TestTheStoresKeepTheSkipsOfACallThatIsDropped(t *testing.T) {
	r := newRig(fast)
	s := r.open(order.Spec{})
	for range 20 {
		s.Dropped(&r.View)
		r.block()
	}
	if r.stall.Skips < 16 {
		t.Errorf("they keep %d of 20", r.stall.Skips)
	}
}
