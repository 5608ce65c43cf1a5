package soak

import (
	"math"
	"slices"
)

// judgeTurn requires an order to run only after its prerequisite, unless no sender could have prevented that. It must then say so.
func (c *court) judgeTurn(o *Order, end *End) {
	if !o.follows() || !c.ran(o.N) {
		return
	}
	s, inTurn, says := c.stories[o.N], c.ranBefore(o.N^1, o.N), end != nil && end.OutOfTurn
	switch {
	case inTurn && says:
		c.fails(o, "out_of_turn", "it says so, and ran after its prerequisite")
	case inTurn:
	case says && c.minersChose(o):
		c.counts["out of turn by the miners' choice"]++
	case says && c.Lost.overlaps(s.mined[0].tx.arrived, s.mined[0].tx.arrived) && c.ranInOrphan(o.N^1):
		c.counts["out of turn in the lost history"]++
	default:
		c.fails(o, "out_of_turn", "it ran in block %d%s, says so: %t, and its prerequisite has the ends %v", s.mined[0].block.Number, c.where(s), says, c.Orders[o.N^1].Ends)
	}
}

// minersChose reports whether a node had taken an order's no-op before it took the one that replaced its prerequisite, or the
// chain had mined it when a further reorg put the call in its place.
func (c *court) minersChose(o *Order) bool {
	calls := c.stories[o.N^1].calls
	if len(calls) == 0 || !c.ranInOrphan(o.N^1) {
		return false
	}
	own, released := c.stories[o.N].mined[0].tx.slot, c.firstNoop(calls[0].slot)
	for _, b := range c.blocks {
		if slices.ContainsFunc(b.mined, func(r receipt) bool { return r.tx.slot == own && r.tx.call == 0 }) {
			return true
		}
	}
	return released != math.MaxInt64 && c.firstNoop(own) < released
}

// firstNoop returns when a node first took a no-op for a slot. One that was refused or lost has displaced nothing.
func (c *court) firstNoop(at slot) int64 {
	first := int64(math.MaxInt64)
	for _, t := range c.txs {
		if t.slot == at && t.call == 0 && t.kept != 0 {
			first = min(first, t.kept)
		}
	}
	return first
}

// wasFinal reports whether an order had succeeded in a block that was final at a time.
func (c *court) wasFinal(n int, at int64) bool {
	if !c.ran(n) {
		return false
	}
	final := c.stories[n].mined[0].block.Number + c.FinalityDepth
	return final < uint64(len(c.canonical)) && c.reached[final] <= at
}

// ranInOrphan reports whether an order succeeded in a block that a reorg removed.
func (c *court) ranInOrphan(n int) bool {
	for _, b := range c.stories[n].ranIn {
		if b.Number >= uint64(len(c.canonical)) || c.canonical[b.Number] != b {
			return true
		}
	}
	return false
}
