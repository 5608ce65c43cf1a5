package slot

import "time"

// An estimate of the tip may put blocks above what a no-op can pay. That restarts the count, until the line's time would otherwise be up.
// The first call's no-op then tests it.

// seemsTooDear reports whether the estimate keeps the first slot from the chain.
func (l *Line) seemsTooDear(v *View) bool {
	s := l.first
	return (s.pricedOut(v) || s.offersAll(v)) && v.blockCost() > s.noopLimit(v.NoopGas, v)
}

// offersAll reports whether the slot holds a no-op that can pay no more.
func (s *Slot) offersAll(v *View) bool {
	return !s.isCall() && outbid(v.paid(s.Attempt.Fees)) > s.noopLimit(v.NoopGas, v)
}

// hasFailedTest reports whether blocks have left out such a no-op.
func (s *Slot) hasFailedTest(v *View) bool {
	return s.offersAll(v) && above(v.Cursor, s.Order.Attempts[firstNoop(s.Order)].Checked.Number) >= uint64(v.round())
}

// mustTest reports whether a call is to give way to that no-op.
func (l *Line) mustTest(s *Slot, v *View) bool {
	if s != l.first || !s.mayBeCleared() || !v.Answering || !l.seemsTooDear(v) {
		return false
	}
	return l.sureAge(s, v) >= promise-max(clearing, 3*l.beat.pace(v))
}

// sureAge is the first slot's age, if the estimate is wrong.
func (l *Line) sureAge(s *Slot, v *View) time.Duration { return v.Now - max(s.signedAt, l.surelyFrom) }
