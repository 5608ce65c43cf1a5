package ledger

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Tickets keep tries apart and in turn only within one guard. So a try goes before finality only if all that it is tied to, and
// that is not final, went by its own route: its earlier tries, its oco set, its tag and its prerequisite.

// ForFinality is what an order waits for that is tied to a try on another route. It is the name of no group.
const ForFinality = "finality"

// leadsAfterNoops is how many of an order's carriers may stick before it must lead the next. That parts it from its companions,
// of which one may be a call that no miner takes.
const leadsAfterNoops = 2

// secondTicketFrom is the version from which a member can follow both its prerequisite and the order ahead in its tag.
const secondTicketFrom = 7

// route is one guard.
type route struct {
	chainID uint64
	guard   common.Address
}

func (r route) has(slot order.Slot, seat *order.Seat) bool {
	return seat != nil && r == route{slot.Lane.ChainID, seat.Guard}
}

// ItemThrough is Item for a try through a guard. With the zero address it is Item.
func (l *Ledger) ItemThrough(o *order.Order, guard common.Address) (item wire.Item, blockedBy string) {
	if guard == (common.Address{}) {
		return l.Item(o)
	}
	item, _, blockedBy = l.guardedItem(o, guard)
	return item, blockedBy
}

// guardedItem also returns the exclusive order that the try must follow, or zero.
func (l *Ledger) guardedItem(o *order.Order, guard common.Address) (item wire.Item, follows order.ID, blockedBy string) {
	spec, r := o.Spec, route{o.Spec.ChainID, guard}
	item = wire.Item{Order: o.ID, Spec: o.SpecToSign(), Tickets: order.Tickets{Own: o.Ticket}, Leads: mustLead(o)}
	item.Deadline = l.deadlineToCarry(o)
	if findTry(o, func(t *order.Try) bool { return t.Open && !r.has(t.Slot, t.Seat) }) >= 0 {
		return item, 0, ForFinality
	}
	before, dependency := l.prerequisite(spec)
	if before != nil && l.mayBeUndone(before) || dependency != order.Met && !l.succeededOn(r, before) {
		return item, 0, ForFinality
	} else if dependency == order.Met {
		before = nil
	}
	if spec.OCO != "" {
		g := l.group(ocoGroup(spec))
		item.Tickets.Set = g.Ticket
		if !l.setLetsGo(g, r) || l.doubtedMember(ocoGroup(spec)) != nil {
			return item, 0, ocoGroup(spec)
		}
	}
	if spec.Exclusive {
		g := l.group(tagGroup(spec))
		item.Turn = g.Turns
		ahead, itsTurn := l.aheadInTag(g, o, r)
		switch {
		case !itsTurn:
			return item, 0, tagGroup(spec)
		case ahead == nil:
		case before == nil || before.ID == ahead.ID:
			before, follows = ahead, ahead.ID
		case max(l.version, l.Version()) < secondTicketFrom:
			return item, 0, ForFinality
		default:
			item.Tickets.Second, item.After = before.Ticket, []order.Slot{before.Slot()}
			before, follows = ahead, ahead.ID
		}
	}
	if before != nil {
		item.Tickets.Prerequisite, item.After = before.Ticket, append(item.After, before.Slot())
	}
	return item, follows, ""
}

// deadlineToCarry returns an order's default deadline once a carrier could outlast it, or else zero. A distant one is left out,
// so that orders without an expiry still run on a chain whose clock is ahead, as a test chain's may be.
func (l *Ledger) deadlineToCarry(o *order.Order) order.Time {
	const near = 10 * time.Minute
	if !l.sumsTries() || o.Spec.ExpiresAt != 0 || o.Deadline > l.now.Add(near) {
		return 0
	}
	return o.Deadline
}

// mustLead reports whether an order's next try has to be the first of its carrier, where a revert is its own.
func mustLead(o *order.Order) bool {
	reverted := findTry(o, func(t *order.Try) bool { return t.Inclusion.RanInVain() }) >= 0
	return reverted || countTries(o, (*order.Try).CountsAsNoop) >= leadsAfterNoops
}

// succeededOn reports whether an order, which may be nil, has used its ticket on a guard, in a block that is whole and agreed.
func (l *Ledger) succeededOn(r route, o *order.Order) bool {
	if o == nil || !succeeded(o) || !r.has(o.Slot(), o.Seat) || amends(o).Undone {
		return false
	}
	return !l.inUnagreedBlock(o) && o.Inclusion.Block.Number <= l.chains[r.chainID].Cursor.Number
}

