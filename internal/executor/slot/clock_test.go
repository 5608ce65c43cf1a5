package slot

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// shun opens a line of calls, of which blocks ignore the first few.
func (r *rig) shun(ignored, calls int) {
	r.takes = func(o *order.Order) bool { return int(o.Nonce) >= ignored || isNoop(o) }
	for range calls {
		r.open(order.Spec{})
	}
}

// Bug 33.
func TestALineOfIgnoredCallsIsClearedInTime(t *testing.T) {
	const calls = 128
	for _, blockTime := range []time.Duration{fast, time.Second, 2 * time.Second, 4 * time.Second, 7 * time.Second, 9 * time.Second, slow} {
		for _, takeovers := range []time.Duration{time.Hour, 20 * time.Second, 5 * time.Second} {
			t.Run(fmt.Sprint(blockTime, "/takeovers every ", takeovers), func(t *testing.T) {
				r := newRig(blockTime)
				r.shun(calls, calls)
				r.fills(t, takeovers, order.Unincludable)
			})
		}
	}
}

// Bug 33.
func TestASoundCallInALongLineOutlastsOneBlockThatPassesItOver(t *testing.T) {
	const ignored = 3
	r := newRig(fast)
	r.shun(ignored, 128)
	sound, shuns, passed := r.slots[ignored], r.takes, false
	r.takes = func(o *order.Order) bool {
		if o.Nonce == ignored && !passed {
			passed = true
			return false
		}
		return shuns(o)
	}
	if r.run(promise); isNoop(sound.Order) {
		t.Error(sound.Order.Failure.Detail)
	}
}

// Bug 33.
func TestALineThatWasSignedBeforeVersion6IsClearedInTime(t *testing.T) {
	r := newRig(fast)
	r.version = 0
	r.shun(16, 16)
	if r.run(promise); len(r.slots) > 0 {
		t.Errorf("%d are left", len(r.slots))
	}
}

func TestARaiseGetsItsTimeOnAChainThatIsFasterThanItsPreset(t *testing.T) {
	const preset, actual = 2 * time.Second, 200 * time.Millisecond
	r := newRig(preset)
	r.open(order.Spec{})
	sound := r.open(order.Spec{})
	early := sound.Attempt.Fees
	early.Tip, early.Cap = 4*early.Tip, 2*early.Cap
	r.sign(sound, *sound.Order, order.FeeBump, early)
	// A transaction takes two seconds to reach a block, and the sound call needs one more raise than it had at the start.
	r.takes = func(o *order.Order) bool {
		return isNoop(o) || o.Nonce == 1 && len(o.Attempts) > 2 && r.Wall.Sub(o.Attempts[2].At) >= preset
	}
	for len(r.slots) > 0 && r.Now < promise {
		r.wait(actual - preset)
		r.block()
	}
	if len(r.slots) > 0 || isNoop(sound.Order) {
		t.Fatalf("%d are open, and the sound call has a %s", len(r.slots), sound.Attempt.Kind)
	}
}

// The lane may see a block, and bump on it, before the store's news of that block comes.
func TestABlockCountsAlthoughTheBumpThatItCausedIsStillOnItsWay(t *testing.T) {
	r := newRig(slow)
	r.wait(time.Second)
	s := r.open(order.Spec{})
	s.AnsweredAt = r.Now
	r.wait(slow)
	r.Head.Number++
	r.sign(s, *s.Order, order.FeeBump, s.Attempt.Fees)
	s.Sent, s.Complaint = false, chain.Unanswered
	r.Cursor++
	if r.line.Follow(s, &r.View); r.line.age(s, &r.View) != slow {
		t.Fatalf("it stands at %d, and has blocked for %s", r.line.Standing, r.line.age(s, &r.View))
	}
}

