package slot

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// crowded opens a call with a whole block's gas, which is never mined. For a while each block then mines one later call of another lane.
func (r *rig) crowded(d time.Duration) *Slot {
	r.takes, r.Head.GasLimit, r.Head.GasUsed = isNoop, callGas, callGas/4
	s := r.open(order.Spec{})
	for len(r.slots) > 0 && r.Now < d {
		r.Progress.Mined, r.Progress.Served[order.Normal] = r.Cursor+1, r.Cursor
		r.block()
	}
	return s
}

func TestACallThatOurEarlierOnesLeaveNoRoomForIsNotGivenUp(t *testing.T) {
	onEachPace(t, "with a whole block's gas", func(t *testing.T, r *rig) {
		s := r.crowded(0)
		for len(r.slots) > 0 && r.Now < queueLimit {
			r.takesEarlier()
			r.block()
		}
		if isNoop(s.Order) {
			t.Fatal(s.Order.Failure.Detail)
		}
		r.Head.GasUsed = 0
		if r.run(promise); len(r.slots) > 0 {
			t.Error("empty blocks ignore it, and it still holds its nonce")
		}
	})
}

func TestACallThatAnotherShardLeavesNoRoomForDoesNotOutbidIt(t *testing.T) {
	onEachPace(t, "with a whole block's gas", func(t *testing.T, r *rig) {
		s := r.crowded(0)
		for len(r.slots) > 0 && r.Now < queueLimit {
			r.Prices.Block, r.Prices.Shared, r.Prices.SharedTop = r.Cursor+1, true, s.Attempt.Fees.Tip // Its large calls are raised alike.
			r.block()
		}
		if isNoop(s.Order) || len(s.Order.Attempts) > 2 { // One raise tests whether the crowd is the cause.
			t.Errorf("it has a %s that tips %s", s.Attempt.Kind, order.Gwei(s.Attempt.Fees.Tip))
		}
	})
}

func TestAnotherShardsTrafficHidesALargeIgnoredCallOnlyForAWhile(t *testing.T) {
	onEachPace(t, "with a whole block's gas", func(t *testing.T, r *rig) {
		r.crowded(0)
		for len(r.slots) > 0 && r.Now < promise {
			r.Prices.Block, r.Prices.Shared, r.Prices.SharedTop = r.Cursor+1, true, r.Profile.MinTip
			r.block()
		}
		if len(r.slots) > 0 {
			t.Error("it still holds its nonce")
		}
	})
}

func TestOtherPeoplesTrafficHidesALargeIgnoredCallOnlyForAWhile(t *testing.T) {
	onEachPace(t, "with a whole block's gas", func(t *testing.T, r *rig) {
		r.crowded(0)
		if r.run(promise); len(r.slots) > 0 {
			t.Error("it still holds its nonce")
		}
	})
}

// Bug 34.
func TestAnIgnoredCallWithAWholeBlocksGasIsClearedBesideOurLaterOnes(t *testing.T) {
	r := newRig(fast)
	if r.crowded(promise); len(r.slots) > 0 {
		t.Error("it still holds its nonce")
	}
}

func TestALargeCallThatMayPayNoMoreHoldsNoLane(t *testing.T) {
	onEachPace(t, "beside other people's traffic", func(t *testing.T, r *rig) {
		r.takes, r.Head.GasLimit, r.Head.GasUsed = isNoop, callGas, callGas/4
		r.open(withMaxFee(r.Head.BaseFee / 5 * 6))
		r.Prices.Tip[order.Normal] = r.Head.BaseFee
		if r.run(promise); len(r.slots) > 0 {
			t.Error("it still holds its nonce")
		}
	})
}

func TestALineOfLargeIgnoredCallsIsClearedInTime(t *testing.T) {
	for _, ours := range []bool{false, true} {
		onEachPace(t, fmt.Sprint("beside our later ones: ", ours), func(t *testing.T, r *rig) {
			for range 10 {
				r.crowded(0)
			}
			for len(r.slots) > 0 && r.Now < promise {
				if ours {
					r.Progress.Mined = r.Cursor + 1
				}
				r.block()
			}
			if len(r.slots) > 0 {
				t.Errorf("%d are left", len(r.slots))
			}
		})
	}
}
