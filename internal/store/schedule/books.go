package schedule

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

// Most of what a carrier saves comes from members that touch the same storage. So an order whose turn has come brings others of its
// market along, if they fell due with it. Each borrows a later turn of its tag. See journal/carriers.md.
// So does a plain stop behind a quota, since a batch reads each trigger once. See journal/plain-batches.md.

const (
	// maxBorrowed is how many turns a tag may owe.
	maxBorrowed = 8
	// fellowsSeen is how many of a market's orders are looked at for one that has its turn.
	fellowsSeen = 256
)

// bookID names orders that likely trade in one market: they have one priority, call one contract, and their first conditions read the same.
type bookID struct {
	priority  order.Priority
	to, probe common.Address
	data      string
}

func bookOf(spec *order.Spec) bookID {
	id, first := bookID{priority: spec.Priority, to: spec.Call.To}, spec.Trigger
	if first == nil && len(spec.Preconditions) > 0 {
		first = &spec.Preconditions[0]
	}
	if first != nil {
		id.probe, id.data = first.Probe.To, string(first.Probe.Data)
	}
	return id
}

// book holds the guarded tickets that have one bookID, and the plain stops, which a rebound sends back together.
type book struct {
	id bookID
	// tickets are in the order in which they came. So many of them are gone.
	tickets []*Ticket
	gone    int
	// founder, unless nil, is the first ticket. It also stands in market, in case that its first condition is on its own position.
	founder *Ticket
	market  *book
	// joined means that another has come since.
	joined bool
	// restedTo is where the next rebound begins to look for stops.
	restedTo int
}

func (k *carrying) join(id bookID, t *Ticket) *book {
	b := k.books[id]
	if b == nil {
		b = &book{id: id}
		k.books[id] = b
	} else {
		b.joined = true
	}
	b.tickets = append(b.tickets, t)
	return b
}

func (t *Ticket) joinBook() {
	k := &t.chain.carrying
	if t.book = k.join(bookOf(t.order.Spec), t); t.book.joined || !t.guarded() {
		return
	}
	if market := k.traits.marketOf(t.order); market != t.book.id {
		t.book.founder, t.book.market = t, k.join(market, t)
	}
}

// fellows returns the book of the orders that should ride with a guarded ticket.
func (t *Ticket) fellows() *book {
	if b := t.book; b.founder == t && !b.joined {
		return b.market
	}
	return t.book
}

// Route sets a chain's Policy. The orders that came while it had none only now join their books.
func (s *Scheduler) Route(c *Chain, rules *policy.Rules) {
	first := c.Policy == nil && rules != nil
	if c.Policy = rules; first && rules.Guard != (common.Address{}) {
		s.reviewEach(func(other *Chain) bool { return other == c && c.Queued() > 0 })
	}
}

// leaveBook is for any ticket that is gone.
func (t *Ticket) leaveBook() {
	b := t.book
	if b == nil {
		return
	}
	t.chain.carrying.leave(b)
	if b.founder == t {
		t.chain.carrying.leave(b.market)
		b.founder, b.market = nil, nil
	}
}

// leave counts a ticket of a book that is gone.
func (k *carrying) leave(b *book) {
	if b.gone++; b.gone == len(b.tickets) {
		delete(k.books, b.id)
	} else if b.gone > len(b.tickets)/2 {
		b.tickets, b.gone = slices.DeleteFunc(b.tickets, func(u *Ticket) bool { return u.state == gone }), 0
	}
}

// clearFront drops the tickets that are gone from among the first that bringFellows would see. Any number may stand behind one that sleeps.
func (b *book) clearFront() {
	end := 0
	for seen := 0; end < len(b.tickets) && seen < fellowsSeen; end++ {
		if state := b.tickets[end].state; state != gone && state != inHand {
			seen++
		}
	}
	start := end
	for _, t := range slices.Backward(b.tickets[:end]) {
		if t.state != gone {
			start--
			b.tickets[start] = t
		}
	}
	clear(b.tickets[:start])
	b.tickets, b.gone = b.tickets[start:], b.gone-start
}

// bringFellows offers the batch more of the book of a ticket that it has just taken, up to a carrier's worth.
func (s *Scheduler) bringFellows(f *filling, t *Ticket) {
	c, seen, full := t.chain, 0, f.gas+f.carrierGas
	if !t.guarded() && (t.book == nil || c.orderTime == 0) {
		return
	}
	b := t.fellows()
	b.clearFront()
	for _, u := range b.tickets {
		if seen == fellowsSeen || t.guarded() && f.gas > full || !f.takes(t.priority()) {
			return
		}
		if u.state == gone || u.state == inHand {
			continue
		}
		seen++
		if u.state == ready && u.mayJoin(t) && u.due <= t.due+c.profile.BlockTime && u.tag.borrowed < maxBorrowed {
			f.borrowing = true
			s.offer(f, u, true)
			f.borrowing = false
		}
	}
}

// mayJoin reports whether a ready ticket may go ahead of its turn with another. A tag's plain orders keep their order.
func (t *Ticket) mayJoin(other *Ticket) bool {
	return t.guarded() == other.guarded() && (t.guarded() || t == t.tag.first)
}

// repay reports whether a ticket's tag has used its turn already, and then gives that turn up.
func (s *Scheduler) repay(t *Ticket) bool {
	if t.tag.borrowed == 0 || t.state != ready {
		return false
	}
	t.tag.borrowed--
	t.line().serve(t, s.now.Monotonic)
	return true
}
