package storeclient

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// A leader is behind once every answer has taken over lateAfter, for behindAfter on end. One
	// that has stopped gives no answers, and one that stalled for a moment soon gives a prompt one.
	lateAfter   = 100 * time.Millisecond
	behindAfter = 100 * time.Millisecond
	// lateFactor stretches lateAfter where commits are slow by nature, as on network disks. A prompt
	// answer waits for the log entry in flight, and then for its own.
	lateFactor = 4
	// lineFactor is how many times late the line may stay. Under lasting overload no answer is then
	// prompt, so the limit is not lifted only to let in the next flood.
	lineFactor = 2
	// minBacklog is how many new orders may wait for a leader however far behind it is.
	minBacklog = 128
)

// backlog decides when to refuse new orders without asking the leader. One that is short of CPU
// reads its sockets late, so its own refusals would wait in the very line that they are to shorten.
//
// There is a limit only while the leader is behind, so a burst is taken whole. It follows from the
// rate at which the leader is answering.
type backlog struct {
	// orders wait for the leader, and limit is how many may, or zero.
	orders, limit int
	// quickest is the least time that an answer has taken, or zero.
	quickest time.Duration
	// lateSince is when the present row of late answers began, or last set the limit, and served
	// counts the orders since.
	lateSince time.Time
	served    int
}

// admit counts orders in, unless they must be refused.
func (b *backlog) admit(orders int) bool {
	if b.limit != 0 && b.orders >= b.limit {
		return false
	}
	b.orders += orders
	return true
}

// done counts orders out that were admitted at since. The leader's own refusal counts as late.
func (b *backlog) done(orders int, problem wire.Problem, since, now time.Time) {
	b.orders -= orders
	took := now.Sub(since)
	if problem == 0 {
		b.quickest, b.served = min(cmp.Or(b.quickest, took), took), b.served+orders
	}
	late := max(lateAfter, lateFactor*b.quickest)
	// Neither idle time nor an election says what the leader can serve.
	switch row := now.Sub(b.lateSince); {
	case b.orders == 0, problem == wire.Indeterminate, problem == wire.NotLeader, problem != wire.Busy && took < late:
		b.limit, b.lateSince = 0, time.Time{}
	case b.lateSince.IsZero():
		b.lateSince, b.served = now, 0
	case row >= behindAfter:
		b.limit = max(int(time.Duration(b.served)*lineFactor*late/row), minBacklog)
		b.lateSince, b.served = now, 0
	}
}
