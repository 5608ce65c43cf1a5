package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// An order without a verdict is tried again after firstNap, then twice as long each time.
	firstNap    = 5 * time.Millisecond
	maxDoubling = 8
	// After napsUntilShown, the cause is shown.
	napsUntilShown = 5
	// retryShare is how many times longer a tag's orders sleep than their tries take.
	retryShare = 2
)

// napUndecided delays an order whose check gave no verdict, and reports whether it is time to show why.
func (s *Scheduler) napUndecided(t *Ticket) (shown bool) {
	s.nap(t)
	return t.naps > napsUntilShown
}

// nap delays an order's next try.
func (s *Scheduler) nap(t *Ticket) {
	span := firstNap << min(t.naps, maxDoubling)
	if t.naps > napsUntilShown && !t.silence.keepsPlace {
		span = max(span, t.tagNap())
	}
	s.sleep(t, nap{reason: t.obstacle(), until: s.now.Monotonic + span})
	t.naps++
}

// obstacle returns what an order waits for between two checks.
func (t *Ticket) obstacle() wire.Obstacle {
	if t.keptOut && !t.silence.keepsPlace && !t.order.Spec.MaxFee.IsZero() {
		return wire.ForFees
	}
	return wire.ForCheck
}

// tagNap keeps the tries of an exclusive order's tag, whose orders are checked one at a time, to a part of one lane's time.
func (t *Ticket) tagNap() time.Duration {
	if !t.order.Spec.Exclusive {
		return 0
	}
	return min(retryShare*t.chain.cycle*time.Duration(t.tagSeat().tickets), setAsideFor)
}
