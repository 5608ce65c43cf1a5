package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An exclusive order that names another address than its tag has been using needs a whole finality in which none of the tag is signed.

const (
	namedPeriod = time.Second
	// It is overdue once later orders have passed it for overdueAfter finalities.
	overdueAfter = 2
)

func (t *Ticket) named() bool { return t.order.Spec.Exclusive && t.order.Spec.Signer != nil }

func (ln *Lane) bars(t *Ticket) bool {
	if ln.Treasury {
		return !order.IsTopUpKey(t.order.Spec.Key)
	}
	return ln.NamedOnly && t.order.Spec.Signer == nil || t.guarded() && t.guard != ln.guard
}

// handOutTopUps passes the chain's limit on orders in flight, since those that fill it may be waiting for these funds.
// A key awaits one top-up at a time, which bounds the excess.
func (s *Scheduler) handOutTopUps(c *Chain, u *usage) {
	for _, ln := range c.lanes {
		if ln.Treasury && ln.firstTied() != nil && s.free(ln) && c.room(u.working) > 0 {
			s.fill(ln, min(ln.room, c.room(u.working)), u)
		}
	}
}

// sharedLaneWorks reports whether a lane takes the orders that name no signer.
func (c *Chain) sharedLaneWorks() bool {
	return slices.ContainsFunc(c.lanes, func(ln *Lane) bool { return ln.working() && !ln.NamedOnly })
}

// keptLane returns the named_only lane that an order names, or nil. One that takes turns with others must go through its line.
func (t *Ticket) keptLane() *Lane {
	if t.order.Spec.Signer == nil || len(t.seats) > 0 || t.state == gone {
		return nil
	}
	if ln := t.chain.lane(*t.order.Spec.Signer); ln != nil && ln.NamedOnly {
		return ln
	}
	return nil
}

// returning reports whether a lane that takes no orders may only be changing hands. An order that names it keeps its turn meanwhile.
func (ln *Lane) returning(now time.Duration) bool {
	c := ln.chain
	return !ln.working() && ln.state.ModeOn(c.state) == order.Active && now-ln.workedAt < c.turnPatience()
}

// soonBack reports whether a ticket waits for its lane, and nothing is known against that lane which a new holder would not mend.
func (t *Ticket) soonBack() bool {
	if !t.forLane || !t.named() {
		return false
	}
	ln := t.chain.lane(*t.order.Spec.Signer)
	return ln != nil && ln.Health != wire.Unfunded && (ln.Health != wire.Stuck || ln.falters())
}

// finalityBlocks is how far the final block is behind.
func (c *Chain) finalityBlocks() uint64 {
	return c.state.Cursor.Number - min(c.state.Final, c.state.Cursor.Number)
}

func (c *Chain) finalityTime() time.Duration {
	return time.Duration(c.finalityBlocks()) * c.profile.BlockTime
}

// ReviewNamed keeps such an order from holding its tag for a lane that takes no orders, and from being passed for ever.
func (s *Scheduler) ReviewNamed(c *Chain, now Clock) {
	s.now = now
	anyWorks := slices.ContainsFunc(c.lanes, (*Lane).working)
	for _, ln := range c.lanes {
		if ln.working() || !anyWorks {
			ln.workedAt = now.Monotonic
		}
	}
	if now.Monotonic < c.namedAt {
		return
	}
	c.namedAt = s.now.Monotonic + namedPeriod
	if anyWorks && !c.sharedLaneWorks() {
		s.sweep(&c.sweeps.naming, c.naming, s.tieToKeptLane)
	}
	s.sweep(&c.sweeps.named, c.named, s.reviewNamed)
}

func (s *Scheduler) reviewNamed(t *Ticket) {
	c, at, signer := t.chain, t.tagSeat(), *t.order.Spec.Signer
	switch ln := c.lane(signer); {
	case ln == nil || !ln.working() || t.forLane:
		if t.state == stayed {
			s.enter(t, ready)
		}
	case t.overdue || at.in == nil || at.last == nil || at.lastFrom == signer || at.last.older(t):
	case t.passedAt == 0:
		t.passedAt = c.state.Cursor.Number
	case c.state.Cursor.Number > t.passedAt+overdueAfter*c.finalityBlocks() && t.leadsItsPriority():
		s.promote(t)
	}
}

// tieToKeptLane takes an order that names a working lane out of a line that stands still.
func (s *Scheduler) tieToKeptLane(t *Ticket) {
	if ln := t.chain.lane(*t.order.Spec.Signer); t.state == ready && ln != nil && ln.working() {
		s.tie(t, ln)
	}
}

// leadsItsPriority reports whether only urgent orders are ahead of it in its tag's row.
func (t *Ticket) leadsItsPriority() bool {
	leads, at := true, t.tagSeat()
	for _, part := range []*tickets{at.waiting, at.stayed} {
		part.Descend(t, func(u *Ticket) bool {
			leads = leads && (u == t || u.priority() == order.Urgent)
			return u == t
		})
	}
	return leads
}

// promote gives a ticket its new place, which it must be out of its rows for.
func (s *Scheduler) promote(t *Ticket) {
	if t.state == parked || t.state == stayed {
		s.enter(t, ruled)
		t.overdue = true
		s.enter(t, ready)
	}
}
