package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func strainedRig() *rig {
	r := newRig(64)
	r.ScoutWhile(func() bool { return true })
	return r
}

// lateBlockRig has a chain with room for every order, whose lanes give them all back until late is false. It counts those.
func lateBlockRig(late *bool, returned *int) *rig {
	r := strainedRig()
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
		r.pass(r.limits.BatchInterval)
		r.finishSteps()
		handed := r.handed
		r.handed = nil
		for _, work := range handed {
			signed += len(r.play(work))
		}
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
		if most := orders*int(1+lateFor/mostEarlyNap) + mostScouts*int(4+lateFor/leastEarlyNap) + quickScouts*int(lateFor/firstEarlyNap); returned > most {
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

// withoutScouts returns a rig in which so many orders wait for a block that has come, behind scouts that were cancelled.
func withoutScouts(waiting int) *rig {
	late, returned := true, 0
	r := lateBlockRig(&late, &returned)
	r.flood("a", mostScouts+waiting, conditional)
	r.signWithin(60 * time.Millisecond)
	for _, scout := range r.queue.scouting.scouts {
		r.change(scout.order.ID, func(o *order.Order) { o.State, o.Failure = order.Failed, &order.Failure{Reason: order.Cancelled} })
	}
	late = false
	return r
}

func TestANewOrderThatGetsThroughWakesThoseThatWaitForABlock(t *testing.T) {
	r := withoutScouts(400)
	r.flood("unconditional", 1, order.Spec{GasLimit: 1000})
	if signed := r.signWithin(2 * leastEarlyNap); signed != 1 {
		t.Errorf("an order that any block will do for let %d go", signed)
	}
	r.flood("b", 1, conditional)
	if signed := len(r.sign()); signed != 401 {
		t.Errorf("only %d orders went with a new one", signed)
	}
}

func TestOrdersDoNotWaitForScoutsThatHaveEnded(t *testing.T) {
	r := withoutScouts(400)
	r.flood("b", 1, conditional)
	if signed := r.signWithin(mostEarlyNap + r.limits.BatchInterval); signed != 401 {
		t.Errorf("%d of 401 orders are signed", signed)
	}
}

func TestUrgentAndExclusiveOrdersFollowNoScouts(t *testing.T) {
	for _, edit := range []func(*order.Spec){func(s *order.Spec) { s.Priority = order.Urgent }, func(s *order.Spec) { s.Exclusive = true }} {
		r, spec := withoutScouts(400), conditional
		edit(&spec)
		r.flood("b", 1, spec)
		if signed := r.sign(); len(signed) == 0 || signed[0].Spec.Key != "{b}0" {
			t.Errorf("%d orders are signed, and %+v is not the first", len(signed), spec)
		}
	}
}

// Each block comes so late that only the orders from before its own time may rest on it. Lanes take a while over what they sign.
func TestFewOrdersComeBackWhereAllBlocksComeLate(t *testing.T) {
	const blockTime, lag, step, perStep, lanesPerStep = 250 * time.Millisecond, 320 * time.Millisecond, 4 * time.Millisecond, 20, 4
	r := strainedRig()
	came, returned, signed := map[string]time.Duration{}, 0, 0
	var longest time.Duration
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if came[spec.Key] >= (r.clock.Monotonic-lag).Truncate(blockTime)+blockTime {
			returned++
			return &wire.Verdict{Early: true}
		}
		longest = max(longest, r.clock.Monotonic-came[spec.Key])
		return nil
	}
	for range 3 * time.Second / step {
		r.pass(step)
		for range perStep {
			spec := conditional
			spec.Key = fmt.Sprintf("{%d}", len(came))
			came[spec.Key] = r.clock.Monotonic
			r.submit(spec)
		}
		r.finishSteps()
		for i := 0; i < lanesPerStep && len(r.handed) > 0; i++ {
			work := r.handed[0]
			r.handed = r.handed[1:]
			for _, o := range r.play(work) {
				signed++
				ln := r.queue.lane(o.Signer)
				ln.state.Mined = ln.state.Next
				r.tell(ln, wire.Ready{})
			}
		}
	}
	if returned > len(came) || longest > lag+80*time.Millisecond || signed < len(came)*8/10 {
		t.Errorf("of %d orders, %d were signed within %v, and they were given back %d times", len(came), signed, longest, returned)
	}
}

// Where endpoints lag by several blocks, the next block lets only the older orders go.
func TestOldOrdersDoNotWaitForNewerScouts(t *testing.T) {
	r, oldIsLate := strainedRig(), true
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if oldIsLate || order.Tag(spec.Key) == "new" {
			return &wire.Verdict{Early: true}
		}
		return nil
	}
	r.flood("old", 200, conditional)
	r.finishSteps()
	old := r.handed
	r.handed = nil
	r.pass(100 * time.Millisecond)
	r.flood("new", 200, conditional)
	r.signWithin(leastEarlyNap)
	for _, work := range old {
		r.play(work)
	}
	r.signWithin(leastEarlyNap)
	oldIsLate = false
	if signed := r.signWithin(2 * leastEarlyNap); signed != 200 {
		t.Errorf("%d of the 200 older orders are signed", signed)
	}
}

func TestNoOrderFollowsScoutsWhileTheLeaderHasTime(t *testing.T) {
	late, returned := true, 0
	r := lateBlockRig(&late, &returned)
	r.ScoutWhile(func() bool { return false })
	r.flood("a", 500, conditional)
	if r.signWithin(60 * time.Millisecond); len(r.queue.scouting.behind) != 0 || returned < 1000 {
		t.Errorf("%d orders follow scouts, and %d have come back", len(r.queue.scouting.behind), returned)
	}
}
