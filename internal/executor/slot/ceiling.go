package slot

import (
	"math"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// If miners want more than any call may pay, clearing a nonce helps no order and costs one a try. A first try's no-op finds that out.
// After it, one that only clears the way pays no more than a call may, and so waits as calls do.
// See journal/bug-165-tip-over-the-ceiling.md.

// mostTip returns how far a slot's tip may be raised past the market's.
func (l *Line) mostTip(s *Slot, v *View) uint64 {
	whole := above(v.Ceilings.Call, v.Head.BaseFee)
	switch {
	case s.isCall() && !l.wantsLastTenth(s, whole, v):
		return underbid(whole) // Its no-op has to outbid it.
	case s.isCall(), s.onlyClearsTheWay() && (s.Order.IsLaterTry() || l.previous != nil && v.outpriced(l.previous)):
		return whole
	}
	return math.MaxUint64
}

// wantsLastTenth reports whether the endpoints, or a no-op that was mined, point to a tip that takes nearly all that a call may offer.
func (l *Line) wantsLastTenth(s *Slot, whole uint64, v *View) bool {
	nearlyAll := func(tip uint64) bool { return tip > underbid(whole) && tip <= whole }
	endedSo := func(attempts []order.Attempt) bool {
		return len(attempts) > 0 && nearlyAll(attempts[len(attempts)-1].Fees.Tip)
	}
	tries := s.Order.Tries
	return nearlyAll(v.Hint) || l.previous != nil && endedSo(l.previous.Attempts) || len(tries) > 0 && endedSo(tries[len(tries)-1].Attempts)
}

// onlyClearsTheWay reports whether the slot has a no-op because its call was not mined, and not because that must not run.
func (s *Slot) onlyClearsTheWay() bool {
	why := s.Order.Failure
	return why != nil && (why.Reason.IsForTime() || why.Reason == order.FeeLimit) && !s.Order.Ended() && !s.Order.FillsFence()
}

// paid returns what an attempt would pay for a gas now.
func (v *View) paid(fees order.Fees) uint64 { return min(fees.Cap, add(v.Head.BaseFee, fees.Tip)) }

// underTheOffer reports whether a call pays the whole ceiling, and that is less than blocks with room are believed to want.
func (s *Slot) underTheOffer(v *View) bool {
	paid := v.paid(s.Attempt.Fees)
	return paid >= v.Ceilings.Call && add(v.Head.BaseFee, v.Prices.Suggested) > paid && !v.minedOurs()
}

// outpriced reports whether an order's no-op was raised to more than any call may pay.
func (v *View) outpriced(o *order.Order) bool {
	raised := len(o.Attempts) > 1 && o.Attempts[len(o.Attempts)-2].Kind == order.Noop
	return raised && v.paid(o.Newest().Fees) > v.Ceilings.Call
}
