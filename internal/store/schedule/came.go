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
	newer, older map[order.ID]revision
	turnAt       time.Duration
}

// revision says when one came. heldAt, unless zero, is when its order last waited for a block as new as heldFor.
type revision struct {
	came, heldFor order.Time
	heldAt        time.Duration
}

func (r *revisions) of(id order.ID) revision { return cmp.Or(r.newer[id], r.older[id]) }

func (r *revisions) note(old, o *order.Order, now Clock) {
	if old == nil || old.Spec.Revision >= o.Spec.Revision {
		return
	}
	known := r.of(o.ID)
	known.came = now.Wall
	// Only a stop, which no deadline frees, has new preconditions checked on a block from before them.
	if o.Spec.Trigger == nil && known.heldAt != 0 && !(&order.Spec{Preconditions: o.Spec.Preconditions}).Equal(&order.Spec{Preconditions: old.Spec.Preconditions}) {
		known.heldAt = 0
	}
	r.set(o.ID, known, now)
}

func (r *revisions) set(id order.ID, known revision, now Clock) {
	if r.newer == nil || now.Monotonic >= r.turnAt {
		*r = revisions{map[order.ID]revision{}, r.newer, now.Monotonic + revisionsKept}
	}
	r.newer[id] = known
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
	known := s.revisions.of(o.ID)
	if known.heldAt != 0 && s.now.Monotonic-known.heldAt <= t.chain.profile.MaxHeadAge { // Revisions that outrun the endpoints must not hold it for ever.
		return min(issued, known.heldFor)
	}
	return min(issued, cmp.Or(known.came, max(o.AcceptedAt, s.began)))
}

// awaitBlock sets an order aside that has come too early for its lane.
func (s *Scheduler) awaitBlock(t *Ticket) {
	if t.order.Spec.Revision > 0 {
		known := s.revisions.of(t.order.ID)
		known.heldFor, known.heldAt = s.came(t), s.now.Monotonic
		s.revisions.set(t.order.ID, known, s.now)
	}
	span := min(max((s.now.Monotonic-t.checkableSince)/earlyNapShare, leastEarlyNap), mostEarlyNap)
	s.sleep(t, nap{reason: wire.ForBlock, until: s.now.Monotonic + span, keepsTurn: t.order.Spec.Exclusive})
}
