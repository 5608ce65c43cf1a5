package schedule

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A lane checks a new order only on a block that is as new. See journal/blocks-since-an-order.md.

const (
	// revisionsKept outlasts every preset's max_head_age.
	revisionsKept = time.Minute
	// An order that has come too early for its lane waits for a share of its age, within bounds.
	earlyNapShare, leastEarlyNap, mostEarlyNap = 4, 20 * time.Millisecond, 250 * time.Millisecond
	// One that is younger than leastEarlyNap waits only for firstEarlyNap, since its block is mostly on its way.
	firstEarlyNap = 5 * time.Millisecond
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
	// anew means that a held stop has got other conditions since heldAt. restarted means that this has ever happened.
	anew, restarted bool
}

func (r *revisions) of(id order.ID) revision { return cmp.Or(r.newer[id], r.older[id]) }

func (r *revisions) note(old, o *order.Order, now Clock) {
	if old == nil || old.Spec.Revision >= o.Spec.Revision {
		return
	}
	known := r.of(o.ID)
	known.came = now.Wall
	switch {
	case known.heldAt == 0 || sameConditions(old.Spec, o.Spec):
	case o.Spec.Trigger == nil: // Its deadline frees it from revisions that outrun the endpoints.
		known.heldAt = 0
	default:
		known.anew, known.restarted = true, true
	}
	r.set(o.ID, known, now)
}

// sameConditions reports whether a revision brings no condition that a block from before it could hide a change from.
func sameConditions(old, revised *order.Spec) bool {
	was, is := order.Spec{Preconditions: old.Preconditions}, order.Spec{Preconditions: revised.Preconditions}
	if revised.Trigger != nil {
		was.Trigger, is.Trigger = old.Trigger, revised.Trigger
	}
	return is.Equal(&was)
}

// isHeld reports whether a ticket's order has lately waited for a block.
func (s *Scheduler) isHeld(t *Ticket, known revision) bool {
	return known.heldAt != 0 && s.now.Monotonic-known.heldAt <= t.chain.profile.MaxHeadAge
}

// DefersRevision reports whether a revision must come again later, so that a fired stop gets its check. Each new condition
// begins the stop's wait for a block anew, and a trailing stop could otherwise wait for ever.
func (s *Scheduler) DefersRevision(saved *order.Order, revised *order.Spec) bool {
	t := s.tickets[saved.ID]
	if t == nil || saved.Spec.Trigger == nil {
		return false
	}
	known := s.revisions.of(saved.ID)
	return known.restarted && s.isHeld(t, known) && !sameConditions(saved.Spec, revised)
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
	if s.isHeld(t, known) && !known.anew { // Revisions that outrun the endpoints must not hold it for ever.
		return min(issued, known.heldFor)
	}
	return min(issued, cmp.Or(known.came, max(o.AcceptedAt, s.began.Wall)))
}

// awaitBlock sets an order aside that has come too early for its lane.
func (s *Scheduler) awaitBlock(t *Ticket) {
	if t.order.Spec.Revision > 0 {
		known := s.revisions.of(t.order.ID)
		known.heldFor, known.heldAt, known.anew = s.came(t), s.now.Monotonic, false
		s.revisions.set(t.order.ID, known, s.now)
	}
	span := firstEarlyNap
	if age := s.now.Monotonic - t.checkableSince; age >= leastEarlyNap {
		span = min(max(age/earlyNapShare, leastEarlyNap), mostEarlyNap)
	}
	s.sleep(t, s.earlyNap(t, span))
}
