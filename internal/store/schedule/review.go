package schedule

import (
	"iter"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A new term, and a change of the suspensions or the policy, concern every queued order. So they begin a review: a walk over a chain's
// queue in the ledger, by priority and then by age, of which each step does a part. Orders are handed out meanwhile, but none
// passes one that the review has yet to reach if that has a higher priority, or may be ahead of it in its tag or set.
// See journal/bug-832-a-new-leader-and-a-long-queue.md.

// reviewRetry is how long an order of a tag or set waits for the review to reach it.
const reviewRetry = 20 * time.Millisecond

type review struct {
	// left are the priorities that it has yet to finish, and next is its place in the first of those.
	left []order.Priority
	next ledger.QueuePlace
	// untaken counts the orders that were queued before this term, and have no ticket yet.
	untaken [order.Priorities]int
	// pausedAt, unless zero, is since when the chain had been paused as the term began.
	pausedAt order.Time
}

// eras date naps. One that began before its cause last changed is outdated.
type eras struct{ now, ofSuspensions, ofPolicy uint32 }

// Inherit begins to take in the orders that were queued before this term, once the chains and suspensions are known. They keep their ages.
func (s *Scheduler) Inherit(lengths iter.Seq2[uint64, [order.Priorities]int]) {
	for chainID, untaken := range lengths {
		c := s.Chain(chainID)
		if c.review.untaken = untaken; c.state != nil && c.state.Mode > order.Active {
			c.review.pausedAt = c.state.Changed.ModeAt
		}
		for _, p := range serviceOrder {
			for o := range s.ledger.Line(chainID, p, ledger.QueuePlace{DueAt: 1}) {
				s.firstDueAt = min(s.firstDueAt, o.DueAt)
				break
			}
		}
	}
	s.reviewEach(func(c *Chain) bool { return c.Queued() > 0 })
}

// TakeIn gives a queued order its ticket ahead of the review, unless it has one. It must be as the ledger has it now.
func (s *Scheduler) TakeIn(o *order.Order, now Clock) {
	s.now = now
	s.ticketOf(o)
}

// ticketOf is for a queued order. It reads nothing of the ledger.
func (s *Scheduler) ticketOf(o *order.Order) *Ticket {
	if t := s.tickets[o.ID]; t != nil {
		return t
	}
	age := max(s.began.Wall.Sub(max(o.DueAt, s.firstDueAt)), 0) // One with no date is as old as any.
	t := s.issue(o, s.began.Monotonic-age, o.ID)
	s.tickets[o.ID] = t
	t.chain.review.untaken[t.priority()]--
	s.shuffled++
	if story, begun := o.StorySoFar(); begun {
		s.inherit(t, story.Until())
	}
	return t
}

// PolicyChanged gives the orders that the policy forbade another try.
func (s *Scheduler) PolicyChanged() {
	s.eras.now++
	s.eras.ofPolicy = s.eras.now
	s.reviewEach(func(c *Chain) bool { return c.sleeping[wire.ForPolicy] > 0 })
}

// reviewEach begins the reviews of some chains afresh, and does their first parts.
func (s *Scheduler) reviewEach(needsOne func(*Chain) bool) {
	for _, c := range s.listed {
		if needsOne(c) {
			c.review.left, c.review.next = serviceOrder[:], ledger.QueuePlace{}
			s.stepReview(c)
		}
	}
}

func (s *Scheduler) stepReview(c *Chain) {
	r, room := &c.review, s.limits.Orders
	for ; len(r.left) > 0; r.left, r.next = r.left[1:], (ledger.QueuePlace{}) {
		for o := range s.ledger.Line(c.id, r.left[0], r.next) {
			if room--; room < 0 {
				r.next = ledger.PlaceOf(o)
				return
			}
			if t := s.tickets[o.ID]; t == nil {
				s.ticketOf(o)
			} else {
				t.reroute()
				s.renewNap(t)
			}
		}
	}
}

// renewNap has a ticket look again if its nap is outdated.
func (s *Scheduler) renewNap(t *Ticket) {
	if t.isSuspended() && t.nap.era < s.eras.ofSuspensions && !s.sleepsSuspended(t) || t.nap.reason == wire.ForPolicy && t.nap.era < s.eras.ofPolicy {
		s.enter(t, ready)
	}
}

// keepsBack reports whether the review has yet to finish a higher priority.
func (r *review) keepsBack(p order.Priority) bool {
	return len(r.left) > 0 && slices.Contains(r.left[1:], p)
}

// awaitsReview reports whether an order that the review has yet to reach may be ahead of a ticket in one of its groups.
func (t *Ticket) awaitsReview() bool {
	r := &t.chain.review
	return len(t.seats) > 0 && len(r.left) > 0 && (r.keepsBack(t.priority()) || t.priority() == r.left[0] && r.next.Before(ledger.PlaceOf(t.order)))
}
