package slot

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// spike opens a sound call that a block leaves out. Blocks then cost more than fee_ceiling until a time, and the third after that takes it.
func spike(pace, until time.Duration, takesOver bool) *order.Order {
	r := newRig(pace)
	r.version, r.Profile.InclusionBlocks = delaysVersion, 3
	s, usual := r.open(order.Spec{}), r.Head.BaseFee
	r.block()
	r.Head.BaseFee = r.Ceilings.Call + gwei
	r.run(until - r.Now)
	if r.Head.BaseFee = usual; takesOver {
		r.takeOver()
	}
	r.run(2 * pace)
	r.takes = func(*order.Order) bool { return true }
	r.run(promise)
	return s.Order
}

// Bug 503.
func TestTimeThatWasPricedOutIsNoPartOfATurn(t *testing.T) {
	for _, pace := range []time.Duration{fast, time.Second} {
		for until := 20 * time.Second; until < 45*time.Second; until += fast {
			for _, takesOver := range []bool{false, true} {
				switch o := spike(pace, until, takesOver); {
				case o.Failure != nil && o.Failure.Reason != order.Delayed:
					t.Errorf("with blocks of %s, a spike of %s and takeover %t, it is given up with %+v", pace, until, takesOver, o.Failure)
				case isNoop(o) && !takesOver && until+3*pace < promise-clearing:
					t.Errorf("with blocks of %s and a spike of %s, it lost its try: %+v", pace, until, o.Failure)
				}
			}
		}
	}
}
