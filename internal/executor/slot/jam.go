package slot

// Jam remembers that a lane is stuck, until its nonce moves. A later excuse, such as a pause or a fee spike, does not show that
// miners will now take its first call. The zero Jam is ready for use.
type Jam struct {
	state jamState
	first *Slot
}

type jamState uint8

const (
	// unwatched has yet to see the lane.
	unwatched jamState = iota
	flowing
	// inherited had been left out for long when this holder came. It is taken to be stuck until a block shows a queue.
	inherited
	jammed
)

// Follow takes a line that has just followed the lane.
func (j *Jam) Follow(l *Line, v *View) {
	moved := l.first != j.first
	switch j.first = l.first; {
	case l.first == nil:
		j.state = flowing
	case l.hasWaited(v) && l.Stuck(v):
		j.state = jammed
	case j.state == unwatched && (l.hasWaited(v) || l.bringsNoBlock(v)):
		j.state = inherited
	case j.state == unwatched, moved && !l.behindNoop(), j.state == inherited && (l.Standing == Queued || l.Standing == Outbid):
		j.state = flowing
	}
}

// Lasts reports whether the lane is to take no orders.
func (j *Jam) Lasts() bool { return j.state >= inherited }

// hasWaited reports whether the first slot has been that for as long as a well-priced transaction may be, whatever the cause.
func (l *Line) hasWaited(v *View) bool {
	usual := v.Profile.InclusionBlocks
	return uint64(l.skips) >= usual || above(v.Cursor, max(l.since, l.first.Order.Attempts[0].Checked.Number)) >= usual
}

// bringsNoBlock is hasWaited by the time, for a chain that makes no block for a call that it shuns.
func (l *Line) bringsNoBlock(v *View) bool {
	return v.mayIdle() && v.Now-l.first.signedAt >= v.blockTimes(v.Profile.InclusionBlocks)
}

// AwaitsFunds reports whether nothing of the line can be mined before a top-up.
func (l *Line) AwaitsFunds(v *View) bool { return l.first != nil && l.first.unfunded(v) }

// IsHeldUp reports whether the first slot is a call that nodes, miners or its check keep from the chain, as opposed to a quota.
func (l *Line) IsHeldUp(v *View) bool {
	s := l.first
	return s != nil && s.isCall() && (s.obstacle(v) != nil || s.Unanswered() || s.pricedOut(v) || s.Sent && l.Stuck(v))
}
