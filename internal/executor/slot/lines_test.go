package slot

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestALineWithSoundCallsBetweenIgnoredOnesIsClearedInTime(t *testing.T) {
	for _, blockTime := range []time.Duration{fast, time.Second, 2 * time.Second, 4 * time.Second} {
		for _, takeovers := range []time.Duration{time.Hour, 9 * time.Second, 4 * time.Second} {
			t.Run(fmt.Sprint(blockTime, "/takeovers every ", takeovers), func(t *testing.T) {
				r := newRig(blockTime)
				r.shun(0, 128)
				r.takes = func(o *order.Order) bool { return o.Nonce%3 != 0 || isNoop(o) }
				for len(r.slots) > 0 && r.Now < promise {
					if r.block(); r.Now%takeovers < blockTime {
						r.takeOver()
					}
				}
				if len(r.slots) > 0 {
					t.Errorf("%d are left", len(r.slots))
				}
			})
		}
	}
}

// Bug 33. The block that clears the line must itself come within the promise, whatever the pace.
func TestALineIsClearedInTimeAtEveryPace(t *testing.T) {
	for pace := fast; pace <= slow; pace += fast {
		for _, every := range []order.Nonce{1, 3} {
			r := newRig(pace)
			r.shun(0, 16)
			r.takes = func(o *order.Order) bool { return o.Nonce%every != 0 || isNoop(o) }
			if r.run(2 * promise); len(r.slots) > 0 || r.minedAt > promise {
				t.Errorf("with blocks of %s and one call in %d ignored, %d are left after %s", pace, every, len(r.slots), r.minedAt)
			}
		}
	}
}

// Another lane signs a call just before the first block, on the same head, and only the second block takes it.
// Bug 33.
func TestALineIsClearedInTimeOnSlowBlocksThatTakeCallsOfItsOwnHead(t *testing.T) {
	r := newRig(slow)
	r.shun(16, 16)
	for range 2 {
		r.takesEarlier()
		r.block()
	}
	if r.run(promise - r.Now); len(r.slots) > 0 {
		t.Errorf("%d are left", len(r.slots))
	}
}

// The holder dies before the stores have heard that fees were over the ceiling.
// Bug 87.
func TestANewHolderCountsNoBlockThatTheLastHadExcused(t *testing.T) {
	r := newRig(slow)
	r.shun(1, 1)
	usual, saved := r.Head.BaseFee, r.stall
	r.Head.BaseFee = 60 * gwei
	r.block()
	r.Head.BaseFee, r.stall = usual, saved
	r.takeOver()
	if r.run(2 * slow); isNoop(r.slots[0].Order) {
		t.Error("it has its no-op after two blocks with room")
	}
}

// Each call is mined 4 s after the one before.
func TestALaneThatStillMovesKeepsItsCallsForLonger(t *testing.T) {
	r := newRig(fast)
	r.shun(0, 20)
	r.slots[0].Order.Failure = &order.Failure{Reason: order.Cancelled}
	r.takes = func(o *order.Order) bool { return isNoop(o) || r.Now-r.minedAt >= 4*time.Second }
	r.run(promise)
	if i := slices.IndexFunc(r.mined[1:], isNoop); i != 12 || len(r.slots) > 0 {
		t.Errorf("nonce %d was the first with a no-op, and %d are left", i+1, len(r.slots))
	}
}

// A sequencer that holds each send takes three waits to show that it ignores a call.
func TestTheWaitsThatShowACallToBeIgnoredCount(t *testing.T) {
	const waits = 3 * time.Second
	r := newRig(fast)
	r.shun(10, 10)
	for len(r.slots) > 0 && r.Now < promise {
		if s := r.slots[0]; s.isCall() {
			s.Sent, s.Ignored = false, r.Now-r.minedAt >= waits
			s.Heard(chain.Unanswered, r.Now)
		}
		r.block()
	}
	if len(r.slots) > 0 || r.minedAt > promise-clearing+turn {
		t.Errorf("%d are left after %s", len(r.slots), r.minedAt)
	}
}

// Each answer takes a second, since the sequencer holds a later nonce of the same send.
func TestTheWaitsForARefusalCount(t *testing.T) {
	r := newRig(fast)
	r.shun(1, 1)
	for s := r.slots[0]; s.isCall() && r.Now < promise; r.block() {
		if s.Sent, s.Complaint = false, chain.Unanswered; r.Wall.Sub(s.Attempt.At) >= time.Second {
			s.Heard(chain.Reverts, r.Now)
		}
	}
	if r.Now > patience+2*time.Second {
		t.Errorf("its no-op came after %s", r.Now)
	}
}

func TestAnOldNoopBringsNoLinesDeadlineForward(t *testing.T) {
	onEachPace(t, "after a cancellation", func(t *testing.T, r *rig) {
		r.takes = isNoop
		r.open(order.Spec{}).Order.Failure = &order.Failure{Reason: order.Cancelled}
		r.run(promise)
		r.shun(0, 10)
		r.takes = func(*order.Order) bool { return false }
		r.run(3 * slow)
		if i := slices.IndexFunc(r.slots[1:], func(s *Slot) bool { return isNoop(s.Order) }); i >= 0 {
			t.Errorf("nonce %d got a no-op", r.slots[i+1].Order.Nonce)
		}
	})
}

func TestAQueuedBlockJustAfterATakeoverCountsWhole(t *testing.T) {
	r := newRig(slow)
	r.shun(16, 16)
	r.takesEarlier()
	r.wait(slow - fast)
	r.takeOver()
	r.wait(fast - slow) // The next block is due a whole block time after the last.
	if r.run(promise); len(r.slots) > 0 {
		t.Errorf("%d are left", len(r.slots))
	}
}