// A reorg has undone every call of the lane. Each one's failure counts a block after the one before it is mined.
func TestCallsThatWaitForOneAnotherAreClearedWithinThePromise(t *testing.T) {
	const calls = 20
	for _, pace := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 7 * time.Second, 10 * time.Second, slow} {
		r := newRig(pace)
		r.takes = isNoop
		r.line.Mined(&order.Order{Nonce: calls - 1, Attempts: []order.Attempt{{Kind: order.Original}}})
		for range calls {
			r.open(order.Spec{})
		}
		for first := r.slots[0]; len(r.slots) > 0 && r.Now < 2*promise; {
			for _, s := range r.slots {
				if !isNoop(s.Order) {
					s.Sent, s.AwaitedTag, s.Barred = false, s != first, &order.Failure{Reason: order.Unincludable}
				}
			}
			r.slots[0].Lapsed = &order.Failure{Reason: order.PreconditionFailed}
			r.block()
		}
		if r.minedAt > promise || len(r.slots) > 0 {
			t.Errorf("with blocks of %s, %d are left after %s", pace, len(r.slots), r.minedAt)
		}
	}
}

func TestAChainThatStopsCostsAtMostTheFirstNonce(t *testing.T) {
	for _, idles := range []bool{false, true} {
		onEachPace(t, fmt.Sprint("idles ", idles), func(t *testing.T, r *rig) {
			r.block()
			r.shun(0, 10)
			for r.Profile.EmptyBlocks = !idles; r.Now < 5*promise; r.act() {
				r.wait(fast)
			}
			r.run(promise)
			for _, o := range r.mined {
				if isNoop(o) != (idles && o.Nonce == 0) || len(r.slots) > 0 {
					t.Fatalf("nonce %d ends with a %s, and %d are open", o.Nonce, o.Newest().Kind, len(r.slots))
				}
			}
		})
	}
}

func TestACallThatJoinsALineLateHasItsOwnTime(t *testing.T) {
	onEachPace(t, "blocks take nothing", func(t *testing.T, r *rig) {
		r.open(order.Spec{})
		r.run(2 * slow)
		later := r.open(order.Spec{})
		if r.run(3 * slow); isNoop(later.Order) {
			t.Fatal(later.Order.Failure.Detail)
		}
		if r.run(slow); !isNoop(later.Order) {
			t.Error("its no-op would come too late")
		}
	})
}

func TestACallThatWasPricedAheadOfAFollowerThatCatchesUpIsStillRaised(t *testing.T) {
	r := newRig(2 * time.Second)
	s := r.open(order.Spec{})
	r.Head.Number = 10 * chain.LeastLeap
	r.sign(s, *s.Order, order.FeeBump, s.Attempt.Fees)
	r.Cursor = r.Head.Number
	r.act()
	if r.run(patience / 2); len(s.Order.Attempts) == 2 {
		t.Error("it has had no raise")
	}
}

// Bug 87. Two orders are given up early, so the second's no-op is old when it comes to the front.
func TestANoopThatWaitedBehindAnotherDoesNotStartTheClockAgain(t *testing.T) {
	r := newRig(slow)
	r.wait(time.Second)
	r.shun(0, 3)
	r.takes = func(o *order.Order) bool { return isNoop(o) && r.Now > time.Duration(o.Nonce+2)*slow }
	for _, s := range r.slots[:2] {
		s.Lapsed = &order.Failure{Reason: order.PreconditionFailed}
	}
	for r.act(); len(r.slots) > 0; r.block() {
		if r.Now > promise {
			t.Fatalf("nonce %d is open after %s", r.Mined, r.Now)
		}
	}
}

// Bug 87. The chain misses two slots.
func TestACallHasTwoSlowBlocksThoughSomeAreMissed(t *testing.T) {
	r := newRig(slow)
	r.block()
	r.shun(1, 1)
	for blocks := range 2 {
		for range slow / fast {
			r.wait(fast)
			if r.act(); isNoop(r.slots[0].Order) {
				t.Fatalf("it has its no-op after %d blocks", blocks)
			}
		}
		r.block()
	}
	if r.run(3 * slow); len(r.slots) > 0 {
		t.Error("it is open after five blocks")
	}
}
