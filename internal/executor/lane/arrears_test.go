package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// undone returns a lane of so many calls, whose first so many a reorg has just reopened. Its node has forgotten them all.
func undone(count, reopened int) (r *rig, pending *order.Nonce) {
	r = newRig(simulatedID)
	r.offer(1)
	first := *r.orders[0]
	first.Attempts[0].At = order.Time(0).Add(-2 * time.Second) // The rig's stamps stand at zero.
	for nonce := range order.Nonce(count - 1) {
		o := first
		o.Nonce = nonce + 1
		r.orders = append(r.orders, &o)
	}
	r.state.Lane.Mined, r.state.Lane.Next, r.state.Lane.Balance[1] = order.Nonce(reopened), order.Nonce(count), 1
	r.cfg.Profile.MaxInFlightPerSigner = 2 * count
	r.node = r.answering(chain.Acknowledged)
	r.tell(r.orders[reopened:]...)
	r.run(2 * time.Second)
	held := map[order.Nonce]bool{}
	pending = new(order.Nonce)
	r.node = func(nonces []order.Nonce) (chain.Sent, bool) {
		for _, nonce := range nonces {
			held[nonce] = true
			for held[*pending] {
				*pending++
			}
		}
		return chain.Sent{Classes: slices.Repeat([]chain.Class{chain.Acknowledged}, len(nonces)), Pending: *pending, HasPending: true}, false
	}
	r.state.Lane.Mined = 0
	r.tell(r.orders[:reopened]...)
	return r, pending
}

func TestNothingIsSignedBehindAReopenedLineUntilItIsOut(t *testing.T) {
	r, pending := undone(600, 600)
	for range 100 {
		if r.run(tick); r.ready.Room > 0 {
			break
		}
	}
	if r.ready.Room == 0 || *pending < 600 {
		t.Errorf("it has room for %d orders, with %d of 600 calls out", r.ready.Room, *pending)
	}
}

// Such a call may need what the reopened ones do, and would fail a check now.
func TestTheCallsThatAPoolHoldsBehindAReopenedLineAreNotCheckedWithIt(t *testing.T) {
	r, _ := undone(12, 6)
	r.node = func([]order.Nonce) (chain.Sent, bool) { return chain.Sent{}, true }
	from := r.clock
	if r.run(20 * tick); r.slots[9].checkedAt >= from {
		t.Error("it has checked a call that was never mined")
	}
}

func TestALargeSendThatHangsIsFollowedByAReadOfThePendingNonce(t *testing.T) {
	r, _ := undone(200, 200)
	var sizes []int
	r.node = func(nonces []order.Nonce) (chain.Sent, bool) {
		if len(nonces) > gapWindow || sizes != nil {
			sizes = append(sizes, len(nonces))
		}
		return chain.Sent{Classes: slices.Repeat([]chain.Class{chain.Acknowledged}, len(nonces)), HasPending: true}, len(nonces) > gapWindow
	}
	if r.run(time.Second); len(sizes) < 2 || sizes[1] != 0 {
		t.Errorf("its sends held %v", sizes)
	}
}

func TestOnlyAPendingNonceThatGetsFurtherEndsABackOff(t *testing.T) {
	r, _ := undone(200, 200)
	for _, step := range []struct {
		pending order.Nonce
		ends    bool
	}{{0, false}, {20, true}, {10, false}, {20, false}, {21, true}} {
		r.broadcast.setbacks = 6
		if r.notePending(step.pending, r.clock); (r.backOff() == 0) != step.ends {
			t.Errorf("at %d it backs off for %s", step.pending, r.backOff())
		}
	}
}

func TestChecksRunAheadOfAWindowThatChanceHasCut(t *testing.T) {
	r, _ := undone(200, 200)
	r.broadcast.window = gapWindow
	for s := range r.unmined(0) { // Each has had its first check, which is out of date.
		s.checkedAt, s.checkedOn = r.clock-2*checkLifetime, order.BlockRef{}
	}
	if _, calls, _ := r.review(); len(calls) <= gapWindow {
		t.Errorf("it checks %d calls", len(calls))
	}
}
