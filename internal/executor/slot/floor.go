package slot

import (
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// floor is a tip that the chain has shown that it wants, for the slots below a nonce.
type floor struct {
	tip   uint64
	below order.Nonce
	// noopsOnly marks a tip that a no-op paid, which may be its whole ceiling.
	noopsOnly bool
}

// tipFor returns the tip that the market asks of a slot.
func (l *Line) tipFor(s *Slot, v *View) uint64 {
	if !s.isCall() {
		return l.noopTip(s, v)
	}
	if f := l.floor; s.Order.Nonce < f.below && !f.noopsOnly {
		return max(l.seniorTip(s, v), min(f.tip, l.mostTip(s, v)))
	}
	return l.seniorTip(s, v)
}

// noopTip is tipFor for a slot's no-op. One that has a single block cannot find out for itself, so it offers what a no-op ahead of it came to.
func (l *Line) noopTip(s *Slot, v *View) uint64 {
	var shown uint64
	if s.Order.Nonce < l.floor.below {
		shown = l.floor.tip
	}
	if l.first != nil && l.beat.isScarce(v) && l.isLastTurn(s, v) {
		if l.beat.holdsOnlyTwo(v) { // Its call may have had no raise.
			shown = max(shown, times(max(v.tipAt(s.Order), v.Prices.Suggested), farAbove))
		}
		if s != l.first && !l.first.isCall() {
			shown = max(shown, l.first.Attempt.Fees.Tip)
		}
		if l.behindNoop() && l.previous.Newest().Checked.Number > s.Order.Attempts[0].Checked.Number {
			shown = max(shown, l.previous.Newest().Fees.Tip)
		}
	}
	return max(v.tipAt(s.Order), min(shown, l.affordableTip(s, v), above(s.funds(order.Noop, v)/v.withMark(v.NoopGas), v.Head.BaseFee)))
}

// trailsNoop reports whether a no-op offers less than one ahead of it, and has no block to spare for being left out.
func (l *Line) trailsNoop(s *Slot, v *View) bool {
	return !s.isCall() && l.beat.isScarce(v) && l.noopTip(s, v) > outbid(max(s.Attempt.Fees.Tip, v.tipAt(s.Order)))
}

// belowFloor reports whether a call offers less than the chain has shown that it wants.
func (l *Line) belowFloor(s *Slot, v *View) bool {
	return s.Order.Nonce < l.floor.below && !l.floor.noopsOnly && outbid(s.Attempt.Fees.Tip) <= min(l.floor.tip, l.mostTip(s, v))
}

// Refused looks at a slot that a node may have refused as too cheap, behind an open slot or nil. If the chain shows
// what it wants, every open slot is to offer that, and Refused reports it.
func (l *Line) Refused(s, before *Slot, v *View) bool {
	if s.Complaint != chain.Cheap || s.Sent || s.Attempt.Fees.Cap < v.Head.BaseFee {
		return false
	}
	was := l.floor
	switch tip := s.Attempt.Fees.Tip; {
	case v.Hint > tip:
		l.floor = floor{tip: v.raised(tip), below: v.Next}
	case before != nil && before.Sent:
		l.learnFloor(before.Order, s, v)
	case before == nil && l.previous != nil:
		l.learnFloor(l.previous, s, v)
	}
	return l.floor != was
}

// learnFloor takes a slot that the chain will not have, behind one that it took. If that one needed a higher tip, the chain
// wants more than the market shows. So every open slot offers as much, and does not have to find out for itself.
func (l *Line) learnFloor(before *order.Order, s *Slot, v *View) {
	last := before.Newest()
	// A no-op's tip may be far more than it needed, so a call offers as much only when it would otherwise be given up.
	isLastChance := noopWasRaised(before) && l.age(s, v)+v.blockTimes(uint64(v.round())) >= patience
	switch {
	case len(before.Attempts) == 1 || before.Nonce+1 != s.Order.Nonce || last.Fees.Tip <= s.Attempt.Fees.Tip:
	case last.Kind != order.Noop, isLastChance && l.beat.isScarce(v): // Slow blocks leave those behind it no chance of their own.
		l.floor = floor{tip: last.Fees.Tip, below: v.Next}
	case !s.isCall():
		l.floor = floor{tip: last.Fees.Tip, below: v.Next, noopsOnly: true}
	case isLastChance:
		l.floor = floor{tip: last.Fees.Tip, below: s.Order.Nonce + 1}
	}
}
