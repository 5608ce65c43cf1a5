package soak

import (
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// The judge takes each member of a carrier for a call of its own, with its carrier's slot and hash.

// membersOf returns one call for each member of a transaction, if it is a carrier.
func (c *chainLog) membersOf(t *tx, guard common.Address, data []byte) (members []*tx) {
	carrier, err := carried.Decode(data)
	if err != nil {
		return nil
	}
	for i := range carrier.Members {
		m, member := &carrier.Members[i], new(*t)
		member.seat = &seat{guard, m.Ticket, m.Prerequisite, m.Until, len(m.Conditions), i}
		c.recognize(member, m.Call.To, m.Call.Value, m.Call.Data)
		members = append(members, member)
	}
	return members
}

type seat struct {
	guard                common.Address
	ticket, prerequisite carried.Ticket
	until                uint64
	conditions, place    int
}

// settledBy reports whether a block that was final at a time had used a call's slot, or was past its time as a member.
func (c *court) settledBy(t *tx, at int64) bool {
	if used := c.finalBy(t.slot, at); used || t.seat == nil {
		return used
	}
	final := uint64(sort.Search(len(c.canonical), func(n int) bool { return c.canonical[n].timestamp > t.seat.until })) + c.FinalityDepth
	return final < uint64(len(c.canonical)) && c.reached[final] <= at
}

// addMembers adds a receipt for each member whose call the guard made.
func (b *block) addMembers(t *tx, mined *history.Receipt) {
	members := t.members
	for _, log := range mined.Logs {
		if log.Address != mined.To || len(log.Topics) > 0 || len(members) == 0 {
			continue
		}
		record, err := carried.DecodeRecord(log.Data)
		if err != nil || record.OfUpdate {
			continue
		}
		if record.Outcome.Called() {
			b.add(members[0], record.Outcome == carried.Succeeded, 0)
		}
		members = members[1:]
	}
}

// revertedBehind reports whether the exchange rightly refused a member's call behind others. That ends nothing: it is tried again at the head.
func (c *court) revertedBehind(r receipt) bool {
	return r.tx.seat != nil && r.tx.seat.place > 0 && !r.succeeded && c.Orders[r.tx.order].isRefused(r.fired, r.gateLow)
}

func (s story) carried() bool {
	return slices.ContainsFunc(s.calls, func(t *tx) bool { return t.seat != nil })
}

func (t *tx) sharesTicket(other *tx) bool {
	return t.seat != nil && other.seat != nil && t.seat.guard == other.seat.guard && t.seat.ticket == other.seat.ticket
}

// usedTicketBy reports whether a member's order had succeeded by a block, and can only have used that member's ticket.
func (c *court) usedTicketBy(t *tx, b *block) bool {
	return c.ranBy(t.order, b) && !slices.ContainsFunc(c.stories[t.order].calls, func(other *tx) bool { return !t.sharesTicket(other) })
}

// needsTicket reports whether the guard skips a call unless another order has run.
func (c *court) needsTicket(t *tx, of int) bool {
	return t.seat != nil && slices.ContainsFunc(c.stories[of].calls, func(other *tx) bool { return other.seat != nil && other.seat.ticket == t.seat.prerequisite })
}

// judgeMembers requires what only a guard promises.
func (c *court) judgeMembers(o *Order, end *End) {
	s := c.stories[o.N]
	for _, t := range s.calls {
		if t.seat == nil {
			continue
		}
		c.counts["members of carriers to "+t.seat.guard.Hex()[:8]]++
		if other, taken := c.tickets[t.seat.ticket]; taken && other != o {
			c.fails(o, "shared_ticket", "it also serves %s", other.key())
		}
		c.tickets[t.seat.ticket] = o
		if o.Kind == enforced && t.seat.conditions > 0 {
			c.fails(o, "enforced_on_chain", "its carrier at nonce %d of %s holds its condition", t.nonce, t.from)
		}
		if end != nil && end.Reason != "" && !c.settledBy(t, end.Seen) {
			c.fails(o, "ended_before_final", "it failed as %s at %s, while nonce %d of %s could run it", end.Reason, clock(end.Seen), t.nonce, t.from)
		}
	}
	for _, r := range s.mined {
		if r.tx.seat != nil && r.succeeded && (o.isGated() && r.gateLow || o.isStop() && !r.fired) {
			c.fails(o, "false_condition", "it ran in block %d", r.block.Number)
		}
	}
}

// judgedEnds leaves out the carried tries that an order gave up. They are numbered anew when an earlier one runs, and the audit judges them.
func (c *court) judgedEnds(o *Order, ends []End) []End {
	if !c.stories[o.N].carried() { // A restore may have lost the only record of a carrier that was never sent.
		return slices.DeleteFunc(slices.Clone(ends), func(e End) bool { return e.Carried && c.Lost.overlaps(e.Seen, e.Seen) && c.mayEndUnsent(o, e) })
	}
	ends = slices.DeleteFunc(slices.Clone(ends), func(e End) bool { return e.Rearmed })
	return slices.CompactFunc(ends, func(a, b End) bool { return a.Reason == b.Reason && a.OutOfTurn == b.OutOfTurn })
}

// mayEndUnsent reports whether a try that no node saw can have ended for a reason.
func (c *court) mayEndUnsent(o *Order, e End) bool {
	switch e.Reason {
	case "delayed", "fenced":
		return true
	case "policy":
		return c.faulted(o.Born, e.Seen, func(f Fault) bool { return f.Forbids })
	case "simulation_reverted":
		return c.lapsed(o, o.Born, e.Seen)
	}
	return c.isTrue(o, e)
}
