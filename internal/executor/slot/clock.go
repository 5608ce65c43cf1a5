package slot

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// One clock decides when a call gives way to a no-op. It runs while blocks with room leave a lane's first nonce out, and the lane
// does all that it can for it. Nothing asks why: a mistaken no-op only delays its order. See journal/one-clock.md.

const (
	// promise is how long a gap may last.
	promise = 60 * time.Second
	// A call may block its lane for patience, which holds at least patientRounds. From lastResort on, a line of calls is cleared, and
	// a no-op offers all that it may.
	patience, lastResort = 25 * time.Second, 40 * time.Second
	patientRounds        = 3
	// overcount allows for time that the clock counts and no block had to offer: blocks that came late, or mined no-ops ahead.
	overcount = 2 * time.Second
	// turn is how long a call that has used up its patience behind others gets as the first, if that holds two blocks.
	turn = 5 * time.Second
	// actsWithin is how long a lane that works may take to bump or resend a call: a back-off, a check and a signature.
	actsWithin = 2 * time.Second
	// findingOut is the longest that a lane takes to find that nodes will not take a call, where each send hangs.
	findingOut = 6 * time.Second
	// takeover is how long a lane is taken to have stood as it did, while no holder watched it.
	takeover = 3 * time.Second
)

type clock struct {
	// lost is the time in all for which the lane has been Skipped. Time lost before forgiven counts against no slot.
	lost, forgiven time.Duration
	// The slots below clearingTo have waited for a stuck call's no-op, which was mined. So they are held by no outage, and a call that
	// is mined between them does not start the clock again.
	clearingTo order.Nonce
	// movedAt is when this holder last saw a slot mined.
	movedAt time.Duration
	// clearedAt is when a stuck call's no-op was last mined, or zero. Nodes were taking sends then.
	clearedAt time.Duration
	// settlesAt is when a new holder has had time to send its first slot.
	settlesAt time.Duration
	// early are the slots that were checked on a block which is yet to be judged.
	early []*Slot
	// saved is what the stores last had of it.
	saved wire.Stall
}

// blocked returns for how long the lane has been skipped with this slot open.
func (l *Line) blocked(s *Slot, v *View) time.Duration {
	return min(l.lost-max(s.lost, l.forgiven), v.Now-s.signedAt)
}

// overdue reports whether a call is to give way to a no-op, for the promise's sake.
func (l *Line) overdue(s *Slot, v *View) bool {
	switch {
	case l.first == nil || l.blocked(s, v) < v.inTime(s.patience()):
		return false
	case s.mayBeCleared() && l.clearing() && s.singledOut() && !v.Paused: // It needs no turn to show that it would block.
		return true
	case s == l.first:
		return l.hadTurn(v) && l.surelyBlocked(v)
	case l.first.isCall() || l.first.spurned || v.Paused && !s.Order.Ended():
		return false
	}
	// It would block as soon as the first's no-op is mined, or there is no time left to find that out.
	wouldBlock := s.obstacle(v) != nil && v.Now >= s.GraceUntil
	return wouldBlock || s.mayBeCleared() && l.clearing() && l.clearsLine(v)
}

// surelyBlocked reports whether the blocks that left the first call out add up to its patience, or the clock is clearly past that.
// The first of them may have been made before it was signed.
func (l *Line) surelyBlocked(v *View) bool {
	return v.blockTimes(uint64(l.skips+l.misjudged)) > patience || l.blocked(l.first, v) >= v.inTime(patience+overcount)
}

// mayBeCleared reports whether the slot may get a no-op for standing in a line. One from before version 6 would lose its order, so it
// has a turn of its own, with a raise.
func (s *Slot) mayBeCleared() bool { return s.Order.SignedIn != 0 }

// clearing reports whether the first slot has waited for a stuck call's no-op.
func (l *Line) clearing() bool { return l.first.Order.Nonce < l.clearingTo }

// patience returns how long a call may block its lane.
func (s *Slot) patience() time.Duration {
	switch {
	case s.Ignored && (!s.MayBeRecalled() || s.Order.IsLastTry()): // It may be an outage, and a no-op would end its order.
		return promise - 2*turn
	case s.AwaitedTag: // The lane that it waits for is cleared first.
		return lastResort
	}
	return patience
}

// MayBeRecalled reports whether the slot's call could outbid a no-op. It cannot if it was signed before version 6, or has ended.
func (s *Slot) MayBeRecalled() bool { return s.Order.SignedIn != 0 && !s.Order.Ended() }

