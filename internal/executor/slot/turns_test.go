package slot

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// undonePairs plays a line that a reorg has undone: pairs of a call of one tag whose precondition is now false, and a sound call.
// fails says whether the former's failed check counts at the next block. If chained, each sound call needs the one before it.
func (r *rig) undonePairs(pairs int, chained bool, fails func(*rig, order.Nonce) bool) (lost int) {
	for range 2 * pairs {
		r.open(order.Spec{})
	}
	all := r.slots
	r.takes = func(o *order.Order) bool { return isNoop(o) || all[o.Nonce].Sent }
	for len(r.slots) > 0 && r.Now < 2*promise {
		for _, s := range r.slots {
			sound, waits := s.Order.Nonce%2 == 1, s.Order.Nonce >= r.Mined+2
			switch {
			case isNoop(s.Order):
			case sound && (!chained || !waits):
				s.Sent, s.Barred = true, nil
			case !sound && fails(r, s.Order.Nonce):
				s.Sent, s.Lapsed = false, &order.Failure{Reason: order.PreconditionFailed}
			case waits:
				s.AwaitedTag = true
				s.Sent, s.Barred = false, &order.Failure{Reason: order.Unincludable}
			default:
				s.Sent = false
			}
		}
		r.block()
		r.act() // A lane looks again once its no-ops are signed.
	}
	for _, s := range all {
		if s.Order.Nonce%2 == 1 && isNoop(s.Order) {
			lost++
		}
	}
	return lost
}

// Bug 132. The failed checks count when they did on real processes: the first a block late, and the second in the block after it.
func TestThreePairsAreClearedWithinThePromiseWithSlowBlocks(t *testing.T) {
	r := newRig(slow)
	r.together = true
	r.undonePairs(3, false, func(r *rig, nonce order.Nonce) bool {
		return r.Now >= slow && nonce == r.Mined || r.Now >= 2*slow && nonce == 2
	})
	if r.minedAt > promise || len(r.slots) > 0 {
		t.Errorf("the last was mined after %s, and %d are left", r.minedAt, len(r.slots))
	}
}

// Each pair takes two blocks, so all are mined before a line is due to be cleared.
func TestAnotherTagsNoopsCostNoSoundCallThatIsInTime(t *testing.T) {
	r := newRig(2 * time.Second)
	lost := r.undonePairs(10, true, func(r *rig, nonce order.Nonce) bool { return nonce == r.Mined })
	if lost > 0 || r.minedAt > promise {
		t.Errorf("%d sound calls were given up, and the line was gone after %s", lost, r.minedAt)
	}
}

// Bug 132. The block that mines each one's no-op mines the sound call behind it too.
func TestCallsThatWaitForOneAnotherBetweenSoundOnesAreClearedWithinThePromise(t *testing.T) {
	const calls = 50
	for _, pace := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, slow} {
		r := newRig(pace)
		sound := func(o *order.Order) bool { return o.Nonce%2 == 1 }
		r.takes = func(o *order.Order) bool { return isNoop(o) || sound(o) }
		for range calls {
			r.open(order.Spec{})
		}
		all := slices.Clone(r.slots)
		for len(r.slots) > 0 && r.Now < 2*promise {
			for _, s := range r.slots {
				if !isNoop(s.Order) && !sound(s.Order) {
					s.Sent, s.AwaitedTag, s.Barred = false, s != all[0], &order.Failure{Reason: order.Unincludable}
				}
			}
			r.slots[0].Lapsed = &order.Failure{Reason: order.PreconditionFailed}
			r.block()
		}
		if r.minedAt > promise || len(r.slots) > 0 || slices.ContainsFunc(all, func(s *Slot) bool { return sound(s.Order) && isNoop(s.Order) }) {
			t.Errorf("with blocks of %s, %d are left after %s, or a sound one is lost", pace, len(r.slots), r.minedAt)
		}
	}
}
