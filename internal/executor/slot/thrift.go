package slot

import "math"

// A restart's no-ops are many, and no order has asked for them. Raised to the ceiling, they would leave a poor lane unable to trade.
// See journal/fence-within-means.md.

// raisePart is the part of what a lane has beyond its reserve that the first of them may tip. If miners want more, the lane could
// hardly pay for one call. Those behind it share followPart, since no block has yet refused their own tips.
const raisePart, followPart = 8, 32

// affordableTip returns the most that a no-op may tip, as far as that goes.
func (l *Line) affordableTip(s *Slot, v *View) uint64 {
	if !s.Order.FillsFence() || s.Order.Nonce >= v.RestartFence {
		return math.MaxUint64
	}
	spare := above(v.Balance, v.Reserve())
	wei := spare / raisePart
	if s != l.first {
		wei = spare / followPart / max(uint64(v.Next-v.Mined), 1)
	}
	return max(wei/v.withMark(v.NoopGas), v.tipAt(s.Order))
}

// CannotRaiseFence reports whether blocks pass over a restart's no-op that tips all that its lane can afford.
func (l *Line) CannotRaiseFence(v *View) bool {
	s := l.first
	return s != nil && l.passedOver(v) && s.tooLateFor < v.Cursor && outbid(s.Attempt.Fees.Tip) > l.affordableTip(s, v)
}
