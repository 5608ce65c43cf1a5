package storeclient

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// A leader is behind once every answer has taken over lateAfter, for behindAfter on end. One
	// that has stopped gives no answers, and one that stalled for a moment soon gives a prompt one.
	lateAfter   = 50 * time.Millisecond
	behindAfter = 100 * time.Millisecond
	// lateFactor stretches lateAfter where commits are slow by nature, as on network disks. A prompt
	// answer waits for the log entry in flight, and then for its own.
	lateFactor = 4
	// minBacklog is how many new orders may wait for a leader however far behind it is.
	minBacklog = 128
)

// backlog decides when to refuse new orders without asking the leader. One that is short of CPU
// reads its sockets late, so its own refusals would wait in the very line that they are to shorten.
type backlog struct {
	orders int
	// quickest is the least time that an answer has taken, or zero.
	quickest time.Duration
	// lateSince and lateUntil are the times of the first and the last of the late answers in a row.
	lateSince, lateUntil time.Time
}

// admit counts orders in, unless they must be refused.
func (b *backlog) admit(orders int) bool {
	if b.orders >= minBacklog && b.lateUntil.Sub(b.lateSince) >= behindAfter {
		return false
	}
	b.orders += orders
	return true
}

// done counts orders out that were admitted at since. The leader's own refusal counts as late.
func (b *backlog) done(orders int, problem wire.Problem, since, now time.Time) {
	b.orders -= orders
	took := now.Sub(since)
	if problem == 0 && (b.quickest == 0 || took < b.quickest) {
		b.quickest = took
	}
	switch {
	case b.orders == 0 || problem != wire.Busy && took < max(lateAfter, lateFactor*b.quickest):
		b.lateSince, b.lateUntil = time.Time{}, time.Time{}
	case b.lateSince.IsZero():
		b.lateSince, b.lateUntil = now, now
	default:
		b.lateUntil = now
	}
}
