package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A line's 60 s start afresh once a majority and an executor are back. A holder cannot tell that from its own lost connection, so the
// leader says when it was. See journal/bug-341-brief-outages-count.md.

// longestFailover is the longest break in the shard's work that is put down to an election, or to a change of holder.
const longestFailover = 4 * time.Second

type breaks struct {
	// workedAt is when the shard last had a leader with an executor, and endedAt when a break last ended, or zero.
	workedAt time.Duration
	endedAt  order.Time
}

// newBreaks begins a term. While a nonce is open, its holder causes a command every second.
func newBreaks(lastCommand order.Time, now Clock) breaks {
	if lastCommand == 0 {
		return breaks{workedAt: now.Monotonic}
	}
	return breaks{workedAt: now.Monotonic - max(now.Interval().Earliest.Sub(lastCommand), 0)}
}

func (l *Leader) reviewBreaks() {
	if !slices.ContainsFunc(l.sessions, l.alive) {
		return
	}
	if l.now.Monotonic-l.breaks.workedAt > longestFailover {
		l.breaks.endedAt = l.now.Interval().Earliest
	}
	l.breaks.workedAt = l.now.Monotonic
}
