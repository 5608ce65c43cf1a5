package storeclient

import "time"

const (
	// A leader is behind once every answer has taken over lateAfter, for behindAfter on end. One
	// that has stopped gives no answers, and one that stalled for a moment soon gives a prompt one.
	lateAfter   = 50 * time.Millisecond
	behindAfter = 100 * time.Millisecond
	// minBacklog is how many new orders may wait for a leader however far behind it is.
	minBacklog = 128
)

// backlog decides when to refuse new orders without asking the leader. One that is short of CPU
// reads its sockets late, so its own refusals would wait in the very line that they are to shorten.
type backlog struct {
	orders int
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
func (b *backlog) done(orders int, refused bool, since, now time.Time) {
	b.orders -= orders
	switch {
	case b.orders == 0 || !refused && now.Sub(since) < lateAfter:
		b.lateSince, b.lateUntil = time.Time{}, time.Time{}
	case b.lateSince.IsZero():
		b.lateSince, b.lateUntil = now, now
	default:
		b.lateUntil = now
	}
}
