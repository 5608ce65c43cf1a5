package slot

// On a full chain a sound call can run out of time behind our own. Scarce blocks give it only three chances, so none may be wasted.
// See journal/bug-899-seeds-of-markets-and-relays.md.

// A call whose limit is over one part in largePart of a block finds room only near its head.
const largePart = 8

// mayHaveOverflowed reports whether the block that moved the lane stopped at a slot for which it had room. Pools keep only so many of
// a sender's transactions, and may drop the rest in silence.
func (l *Line) mayHaveOverflowed(v *View) bool {
	s := l.first
	return s != nil && l.beat.isScarce(v) && !v.ShowsPool && s.Sent && s.Attempt.Checked.Number < v.Cursor && s.fits(v)
}

// seniorTip returns what the market asks of a call, or a quarter more for the last chances of one that newer calls of ours may pass.
// They do if they tip a few wei more, or if it is large. It goes by the market, so lanes cannot drive each other up.
func (l *Line) seniorTip(s *Slot, v *View) uint64 {
	tip, fees := v.tipAt(s.Order), s.Attempt.Fees
	mayBePassed := fees.Tip < tip || fees.Limit() > v.Head.GasLimit/largePart
	if l.first == nil || !mayBePassed || !l.isLastRaise(s, v) {
		return tip
	}
	return max(tip, min(add(tip, tip/4), l.mostTip(s, v)))
}
