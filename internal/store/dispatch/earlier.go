package dispatch

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxEarlier is the most calls that a holder is given to run ahead of one. A node would not have the gas for more.
const maxEarlier = 256

// noteWanted takes a holder's request for the earlier calls of some slots. The next Progress answers it.
func (l *Leader) noteWanted(ln *laneState, findings []wire.Verdict) {
	var wanted []order.ID
	for i := range findings {
		if findings[i].WantsEarlier {
			wanted = append(wanted, findings[i].Order)
		}
	}
	if p := &ln.chain.progress; len(wanted) > 0 && ln.state.Unmined() > 0 {
		if p.wanted == nil {
			p.wanted = map[order.LaneID][]order.ID{}
		}
		p.wanted[ln.id], ln.toldChain.Cursor = append(p.wanted[ln.id], wanted...), order.BlockRef{}
		l.touch(ln)
	}
}

// earlierCalls returns the lists that a holder has asked for, as far as half a message holds them. It gives none in part.
func (l *Leader) earlierCalls(ln *laneState) (lists []wire.EarlierCalls) {
	wanted := ln.chain.progress.wanted[ln.id]
	if len(wanted) == 0 {
		return nil
	}
	delete(ln.chain.progress.wanted, ln.id)
	slices.Sort(wanted)
	var orders []*order.Order
	byTag := map[order.TagHash][]unminedCall{}
	for o := range l.unmined(ln) {
		if _, found := slices.BinarySearch(wanted, o.ID); found {
			orders, byTag[outlineOf(o).tag] = append(orders, o), nil
		}
	}
	l.findCalls(ln.chain, byTag)
	room := l.cfg.Limits.Bytes / 2
	for _, o := range orders {
		slot := outlineOf(o)
		calls := byTag[slot.tag]
		count, _ := slices.BinarySearchFunc(calls, slot.checked, func(c unminedCall, block uint64) int { return cmp.Compare(c.checked, block) })
		if count > maxEarlier {
			continue
		}
		list := wire.EarlierCalls{Nonce: o.Nonce}
		for _, call := range calls[:count] {
			earlier := l.ledger.At(call.Slot)
			list.Calls = append(list.Calls, wire.EarlierCall{From: call.Lane.Signer, Call: earlier.Call(), Gas: earlier.Newest().Fees.Gas})
		}
		if room -= list.Msgsize(); room < 0 {
			break
		}
		lists = append(lists, list)
	}
	return lists
}

type unminedCall struct {
	order.Slot
	checked uint64
}

// findCalls gives each tag of a map its unmined calls, in the order of their first checks.
func (l *Leader) findCalls(c *chainState, byTag map[order.TagHash][]unminedCall) {
	for _, ln := range c.lanes {
		for i, slot := range l.outlinesUntil(ln, ln.state.Next) {
			if calls, wanted := byTag[slot.tag]; wanted && slot.tag != 0 && !slot.stopped {
				byTag[slot.tag] = append(calls, unminedCall{order.Slot{Lane: ln.id, Nonce: ln.state.Mined + order.Nonce(i)}, slot.checked})
			}
		}
	}
	for _, calls := range byTag {
		slices.SortStableFunc(calls, func(a, b unminedCall) int { return cmp.Compare(a.checked, b.checked) })
	}
}
