package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// An order's check may have passed only because an earlier call of its tag had run. If a reorg undoes both, and the earlier is slow to
// come back, the order's try is given up, and its next check is false through no fault of its own. So it remembers such calls,
// its forerunners, and a false check ends it only once they are over.

// maxForerunners bounds what one order remembers.
const maxForerunners = 16

// unminedCalls lists each tag's unmined calls on a chain. It is made at most once in a command, since a line gets its no-ops together.
func (l *Ledger) unminedCalls(c *chain) map[string][]*order.Order {
	if l.unminedByTag[c.ID] != nil {
		return l.unminedByTag[c.ID]
	}
	byTag := map[string][]*order.Order{}
	for _, ln := range c.lanes {
		for nonce := ln.Mined; nonce < ln.Next; nonce++ {
			for _, o := range l.callsIn(ln, nonce) {
				tag := order.Tag(o.Spec.Key)
				byTag[tag] = append(byTag[tag], o)
			}
		}
	}
	if l.unminedByTag == nil {
		l.unminedByTag = map[uint64]map[string][]*order.Order{}
	}
	l.unminedByTag[c.ID] = byTag
	return byTag
}

// callsIn returns the open orders that wait for an unmined slot.
func (l *Ledger) callsIn(ln *lane, nonce order.Nonce) []*order.Order {
	switch o := l.inSlot(ln, nonce); {
	case o == nil || o.Ended():
		return nil
	case o.IsCarrier():
		return slices.DeleteFunc(l.members(o), func(member *order.Order) bool { return !waitsFor(member, o) })
	default:
		return []*order.Order{o}
	}
}

// noteForerunners edits an order that is getting a no-op. Only its first try counts, so that no two orders wait for each other.
func (l *Ledger) noteForerunners(o *order.Order) {
	if len(o.Tries) == 0 && o.MayOutbidNoop() {
		l.listForerunners(o, o.Attempts[0].Checked.Number)
	}
}

// listForerunners edits an order whose first try was checked on a block.
func (l *Ledger) listForerunners(o *order.Order, checked uint64) {
	tag, c := order.Tag(o.Spec.Key), l.chains[o.Spec.ChainID]
	if tag == "" || o.Spec.Trigger != nil || c == nil {
		return
	}
	o.Forerunners = nil
	for _, other := range l.unminedCalls(c)[tag] {
		if other.Attempts[0].Checked.Number < checked {
			o.Forerunners = append(o.Forerunners, other.ID)
		}
		if len(o.Forerunners) == maxForerunners {
			return
		}
	}
}

// Forerunners returns those of an order's forerunners that may yet make a check pass which has failed at a block.
func (l *Ledger) Forerunners(o *order.Order, checked uint64) (awaited []order.Predecessor) {
	for _, id := range o.Forerunners {
		switch other := l.order(id); {
		case succeeded(other) && other.Inclusion.Block.Number > checked:
			awaited = append(awaited, order.Predecessor{Order: id}) // It is in another block than this, so the check is repeated.
		case other.State > order.Waiting && !other.Ended():
			awaited = append(awaited, order.Predecessor{Order: id, Block: blockOf(other)})
		}
	}
	return awaited
}
