package slot

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// A line is planned back from the promise. Its last blocks are kept for no-ops in place of all its calls. Until then the calls take
// turns as the first, so that a few stuck ones cost the others nothing. See journal/wall-clock.md.

const (
	// promise is how long a gap may last, and the last clearing of that is kept for no-ops.
	promise, clearing = 60 * time.Second, 20 * time.Second
	// A call may block its lane for patience, which holds at least patientRounds.
	patience      = 25 * time.Second
	patientRounds = 3
	// turn is how long a call that has used up its patience behind others gets as the first, if that holds two blocks.
	turn = 5 * time.Second
	// owedTurns is how many stuck calls must cost the sound ones behind them nothing, on quick blocks.
	owedTurns = 3
)

// spareBlocks returns how many more blocks a slot's call may wait for, before those that are kept for its no-op.
func (l *Line) spareBlocks(s *Slot, v *View) int {
	if l.isTakingTurns(v) {
		return l.blocksBefore(clearing/2, s, v)
	}
	return l.plannedBlocks(s, v)
}

// plannedBlocks is spareBlocks without the time that turns may borrow.
func (l *Line) plannedBlocks(s *Slot, v *View) int {
	if l.isFlowing(v) || l.first != nil && l.first.Unanswered() && !l.first.MayBeRecalled() { // Its no-op would outlast an outage.
		return l.blocksBefore(clearing/2, s, v)
	}
	return l.blocksBefore(clearing, s, v)
}

// blocksBefore returns how many blocks come before only so much of a slot's 60 s is left, and at least a block.
func (l *Line) blocksBefore(kept time.Duration, s *Slot, v *View) int {
	pace := l.beat.pace(v)
	return int((promise-l.ageAtBlock(s, v))/pace - max(kept/pace, 1))
}

// isFlowing reports whether quick blocks are still taking the lane's calls, which are then only in a queue.
func (l *Line) isFlowing(v *View) bool {
	return l.first != nil && l.first.isCall() && !l.behindNoop() && l.movedAt != 0 && v.Now-l.movedAt < turn && !l.beat.isScarce(v)
}

// isTakingTurns reports whether a line is still owed turns, and its last no-op has shown that half of the clearing is enough for the rest.
func (l *Line) isTakingTurns(v *View) bool {
	pace := l.beat.pace(v)
	isOwed := l.cleared < owedTurns || l.cleared == owedTurns && l.skips < max(v.round(), leastSkips)
	return l.first != nil && isOwed && v.QuotaTime <= turn && l.noopBlocks != 0 && time.Duration(l.noopBlocks+1)*pace < clearing/2
}

// ageAtBlock returns a slot's age at the newest block. Nothing is gained by giving a call up between two.
func (l *Line) ageAtBlock(s *Slot, v *View) time.Duration {
	if v.mayIdle() { // A block that does not come counts too.
		return l.age(s, v) - min(v.Now-l.at, v.Profile.BlockTime+time.Second)
	}
	return l.age(s, v) - l.beat.elapsed(v)
}

// isLastTurn reports whether a slot's no-op must go now, if it is to be mined before the calls behind it run out of time.
func (l *Line) isLastTurn(s *Slot, v *View) bool {
	return l.plannedBlocks(s, v) <= int(max(turn/l.beat.pace(v), 1))
}

// isLastRaise reports whether slow blocks leave a call time for no raise after this one.
func (l *Line) isLastRaise(s *Slot, v *View) bool {
	return l.beat.isScarce(v) && l.spareBlocks(s, v) <= 2
}

// isDue reports whether a slot has used up its patience. A call that holds up its whole chain has none, and gets only its turn.
func (l *Line) isDue(s *Slot, v *View) bool {
	return l.hadPatience(s, v) || v.HoldsUpChain && s == l.first && s.isCall() && l.ageAtBlock(s, v) >= turn
}

func (l *Line) hadPatience(s *Slot, v *View) bool {
	return l.ageAtBlock(s, v) >= patience || l.isLastTurn(s, v)
}

