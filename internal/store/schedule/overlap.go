package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A lane checks its batches one after another, and each has max_check_age from when it was handed out. With distant endpoints
// there is time for one only, so a lane then gets one at a time. Retries are left out, or a source that hangs would keep every lane.
// Urgent orders would then have every batch, however few they are. So the others get every second one, but in a backlog only after one that signed nothing.
// See journal/bug-993-distant-endpoints-and-sources.md.

type overlap struct {
	// quickAt is when a write last left time for a second batch.
	quickAt time.Duration
	// barred means that a batch has since run out of time beside another.
	barred bool
}

// wrote takes the time that a batch needed for its write.
func (o *overlap) wrote(took, maxCheckAge, now time.Duration) {
	if 2*took <= lateAfter(maxCheckAge) {
		o.quickAt, o.barred = now, false
	}
}

// explains takes a batch that has run out of time, and reports whether it may only have waited for another.
func (o *overlap) explains(b *batch) bool {
	explained := b.overlapped && o.quickAt < b.handedAt
	o.barred = o.barred || explained
	return explained
}

func (b *batch) isFirstTry() bool { return b.kind != retries }

// noteOverlap takes a batch that the lane is being handed.
func (ln *Lane) noteOverlap(b *batch) {
	for _, other := range ln.aside {
		if other.isFirstTry() && b.isFirstTry() {
			other.overlapped, b.overlapped = true, true
		}
	}
}

// wouldOverlap reports whether a ticket would make a second batch for a lane that may have only one.
func (f *filling) wouldOverlap(t *Ticket) bool {
	if !t.chain.overlap.barred || t.isRetry() {
		return false
	}
	for _, other := range f.tickets {
		if !other.isRetry() {
			return other.asideKind() != t.asideKind()
		}
	}
	return false
}

// keepsOthersOut reports whether a batch is urgent, and its lane has time for no second one that others may need.
func (f *filling) keepsOthersOut() bool {
	isUrgent := len(f.tickets) > 0 && f.tickets[0].priority() == order.Urgent
	return f.lane.chain.overlap.barred && isUrgent && (f.leftOne || slices.ContainsFunc(f.tickets, (*Ticket).urgentlyFetches))
}

// turnOrder returns the order in which a batch takes the priorities.
func turnOrder(owesTurn bool) [order.Priorities]order.Priority {
	if owesTurn {
		return [...]order.Priority{order.Normal, order.Low, order.Urgent}
	}
	return serviceOrder
}
