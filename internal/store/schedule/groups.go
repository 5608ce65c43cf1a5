package schedule

import (
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The due orders of an exclusive tag or an oco set stand in a row, by priority and then by age, and only the first may go.
// One that waits for something of its own leaves the row meanwhile, and comes back to the same place.

// agreementRetry bounds the wait for news that a block is agreed, which wakes an order only if it is of the same chain.
const agreementRetry = 250 * time.Millisecond

// group is the queue for one of the ledger's groups: an exclusive tag or an oco set.
type group struct {
	name string
	// tickets counts its own, whatever their state. out means that a lane has one.
	tickets int
	out     bool
	// rows are kept by chain, so that a chain that is down holds up only its own orders.
	rows map[uint64]*row
	// kept is how long unconfirmed failures have kept the turn since one of its orders was signed.
	kept time.Duration
	// last is the ticket that was last signed, and lastFrom its address.
	last     *Ticket
	lastFrom common.Address
	// lender, if set, has stepped aside for its silence, and none has been signed since.
	lender *Ticket
	// failedHolders lists those that have left their rows for a failed cross-check, and some that are back.
	failedHolders []*Ticket
	// undoneAt is when a reorg last undid one of its orders.
	undoneAt time.Duration
}

type tickets = btree.BTreeG[*Ticket]

// row holds the tickets that want a group's turn on one chain. Those that are stayed wait for a final block.
type row struct{ waiting, stayed *tickets }

// seat is a ticket's membership of a group. in is the part of its row that holds it, or nil.
type seat struct {
	*group
	*row
	in *tickets
}

// aheadInRow orders the tickets of one group. One that is overdue stands among the urgent ones.
func (t *Ticket) aheadInRow(u *Ticket) bool {
	if front := t.inFront(); front != u.inFront() {
		return front
	} else if front {
		return t.older(u)
	}
	return t.servedSooner(u)
}

func (t *Ticket) inFront() bool { return t.overdue || t.priority() == order.Urgent }

// servedSooner orders tickets by priority, and then by age.
func (t *Ticket) servedSooner(u *Ticket) bool {
	if t.priority() != u.priority() {
		return t.outranks(u)
	}
	return t.older(u)
}

func (t *Ticket) outranks(u *Ticket) bool {
	return slices.Index(serviceOrder[:], t.priority()) < slices.Index(serviceOrder[:], u.priority())
}

// staysBehind reports whether a ticket must wait with one that is stayed. Each order that passes that one begins its wait
// anew, so only those may that cannot bear so long a wait themselves.
func (t *Ticket) staysBehind(u *Ticket, now order.Time) bool {
	expires := t.order.Deadline != 0 && t.order.Deadline.Sub(now) < overdueAfter*t.chain.finalityTime()
	pressing := t.order.Spec.Trigger != nil || t.priority() == order.Urgent && (!u.overdue || expires)
	asPressing := u.priority() == order.Urgent || u.order.Spec.Trigger != nil
	return u.aheadInRow(t) && (u.outranks(t) || !pressing || asPressing && u.soonBack())
}

// tookTurnBefore reports whether a ticket has an open try that one which is stayed may need it to repeat: one that is not
// mined, or that the other's own try follows. Any other ends by itself, and each repeat would begin the other's wait anew.
func (t *Ticket) tookTurnBefore(u *Ticket) bool {
	return slices.ContainsFunc(t.order.Tries, func(try order.Try) bool {
		return try.Open && (try.Inclusion.Outcome == 0 || u.order.HasOpenTry())
	})
}

// joinGroups gives a new ticket its seats. That of its oco set is first, so that it does not hold its tag while it waits for the set.
func (s *Scheduler) joinGroups(t *Ticket) {
	for _, name := range slices.Backward(ledger.Groups(t.order.Spec)) {
		g := s.groups[name]
		if g == nil {
			g = &group{name: name, rows: map[uint64]*row{}}
			s.groups[name] = g
		}
		if g.rows[t.chain.id] == nil {
			g.rows[t.chain.id] = &row{ledger.NewTree((*Ticket).aheadInRow), ledger.NewTree((*Ticket).aheadInRow)}
		}
		g.tickets++
		t.seats = append(t.seats, seat{group: g, row: g.rows[t.chain.id]})
	}
	if t.named() {
		t.chain.named.Set(t)
	}
}

// tagSeat is for an exclusive order.
func (t *Ticket) tagSeat() *seat { return &t.seats[len(t.seats)-1] }

// belongs returns the part of a row in which a ticket's state puts it, or nil.
func (t *Ticket) belongs(at *seat) *tickets {
	switch {
	case t.state == ready, t.state == passedOver, t.state == inHand, t.state == asleep && t.nap.keepsTurn, t.state == parked && t.parkedAt == at:
		return at.waiting
	case t.awaitsCheck() && t.silence.keepsPlace:
		return at.waiting
	case t.state == stayed && t.parkedAt == at:
		return at.stayed
	}
	return nil
}

// reseat follows a change of a ticket's state. If the ticket was the first of a row and has left it, the next is woken.
func (s *Scheduler) reseat(t *Ticket) {
	for i := range t.seats {
		at := &t.seats[i]
		from, to := at.in, t.belongs(at)
		if from == to {
			continue
		}
		led := first(from) == t
		at.in = to
		if from != nil {
			from.Delete(t)
		}
		if to != nil {
			to.Set(t)
		}
		if led && to == nil {
			s.wakeFirst(at.stayed)
		}
		if led && to != at.waiting {
			s.wakeFirst(at.waiting)
		}
	}
}

func first(of *tickets) (t *Ticket) {
	if of != nil {
		t, _ = of.Min()
	}
	return t
}

func (s *Scheduler) wakeFirst(of *tickets) {
	if t := first(of); t != nil && t.parkedAt != nil {
		s.enter(t, ready)
	}
}

// stir has the first of each of a group's rows look again, so a long row costs one wake-up for each change.
func (s *Scheduler) stir(g *group) {
	if g.out {
		return
	}
	for _, chainID := range slices.Sorted(maps.Keys(g.rows)) {
		s.wakeFirst(g.rows[chainID].stayed)
		s.wakeFirst(g.rows[chainID].waiting)
	}
	if g.tickets == 0 {
		delete(s.groups, g.name)
	}
}

// groupsChanged takes a change of an order that may have held a turn.
func (s *Scheduler) groupsChanged(old, o *order.Order) {
	for _, name := range ledger.GroupsOfTries(old) {
		if g := s.groups[name]; g != nil {
			if undone(old, o) {
				g.undoneAt = s.now.Monotonic
				s.recallHolders(g)
			}
			if o.HasSlot() && !old.HasSlot() {
				g.kept, g.lender = 0, nil
			}
			s.stir(g)
		}
	}
}

// markOut records whether a lane has an order. Two of one group are never out together, since the ledger would refuse the
// second and with it the rest of its batch.
func (s *Scheduler) markOut(t *Ticket, out bool) {
	for _, at := range t.seats {
		at.out = out
		s.stir(at.group)
	}
}

// turnOf returns what a lane needs to check an order whose turn it is. Otherwise it returns in what state the order waits, and in which group, if any.
func (s *Scheduler) turnOf(t *Ticket) (item wire.Item, at *seat, waits state) {
	item, blockedBy := s.ledger.ItemThrough(t.order, t.guard)
	if blockedBy == ledger.ForFinality {
		return item, nil, asleep
	}
	for i := range t.seats {
		at = &t.seats[i]
		next, blocked := first(at.waiting), blockedBy == at.name
		switch {
		case at.out, next != nil && next.aheadInRow(t):
			return item, at, parked
		case blocked && (t.order.Spec.OCO != "" && i == 0 || s.ledger.InFlight(t.order.Spec)):
			return item, at, parked
		case blocked && s.ledger.Unagreed(t.order.Spec):
			return item, at, asleep
		case blocked, at.stayed.Len() > 0 && !t.tookTurnBefore(first(at.stayed)) && t.staysBehind(first(at.stayed), s.now.Wall):
			return item, at, stayed
		}
	}
	return item, nil, 0
}

// park sets a ticket aside until its group's turn may have come.
func (s *Scheduler) park(t *Ticket, at *seat, waits state) {
	if waits == asleep { // No order changes when a block becomes agreed, so its chain's next report wakes it.
		s.sleep(t, nap{reason: wire.ForSibling, until: s.now.Monotonic + agreementRetry, block: t.chain.state.Cursor.Number, keepsTurn: true})
		return
	}
	s.move(t, waits)
	t.parkedAt = at
	s.reseat(t)
	t.chain.holding.note(first(at.stayed))
}

// Ahead returns the key of the unsigned order whose turn a queued one waits for, or "".
func (s *Scheduler) Ahead(id order.ID) string {
	t := s.tickets[id]
	if t == nil || t.parkedAt == nil {
		return ""
	}
	if u := first(t.parkedAt.in); u != t {
		return u.Key()
	}
	return ""
}

// Guard returns the guard through which a queued order is to go, or zero.
func (s *Scheduler) Guard(id order.ID) common.Address {
	if t := s.tickets[id]; t != nil {
		return t.guard
	}
	return common.Address{}
}