// overdue reports whether a call is to give way to a no-op, for the promise's sake.
func (l *Line) overdue(s *Slot, v *View) bool {
	switch {
	case l.first == nil || v.Paused && !s.Order.Ended():
		return false
	case !l.isDue(s, v) || !l.hadItsBlocks(s, v) || l.asksAgain(v):
		return false
	case s.Ignored && s.unanswered.last < l.dueAt: // An outage may have just ended, so it is sent once more.
		return false
	case s == l.first && l.hadTurn(v):
		return true
	case l.suspectsOutage(s, v):
		return false
	case l.spareBlocks(s, v) <= 0, s == l.first && l.mustMakeWay(v):
		return true
	}
	// It needs no turn to show that it would block as soon as the first's no-op is mined.
	wouldBlock := s.obstacle(v) != nil && v.Now >= s.GraceUntil && (!s.AwaitedTag || l.isLastTurn(s, v)) || s.singledOut()
	return wouldBlock && (!l.first.isCall() && !l.first.spurned || l.behindNoop() && s.singledOut())
}

// MayBeRecalled reports whether the slot's call could outbid a no-op. It cannot if it was signed before version 6, or has ended.
func (s *Slot) MayBeRecalled() bool { return s.Order.SignedIn != 0 && !s.Order.Ended() }

// hadItsBlocks reports whether a call has had two blocks, or one if a second would leave none for its no-op.
func (l *Line) hadItsBlocks(s *Slot, v *View) bool {
	age, blocks := l.ageAtBlock(s, v), above(max(v.Cursor, v.Head.Number), s.Order.Attempts[0].Checked.Number)
	if l.beat.holdsOnlyTwo(v) && l.spareBlocks(s, v) <= 0 && !v.mayIdle() {
		return blocks >= 1
	}
	return age > l.beat.pace(v) && (v.mayIdle() || blocks >= 2)
}

// mustMakeWay reports whether the first call's no-op is the last hope of those behind it. It is none if they too lack room, or a lower fee.
func (l *Line) mustMakeWay(v *View) bool {
	// Slow blocks leave no time to tell a queue from calls of ours that only happen to be as old.
	mayBeShunned := l.beat.isScarce(v) && l.first.fits(v) && v.Next > l.first.Order.Nonce+1
	inQueue := l.Standing == Queued && !mayBeShunned
	allWait := l.Standing == PricedOut || l.Standing == Outbid || inQueue || l.needsOtherBytes(l.first, v)
	return l.isLastTurn(l.first, v) && l.Standing != Moving && !allWait && v.Now-l.sinceAt >= turn-v.Profile.BlockTime
}

// hadTurn reports whether the first call has been skipped as the first, after all that could be done for it.
func (l *Line) hadTurn(v *View) bool {
	s := l.first
	switch {
	case s.Ignored && (!s.MayBeRecalled() || s.Order.IsLastTry()) && l.spareBlocks(s, v) > 1:
		return false // It may be an outage, and a no-op would end its order.
	case s.AwaitedTag && !l.isLastTurn(s, v): // The lane that it waits for is cleared first.
		return false
	case l.awaitsVerdict(v):
		return false
	}
	hadChance := l.Standing == Skipped && (!l.debt.overdue || l.debt.isNoop) && (l.passes > s.passes || s.Complaint == chain.Doubtful)
	mayOfferMore := s.canRaise(v) && !s.Ignored && (s.underpriced(v) || l.belowFloor(s, v) || l.needsOtherBytes(s, v))
	skips := l.skips
	if s.Barred == nil {
		skips = l.offeredSkips()
	}
	turnIsOver := skips >= l.turnSkips(v) && v.Now-l.sinceAt >= turn-v.Profile.BlockTime
	if s.hasVerdict(v) || s.AwaitedTag && s.obstacle(v) != nil { // A turn is time for raises, and it can have none.
		turnIsOver = l.skips >= v.round()
	}
	return hadChance && !mayOfferMore && turnIsOver
}

// turnSkips returns how many blocks make a turn.
func (l *Line) turnSkips(v *View) int { return max(int(turn/l.beat.pace(v)), v.round(), leastSkips) }

// Pressed reports whether the promise can spare no block: the first slot has used up its patience, and blocks are slow or have left out its
// no-op. It ends once the promise is past saving, so a long outage does not keep it up.
func (l *Line) Pressed(v *View) bool {
	s := l.first
	if s == nil || !l.isDue(s, v) || v.Now-max(l.dueAt, l.sinceAt) >= promise {
		return false
	}
	return l.beat.isScarce(v) || !s.isCall() && above(v.Cursor, s.Order.Attempts[firstNoop(s.Order)].Checked.Number) >= uint64(v.round())
}
