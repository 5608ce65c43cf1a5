package slot

import (
	"fmt"
	"slices"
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

// There a no-op ends its order.
func TestNoLineIsClearedBeforeVersion6(t *testing.T) {
	for _, ignored := range []int{1, 2, 3, 15, 100} {
		for _, takeovers := range []time.Duration{time.Hour, 9 * time.Second} {
			onEachPace(t, fmt.Sprint(ignored, "/takeovers every ", takeovers), func(t *testing.T, r *rig) {
				r.version = 0
				for r.shun(ignored, 128); len(r.slots) > 0; r.block() {
					if r.Now-r.minedAt >= promise {
						t.Fatalf("nonce %d has blocked for %s", r.Mined, promise)
					}
					if r.Now%takeovers < r.Profile.BlockTime {
						r.takeOver()
					}
				}
				for _, o := range r.mined {
					raised := slices.ContainsFunc(o.Attempts, func(a order.Attempt) bool { return a.Kind == order.FeeBump })
					if isNoop(o) != (int(o.Nonce) < ignored) || isNoop(o) && !raised {
						t.Fatalf("nonce %d ends with a %s, and raised is %v", o.Nonce, o.Newest().Kind, raised)
					}
				}
			})
		}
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
	if r.line.Follow(s, &r.View); r.line.blocked(s, &r.View) != slow {
		t.Fatalf("it stands at %d, and has blocked for %s", r.line.Standing, r.line.blocked(s, &r.View))
	}
}

// News of a block may come after a call that was checked on it has been signed.
func TestABlockThatWasMadeBeforeACallDoesNotCountAgainstIt(t *testing.T) {
	r := newRig(2 * time.Second)
	r.open(order.Spec{})
	r.block()
	r.wait(r.Profile.BlockTime)
	r.Head.Number++
	later := r.open(order.Spec{})
	r.Cursor++
	r.wait(time.Second / 2)
	r.line.Follow(r.slots[0], &r.View)
	if blocked := r.line.blocked(later, &r.View); blocked != 0 {
		t.Errorf("it has blocked its lane for %s, though no block could have taken it", blocked)
	}
	r.block()
	if blocked := r.line.blocked(later, &r.View); blocked != r.Profile.BlockTime {
		t.Errorf("after one block it has blocked its lane for %s", blocked)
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

func TestALineIsClearedOnlyOnceANoopIsMined(t *testing.T) {
	for _, idles := range []bool{false, true} {
		onEachPace(t, fmt.Sprint("idles ", idles), func(t *testing.T, r *rig) {
			r.shun(0, 10)
			r.takes, r.Profile.EmptyBlocks = func(*order.Order) bool { return false }, !idles
			for r.Now < 5*promise {
				if r.wait(r.Profile.BlockTime); !idles {
					r.Head.Number, r.Cursor = r.Head.Number+1, r.Cursor+1
				}
				r.act()
			}
			// The chain comes back with a backlog, so each takes a while.
			r.takes = func(*order.Order) bool { return r.Now-r.minedAt > 8*time.Second }
			r.run(3 * promise)
			for _, o := range r.mined {
				if isNoop(o) != (o.Nonce == 0) || len(r.slots) > 0 {
					t.Fatalf("nonce %d ends with a %s, and %d are open", o.Nonce, o.Newest().Kind, len(r.slots))
				}
			}
		})
	}
}

// Bug 87.
func TestANewHolderDoesNotCountABlockThatTheLastOneExcused(t *testing.T) {
	r := newRig(slow)
	s, usual := r.open(order.Spec{}), r.Head.BaseFee
	r.Head.BaseFee = 200 * gwei
	r.block()
	r.Head.BaseFee = usual
	r.takeOver()
	if r.block(); r.line.blocked(r.slots[0], &r.View) != slow {
		t.Errorf("with %d attempts it has blocked its lane for %s", len(s.Order.Attempts), r.line.blocked(r.slots[0], &r.View))
	}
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

// Bug 87. The chain halts for one slot.
func TestTwoSlowBlocksAreNotACallsWholePatience(t *testing.T) {
	r := newRig(slow)
	r.shun(1, 1)
	r.block()
	r.wait(slow)
	if r.block(); isNoop(r.slots[0].Order) {
		t.Fatal("it has its no-op after two blocks")
	}
	if r.block(); !isNoop(r.slots[0].Order) {
		t.Error("it has none after three")
	}
}

// Bug 87. A block that took an earlier call of ours counts once the next has skipped the first slot.
func TestABlockThatCountsLateIsNotHeldAgainstACallSignedAfterIt(t *testing.T) {
	r := newRig(slow)
	r.open(order.Spec{})
	r.takesEarlier()
	r.block()
	later := r.open(order.Spec{})
	r.block()
	r.wait(slow / 2)
	if blocked := r.line.blocked(later, &r.View); blocked != slow {
		t.Errorf("after one block it has blocked its lane for %s", blocked)
	}
}