// hadTurn reports whether the first call has been skipped as the first, after all that could be done for it.
func (l *Line) hadTurn(v *View) bool {
	s, blocks := l.first, max(v.turnBlocks(), 2)
	if s.mayBeCleared() && (l.behindNoop() || l.clearing()) && v.blockTimes(6) >= promise { // The first call took three blocks and its no-op a fourth. A fifth must clear the line.
		blocks = 1
	}
	hadChance := l.Standing == Skipped && !l.debt.overdue && (l.passes > s.passes || s.Complaint == chain.Doubtful) && (!v.Paused || s.Order.Ended())
	owedRaise := !s.mayBeCleared() && len(s.Order.Attempts) == 1 && outbid(s.Attempt.Fees.Tip) <= l.mostTip(s, v)
	mayOfferMore := s.canRaise(v) && !s.Ignored && (s.underpriced(v) || l.belowFloor(s, v) || owedRaise || l.needsOtherBytes(s, v))
	hadLastSend := !s.Ignored || s.unanswered.last >= l.dueAt // An outage may have just ended.
	turnIsOver := l.skips >= blocks && v.Now-l.sinceAt >= turn-v.Profile.BlockTime || s.AwaitedTag && s.obstacle(v) != nil
	return hadChance && hadLastSend && !mayOfferMore && turnIsOver
}

// Pressed reports whether the promise can spare no block: they are slow, and the first slot has used up its patience. It ends once the
// promise is past saving, so a long outage does not keep it up.
func (l *Line) Pressed(v *View) bool {
	isDue := l.first != nil && l.blocked(l.first, v) >= v.inTime(patience)
	return isDue && v.blocksAreScarce() && v.Now-max(l.dueAt, l.sinceAt) < promise
}

// clearsLine reports whether the calls behind the first slot, which has a no-op, are to have theirs too,
// since the promise has no time left in which to give each its turn.
func (l *Line) clearsLine(v *View) bool {
	why := l.first.Order.Failure
	// A call that its check keeps from the chain says nothing of those behind it, which have checks of their own.
	failedCheck := why != nil && (why.Reason == order.PreconditionFailed || why.Reason == order.SimulationReverted) || l.first.AwaitedTag || l.first.keptBack
	wasInTheWay := l.first.metTrouble() && !failedCheck && l.skips > 0
	return wasInTheWay && l.blocked(l.first, v) >= v.inTime(lastResort) && (!l.first.failedCheck || !l.turnsFit(v))
}

// turnsFit reports whether each call behind the first could have its turn and its no-op within the promise, with a turn to spare.
func (l *Line) turnsFit(v *View) bool {
	behind := above(uint64(v.Next), uint64(l.first.Order.Nonce)+1)
	return l.blocked(l.first, v)+v.blockTimes(behind*uint64(max(v.turnBlocks(), 2)+1)) <= promise-turn
}

// metTrouble reports whether the slot's no-op is for trouble that its lane has met. An order that had been confirmed records no cause.
func (s *Slot) metTrouble() bool {
	return s.Order.Failure != nil && s.Order.Failure.Reason.MayPass() || s.Order.State == order.Confirmed
}

// inTime brings a moment forward if a transaction signed at the first block after it would not see two more within the promise.
// The second keeps it clear of a block's own time.
func (v *View) inTime(moment time.Duration) time.Duration {
	return max(min(moment, promise-3*v.Profile.BlockTime+time.Second), v.Profile.BlockTime)
}

// count takes so many blocks that have just been judged, and the time for which they were open. The lane could act in some of them.
func (l *Line) count(judged, blocks uint64, open time.Duration, v *View) {
	if l.blocked(l.first, v) < v.inTime(l.first.patience()) {
		l.dueAt = v.Now
	}
	if l.Standing == Unreachable || l.Standing.counts() && (l.debt.overdue || blocks == 0) {
		l.doubted += judged
		return
	}
	sendsWereNoCause := l.Standing.counts() && (!l.first.Sent || l.skips > 0) // It is refused by itself, or was skipped before and after.
	if doubted := v.blockTimes(l.doubted); sendsWereNoCause && doubted <= findingOut {
		l.skips, l.lost = l.skips+int(l.doubted), l.lost+doubted
	}
	switch {
	case l.Standing.counts() && l.resumed:
		// A follower that is catching up brings blocks from before this holder's time, in which the slot may never have been sent.
		blocks = min(blocks, uint64(open/v.Profile.BlockTime)+1) + l.unseen
		l.skips, l.lost = l.skips+int(blocks), l.lost+max(open, v.blockTimes(blocks))
	case l.Standing.counts():
		l.skips, l.lost = l.skips+int(blocks), l.lost+open+l.excused
		if l.excused > 0 {
			l.misjudged = 1
		}
		for _, s := range l.younger {
			s.lost += l.excused
		}
	case l.Standing >= PricedOut:
		l.restart()
	}
	if l.resumed { // The block was open before this holder came.
		open = max(open, v.Profile.BlockTime)
	}
	l.resumed, l.excused, l.younger, l.doubted = false, 0, nil, 0
	// On a busy chain a call's first block always takes earlier ones of ours. If the next skips it, that was no queue.
	if l.Standing == Queued && l.skips == 0 && l.first.fits(v) {
		l.excused = open
	}
}