// lastCarried returns a group's Last while any of its carriers is not final, or else nil.
func (l *Ledger) lastCarried(g group) *order.Order {
	if g.Last == 0 || len(l.notFinal(g.Slots)) == 0 {
		return nil
	}
	return l.order(g.Last)
}

// lastInTurn is lastCarried for a tag. From version 7 it goes back past those with no try left, to an earlier one that has tried again.
func (l *Ledger) lastInTurn(g group) *order.Order {
	const mostPassed = 256
	last := l.lastCarried(g)
	for i := 0; i < mostPassed && last != nil && max(l.version, l.Version()) >= secondTicketFrom; i++ {
		seat := vacatedSeat(last)
		if seat == nil || seat.Follows == 0 {
			break
		}
		last = l.order(seat.Follows)
	}
	return last
}

// vacatedSeat returns an order's newest seat if none of its tries has run or can, and otherwise nil.
func vacatedSeat(o *order.Order) *order.Seat {
	if o.HasOpenTry() || o.State == order.Confirmed || o.HasSlot() && !o.Ended() {
		return nil
	}
	newest := o.Seat
	for i := range o.Tries {
		if seat := o.Tries[i].Seat; seat != nil && (newest == nil || seat.Carrier > newest.Carrier) {
			newest = seat
		}
	}
	return newest
}

// onRoute reports whether all of a group's slots that are not final are carriers to one guard.
func (l *Ledger) onRoute(g group, r route) bool {
	return !slices.ContainsFunc(l.notFinal(g.Slots), func(slot order.Slot) bool { return r != route{slot.Lane.ChainID, g.Guard} })
}

// setLetsGo reports whether another member of an oco set may be carried. The set's ticket would skip it behind one that is on its way
// or has run, so it waits for those only to save the gas.
func (l *Ledger) setLetsGo(g group, r route) bool {
	if g.Won || !l.onRoute(g, r) {
		return false
	}
	last := l.lastCarried(g)
	return last == nil || !last.IsMember() || last.Seat.Tickets.Set != g.Ticket || isMiss(last.Inclusion)
}

// aheadInTag reports whether an exclusive order may be carried, and returns the order whose success it must then name, if there is one.
// An order with an open try keeps the turn that it took, since those behind it name its ticket.
func (l *Ledger) aheadInTag(g group, o *order.Order, r route) (ahead *order.Order, itsTurn bool) {
	if !l.onRoute(g, r) {
		return nil, false
	}
	ahead = l.lastInTurn(g)
	if kept := turnKept(o); kept != nil {
		ahead = l.order(kept.Follows)
	}
	switch {
	case ahead == nil:
		return nil, true
	case !ahead.Spec.Exclusive: // A revision has taken it out of the turns, so its success says nothing of those before it.
		return nil, false
	case ahead.State == order.Confirmed:
		return nil, true
	}
	return ahead, l.succeededOn(r, ahead)
}

// turnKept returns the seat of an open try that an order had as an exclusive one, or nil.
func turnKept(o *order.Order) *order.Seat {
	if i := findTry(o, func(t *order.Try) bool { return t.Open && termsOf(o, t).Exclusive }); i >= 0 {
		return o.Tries[i].Seat
	}
	return nil
}

// termsOf returns the revision for which one of an order's open tries was signed.
func termsOf(o *order.Order, try *order.Try) *order.Spec {
	if try.Terms != nil {
		return try.Terms.Spec
	}
	return o.NewestSpec()
}

// GroupsOfTries is Groups for an order's terms, and for those of each revision whose slot may not be final.
func GroupsOfTries(o *order.Order) []string {
	names := Groups(o.Spec)
	for i := range o.Tries {
		if terms := termsOf(o, &o.Tries[i]); terms != o.Spec {
			names = append(names, Groups(terms)...)
		}
	}
	return names
}

// noteRoute edits a group in which an order has just got a slot.
func (g *group) noteRoute(name string, o *order.Order) {
	switch {
	case !o.IsMember():
		g.Guard, g.Last = common.Address{}, 0
	case name != tagGroup(o.Spec):
		g.Guard, g.Last, g.Ticket = o.Seat.Guard, o.ID, o.Seat.Tickets.Set
	case turnKept(o) == nil:
		g.Guard, g.Last = o.Seat.Guard, o.ID
	}
}

// followsMember reports whether an order's prerequisite is in a carrier that is not final.
func (l *Ledger) followsMember(spec *order.Spec) bool {
	p, dependency := l.prerequisite(spec)
	return dependency == order.Ticketed || dependency == order.Provisional && p.IsMember()
}
