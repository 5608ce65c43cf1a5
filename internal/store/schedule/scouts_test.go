package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// lateBlockRig has a chain with room for every order, whose lanes give them all back until late is false. It counts those.
func lateBlockRig(late *bool, returned *int) *rig {
	r := newRig(64)
	r.verdict = func(*order.Spec) *wire.Verdict {
		if !*late {
			return nil
		}
		*returned++
		return &wire.Verdict{Early: true}
	}
	return r
}

var conditional = order.Spec{GasLimit: 1000, Preconditions: []order.Condition{{Op: order.Eq}}}

// signWithin returns how many orders are signed in some time.
func (r *rig) signWithin(span time.Duration) (signed int) {
	for end := r.clock.Monotonic + span; r.clock.Monotonic < end; {
		signed += len(r.sign())
	}
	return signed
}

func TestFewOrdersAskForALateBlockAndAllGoOnceItComes(t *testing.T) {
	const orders = 1000
	for _, lateFor := range []time.Duration{10 * time.Millisecond, 90 * time.Millisecond, 200 * time.Millisecond, 700 * time.Millisecond} {
		late, returned := true, 0
		r := lateBlockRig(&late, &returned)
		r.flood("a", orders, conditional)
		r.signWithin(lateFor)
		if most := orders*int(1+lateFor/mostEarlyNap) + mostScouts*int(4+lateFor/leastEarlyNap); returned > most {
			t.Errorf("in %v, %d orders were given back %d times, and not up to %d", lateFor, orders, returned, most)
		}
		late = false
		// That is the nap which each would have had by itself.
		within := max(lateFor/earlyNapShare, leastEarlyNap) + 3*r.limits.BatchInterval
		if signed := r.signWithin(within); signed != orders {
			t.Errorf("%v after a block that was %v late, %d of %d orders are signed", within, lateFor, signed, orders)
		}
	}
}

func TestANewOrderThatGetsThroughWakesThoseThatWaitForABlock(t *testing.T) {
	late, returned := true, 0
	r := lateBlockRig(&late, &returned)
	r.flood("a", 500, conditional)
	r.signWithin(200 * time.Millisecond)
	late = false
	r.flood("unconditional", 1, order.Spec{GasLimit: 1000})
	if signed := len(r.sign()); signed > 1+mostScouts {
		t.Errorf("an order that any block will do for let %d go", signed)
	}
	r.flood("b", 1, conditional)
	if signed := len(r.sign()); signed < 500-mostScouts {
		t.Errorf("only %d orders went with a new one", signed)
	}
}

func TestOrdersDoNotWaitForScoutsThatHaveEnded(t *testing.T) {
	late, returned := true, 0
	r := lateBlockRig(&late, &returned)
	r.flood("a", 500, conditional)
	r.sign()
	left := 0
	for id, ticket := range r.tickets {
		if ticket.scoutedIn != 0 {
			r.change(id, func(o *order.Order) { o.State, o.Failure = order.Failed, &order.Failure{Reason: order.Cancelled} })
		} else {
			left++
		}
	}
	late = false
	if signed := r.signWithin(mostEarlyNap + r.limits.BatchInterval); signed != left || left == 0 {
		t.Errorf("%d of %d orders are signed", signed, left)
	}
}
