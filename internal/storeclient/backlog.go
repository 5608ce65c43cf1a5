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
	// minBacklog is how many new orders may wait for a leader however far behind it is.
	minBacklog = 128
	// Each prompt answer raises the limit by this share of its orders, and calmAfter without a late one lifts it.
	growthShare = 8
	calmAfter   = time.Second
)

// backlog decides when to refuse new orders without asking the leader. One that is short of CPU
// reads its sockets late, so its own refusals would wait in the very line that they are to shorten.
//
// There is no limit until the leader is behind, so that a burst is taken whole. It is then what the
// leader has shown that it can answer in time, and grows slowly. Lifted at once, it would let in the next flood.
type backlog struct {
	// orders wait for the leader, and limit is how many may, or zero.
	orders, limit int
	// quickest is the least time that an answer has taken, or zero.
	quickest time.Duration
	// lateSince is when the present row of late answers began, or last set the limit, and served
	// counts the orders since. lateAt is the time of the last late answer.
	lateSince, lateAt time.Time
	served            int
}

// admit counts orders in, unless they must be refused.
func (b *backlog) admit(orders int, now time.Time) bool {
	if b.orders == 0 {
		b.endRow(now) // Idle time says nothing of what the leader can serve.
	}
	if b.limit != 0 && b.orders >= b.limit {
		return false
	}
	b.orders += orders
	return true
}

// done counts orders out that were admitted at since. The leader's own refusal counts as late.
func (b *backlog) done(orders int, problem wire.Problem, since, now time.Time) {
	b.orders -= orders
	if problem == wire.Indeterminate || problem == wire.NotLeader {
		b.endRow(now) // The time of an election must not be held against its winner.
		return
	}
	took := now.Sub(since)
	if problem == 0 {
		b.quickest, b.served = min(cmp.Or(b.quickest, took), took), b.served+orders
	}
	late := max(lateAfter, lateFactor*b.quickest)
	if problem != wire.Busy && took < late {
		if b.endRow(now); b.limit != 0 {
			b.limit += (orders + growthShare - 1) / growthShare
		}
		return
	}
	if b.lateAt = now; b.lateSince.IsZero() {
		b.lateSince, b.served = now, 0
	} else if row := now.Sub(b.lateSince); row >= behindAfter {
		b.limit = max(int(time.Duration(b.served)*late/row), minBacklog)
		b.lateSince, b.served = now, 0
	}
}

// endRow ends a row of late answers, and lifts the limit if the last was long ago.
func (b *backlog) endRow(now time.Time) {
	if b.lateSince = (time.Time{}); now.Sub(b.lateAt) > calmAfter {
		b.limit = 0
	}
}