func (l *Line) restart() {
	l.forgiven, l.clearingTo, l.skips, l.seenPasses, l.misjudged = l.lost, 0, 0, 0, 0
}

// noteMined takes the slot that was the first until now.
func (l *Line) noteMined(s *Slot, v *View) {
	movedLately := l.movedAt != 0 && v.Now-l.movedAt < patience // Then a no-op may only have waited behind another.
	switch {
	case s.isCall() && v.Mined >= l.clearingTo:
		l.restart()
	case s.isCall():
	case s.noopWaited(v) >= patience && !movedLately, s.onlyClearsTheWay() && v.outpriced(s.Order): // So the trouble was not its call's.
		l.restart()
	case v.outpriced(s.Order):
		l.clearingTo = 0
	case s.metTrouble(), l.blocked(s, v) >= v.inTime(patience): // A mere cancellation shows nothing.
		l.clearingTo, l.clearedAt = v.Next, v.Now
	}
	l.movedAt = v.Now
}

// noopWaited returns for how long blocks left out the no-op that took the place of the slot's call. The last one has mined it.
func (s *Slot) noopWaited(v *View) (waited time.Duration) {
	for i := len(s.Order.Attempts) - 1; i >= 0 && s.Order.Attempts[i].Kind == order.Noop; i-- {
		waited = v.Wall.Sub(s.Order.Attempts[i].At) - v.Profile.BlockTime
	}
	return waited
}

// spareEarly keeps the block that was just judged from counting against slots that were signed after it.
func (l *Line) spareEarly(v *View) {
	for _, s := range l.early {
		if s.Order.Attempts[0].Checked.Number >= v.Cursor {
			s.lost = l.lost
		}
	}
	l.forgetEarly(v.Cursor)
}

// forgetEarly drops the slots that were checked on blocks up to one that will not be judged again.
func (l *Line) forgetEarly(judged uint64) {
	l.early = slices.DeleteFunc(l.early, func(s *Slot) bool { return l.first == nil || s.Order.Attempts[0].Checked.Number <= judged })
}

// debt is what a lane has yet to do for its first call. The clock stops while that is overdue, so it stops for every outage that
// shows: no head, no signer, no node that answers sends, or checks that are slow, unanswered or disputed.
type debt struct {
	// The lane last owed nothing at paidAt, when the slot had so many attempts.
	owed, overdue bool
	paidAt        time.Duration
	attempts      int
	// until is the newest block that was made while it was overdue, and waived is how long that has lasted since the last block.
	until          uint64
	waived, seenAt time.Duration
	// inherited is the clock as this holder found it, with the slot at so many attempts.
	inherited         *wire.Stall
	inheritedAttempts int
}

// watchDebt brings the debt up to date. A no-op, or a call that is being stopped, has nothing to lose by the clock.
func (l *Line) watchDebt(v *View) {
	d, s := &l.debt, l.first
	if s.spurned && s.Unanswered() || s.outlasted { // So the trouble was not the call's. Once a node answers, blocks count again.
		s.outlasted = false
		l.restart()
	}
	verb, attempts := Decide(s, l, v).Verb, len(s.Order.Attempts)
	canBeDone := s.Barred == nil && s.obstacle(v) == nil
	owed := s.isLive() && (!v.Answering || canBeDone && (verb == Resend && !s.Ignored || verb == Replace))
	switch {
	case !owed || !d.owed || attempts != d.attempts:
		d.paidAt = v.Now
	case verb == Resend && v.Answering:
		d.paidAt = max(d.paidAt, s.AnsweredAt)
	}
	overdue := v.Now-d.paidAt > actsWithin
	if overdue && d.inherited != nil && d.inheritedAttempts == attempts {
		// This holder has got nothing done, so the outage may be older than it. It takes back what it has counted.
		l.lost, l.skips, d.inherited = d.inherited.Lost, d.inherited.Skips, nil
		l.forgiven = min(l.forgiven, l.lost)
	}
	if overdue || d.overdue {
		d.until, d.waived = max(v.Head.Number, v.Cursor), d.waived+v.Now-d.seenAt
	}
	d.owed, d.overdue, d.attempts, d.seenAt = owed, overdue, attempts, v.Now
}

