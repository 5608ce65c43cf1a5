package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// While a chain's next block is late, every new order comes back as too early. If each asked again after its nap, a busy chain's
// would take all of the leader's time. So only a few do, and the rest wake once an order gets through. See journal/leader-at-30000.md.

const (
	// mostScouts is how many orders of a chain take their own naps. The first quickScouts ask as often as a new order does.
	mostScouts, quickScouts = 64, 4
	// longestScouting is how long the same scouts serve, since they may all have ended.
	longestScouting = 2 * mostEarlyNap
)

// scouting is a chain's wait for a block that is as new as its orders.
type scouting struct {
	// since, unless zero, is when the first order came back, and heardAt when the last did.
	since, heardAt time.Duration
	scouts         []*Ticket
	// behind are the other orders, some of which may have woken. The oldest of them came at oldest.
	behind []*Ticket
	oldest order.Time
}

// ScoutWhile gives what reports that the leader has little time to spare. Only then do orders wait behind scouts, since that costs them a batch's time.
func (s *Scheduler) ScoutWhile(strained func() bool) { s.strained = strained }

func (s *Scheduler) mayFollowScouts(t *Ticket) bool {
	return t.priority() != order.Urgent && !t.order.Spec.Exclusive && s.strained()
}

// earlyNap returns the nap of an order that has come too early, which by itself would last for span.
func (s *Scheduler) earlyNap(t *Ticket, span time.Duration) nap {
	w, now := &t.chain.scouting, s.now.Monotonic
	if w.since == 0 || now >= w.since+longestScouting {
		s.endScouting(w)
		w.since = now
	}
	w.heardAt = now
	if s.mayFollowScouts(t) {
		place := w.enlist(t)
		if place < 0 {
			return s.behindScouts(t)
		} else if place < quickScouts {
			span = firstEarlyNap
		}
	}
	return nap{reason: wire.ForBlock, until: now + span, keepsTurn: t.order.Spec.Exclusive}
}

// enlist returns a ticket's place among the scouts, or -1 if there is none for it.
func (w *scouting) enlist(t *Ticket) int {
	switch {
	case slices.Contains(w.scouts, t):
	case len(w.scouts) < mostScouts:
		w.scouts = append(w.scouts, t)
	case t.checkableSince < w.scouts[0].checkableSince: // Its block may come sooner than theirs.
		w.scouts[0] = t
	}
	return slices.Index(w.scouts, t)
}

func (s *Scheduler) behindScouts(t *Ticket) nap {
	w := &t.chain.scouting
	if came := s.came(t); len(w.behind) == 0 || came < w.oldest {
		w.oldest = came
	}
	w.behind = append(w.behind, t)
	return nap{reason: wire.ForBlock, until: s.now.Monotonic + mostEarlyNap, behindScouts: true}
}

// needsTheBlock reports whether a lane would ask of an order a block as new as some that wait behind scouts.
func (s *Scheduler) needsTheBlock(t *Ticket) bool {
	w, spec := &t.chain.scouting, t.order.Spec
	return len(w.behind) > 0 && (len(spec.Preconditions) > 0 || spec.Trigger != nil) && !t.guarded() && s.came(t) >= w.oldest
}

// joinsTheWait sets a new ticket aside without a lane's word, if it would surely come back. That is so once the orders before it
// have had the time to get through on any lane, and while they still come back.
func (s *Scheduler) joinsTheWait(t *Ticket) bool {
	w, now := &t.chain.scouting, s.now.Monotonic
	patience := leastEarlyNap + t.chain.cycle
	if !s.needsTheBlock(t) || !s.mayFollowScouts(t) || now < w.since+patience || now > w.heardAt+patience {
		return false
	}
	s.sleep(t, s.behindScouts(t))
	return true
}

// noteThrough takes a ticket that has been signed. An older order than those that wait shows nothing, unless it is a scout: where
// blocks always come late, some are signed all the time.
func (s *Scheduler) noteThrough(t *Ticket) {
	w := &t.chain.scouting
	if w.since != 0 && t.batch != nil && t.batch.handedAt > w.since && (s.needsTheBlock(t) || slices.Contains(w.scouts, t)) {
		s.endScouting(w)
	}
}

func (s *Scheduler) endScouting(w *scouting) {
	s.later(w.behind, func(t *Ticket) {
		if t.nap.behindScouts {
			s.enter(t, ready)
		}
	})
	*w = scouting{}
}
