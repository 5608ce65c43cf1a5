package schedule

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A lane checks a new order only on a block that is as new. See journal/blocks-since-an-order.md.

const (
	// revisionsKept outlasts every preset's max_head_age.
	revisionsKept = time.Minute
	// An order that has come too early for its lane waits for a share of its age, within bounds.
	earlyNapShare, leastEarlyNap, mostEarlyNap = 4, 20 * time.Millisecond, 250 * time.Millisecond
)

// revisions has the times of the latest, which the ledger does not keep.
type revisions struct {
	newer, older map[order.ID]order.Time
	turnAt       time.Duration
}

func (r *revisions) note(old, o *order.Order, now Clock) {
	if old == nil || old.Spec.Revision >= o.Spec.Revision {
		return
	}
	if r.newer == nil || now.Monotonic >= r.turnAt {
		*r = revisions{map[order.ID]order.Time{}, r.newer, now.Monotonic + revisionsKept}
	}
	r.newer[o.ID] = now.Wall
}

// came returns when a ticket's revision was accepted.
func (s *Scheduler) came(t *Ticket) order.Time {
	o, issued := t.order, s.now.Wall.Add(t.checkableSince-s.now.Monotonic) // That also bounds a date from clocks that were ahead.
	switch {
	case t.unsaved():
		return issued
	case o.Spec.Revision == 0:
		return min(issued, o.AcceptedAt)
	}
	return min(issued, cmp.Or(s.revisions.newer[o.ID], s.revisions.older[o.ID], max(o.AcceptedAt, s.began)))
}

// awaitBlock sets an order aside that has come too early for its lane.
func (s *Scheduler) awaitBlock(t *Ticket) {
	span := min(max((s.now.Monotonic-t.checkableSince)/earlyNapShare, leastEarlyNap), mostEarlyNap)
	s.sleep(t, nap{reason: wire.ForBlock, until: s.now.Monotonic + span, keepsTurn: t.order.Spec.Exclusive})
}
