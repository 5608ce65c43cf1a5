package slot

import (
	"github.com/kestrel-perps/kestrel/internal/order"
)

// mostTip returns how far a slot's tip may be raised past the market's.
func (l *Line) mostTip(s *Slot, v *View) uint64 {
	whole := above(v.Ceilings.Call, v.Head.BaseFee)
	switch {
	case s.isCall() && !l.wantsLastTenth(s, whole, v):
		return underbid(whole) // Its no-op has to outbid it.
	case s.isCall():
		return whole
	}
	return l.affordableTip(s, v)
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

// paid returns what an attempt would pay for a gas now.
func (v *View) paid(fees order.Fees) uint64 { return min(fees.Cap, add(v.Head.BaseFee, fees.Tip)) }

// underTheOffer reports whether a call pays the whole ceiling, and that is less than blocks with room are believed to want.
func (s *Slot) underTheOffer(v *View) bool {
	paid := v.paid(s.Attempt.Fees)
	return paid >= v.Ceilings.Call && add(v.Head.BaseFee, v.Prices.Suggested) > paid && !v.minedOurs()
}

// Outpriced reports whether the lane's last nonce took a no-op that tipped more than any call may. Miners may still want that much.
// See journal/bug-165-tip-over-the-ceiling.md.
func (l *Line) Outpriced(v *View) bool {
	o := l.previous
	if o == nil || o.Newest().Kind != order.Noop {
		return false
	}
	wasShunned := o.SignedIn >= delaysVersion && o.Failure != nil && o.Failure.Reason == order.Unincludable // It only had to outbid its call.
	// One slow block that passes over a no-op sends it to its ceiling, so that shows nothing until it happens again.
	mayBeChance := l.beat.isScarce(v) && !o.IsLaterTry() && !o.IsCarrier() // A carrier does not show delayed tries.
	return !wasShunned && !mayBeChance && v.paid(o.Newest().Fees) > v.Ceilings.Call
}