// Hindered reports whether the lane cannot do what its first call needs.
func (l *Line) Hindered() bool { return l.debt.overdue }

// SuspectsNodes reports whether another holder, which may have other nodes, should try a first slot that gets no known answer.
func (l *Line) SuspectsNodes(v *View) bool {
	s := l.first
	return s != nil && s.Unanswered() && v.Now-s.unanswered.since >= actsWithin && (!s.isCall() || l.blocked(s, v) < patience/2)
}

// Stall returns the clock for the stores to keep, if it has changed by a second since the last time, or has stood still for one.
// A new holder would count the blocks that it knows nothing of.
func (l *Line) Stall(v *View) *wire.Stall {
	var stall wire.Stall
	stands := l.first != nil && l.Standing >= PricedOut
	if stands || l.first != nil && l.blocked(l.first, v) >= time.Second {
		stall = wire.Stall{Nonce: l.first.Order.Nonce, Next: v.Next, Block: l.cursor, Skips: l.skips, Lost: l.lost - max(l.first.lost, l.forgiven)}
		if l.clearing() && l.first.mayBeCleared() {
			stall.Clearing = stall.Lost
		}
	}
	changed := (stall.Lost-l.saved.Lost).Abs() >= time.Second || stall.Nonce != l.saved.Nonce
	if !changed && (!stands || v.blockTimes(above(stall.Block, l.saved.Block)) < time.Second) {
		return nil
	}
	l.saved = stall
	return new(stall)
}

// Resume takes the slots that a new holder finds open, and goes on from the clock that the stores have kept.
func (l *Line) Resume(slots []*Slot, saved wire.Stall, v *View) {
	l.lost, l.saved = saved.Lost, saved
	if len(slots) == 0 {
		return
	}
	first := slots[0].Order
	for _, s := range slots {
		signed := s.Order.Attempts[0].At
		s.lost, s.signedAt, s.raisedAt = l.lost, v.Now-saved.Lost, s.lastRaise(v)
		if v.Wall != 0 {
			s.signedAt = v.Now - max(v.Wall.Sub(signed), 0)
		}
		if s.Order.Nonce < saved.Next { // All the time from the first's signing to its own may have been lost, and is not held against it.
			s.lost -= max(saved.Lost-max(signed.Sub(first.Attempts[0].At), 0), 0)
		}
	}
	l.begin(slots[0], v)
	l.settlesAt = v.Now + actsWithin
	l.since = first.Attempts[0].Checked.Number
	if l.previous != nil && l.previous.Inclusion != nil {
		l.since = max(l.since, l.previous.Inclusion.Block.Number)
	}
	if saved.Clearing > 0 || first.Nonce > saved.Nonce && l.behindNoop() {
		l.clearingTo, l.clearedAt = saved.Next, v.Now-v.blockTimes(above(v.Cursor, l.since))
	}
	if first.Nonce == saved.Nonce {
		l.skips, l.sinceAt = saved.Skips, v.Now-v.blockTimes(uint64(saved.Skips))
	}
	if v.mayIdle() { // Holders may change sooner than any can see a slow block missing.
		l.at -= min(v.Profile.BlockTime, max(v.Now-slots[0].signedAt-saved.Lost, 0))
	}
	l.debt.inherited, l.debt.inheritedAttempts = &wire.Stall{Lost: l.lost, Skips: l.skips}, len(first.Attempts)
	l.resumed, l.unseen = true, min(above(v.Cursor, max(l.since, saved.Block)), uint64(max(takeover/v.Profile.BlockTime, 1)))
	if v.blocksAreScarce() && saved.Skips > 0 {
		l.inheritNewestBlock(saved, v)
	}
}

// inheritNewestBlock has the new holder of a lane that was being skipped act on the newest block, as the last would have.
func (l *Line) inheritNewestBlock(saved wire.Stall, v *View) {
	sameSlot := l.first.Order.Nonce == saved.Nonce
	nextInLine := l.behindNoop() && l.first.Order.Attempts[0].Checked.Number < v.Cursor
	switch {
	case v.Cursor == saved.Block && sameSlot:
		l.Standing, l.seenPasses = Skipped, 1
	case v.Cursor == saved.Block+1 && (sameSlot || nextInLine): // Nobody has judged it.
		l.cursor, l.passes, l.at, l.unseen = saved.Block, l.passes-1, v.Now-v.Profile.BlockTime, 0
	}
}
