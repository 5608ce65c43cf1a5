package slot

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Line follows a lane's first open slot from block to block. Only that one can be slow for a reason of its own.
// The zero Line is ready for use.
type Line struct {
	Standing Standing
	front
	clock
	beat beat

	// passes counts the blocks in which the lane was passed over.
	passes int
	// previous is the last slot that was mined, if that is known.
	previous *order.Order
	floor    floor
	// cleared counts the no-ops that were mined since the oldest open slot was signed. The last of them took noopBlocks, and is in clearedIn.
	cleared               int
	noopBlocks, clearedIn uint64
}

// front is what is known of the first open slot.
type front struct {
	first *Slot
	// since is the block from which it has been the first, and sinceAt that block's time, plus the time for which it was priced out.
	since   uint64
	sinceAt time.Duration
	// skips are the blocks for which it has been Skipped since then. seenPasses counts only what this holder has seen.
	skips, seenPasses int
	// unsentSkips are those of its skips for which a failed check kept it from nodes.
	unsentSkips int
	// misjudged is 1 if the block before those was taken for a queue, and the next showed that it was none.
	misjudged int
	// queued means that the last block had gas to spare, and took an earlier call of ours.
	queued bool
	// settlesAt is when a new holder has had time to send it.
	settlesAt time.Duration
	// dueAt is when it last had some of its patience left.
	dueAt time.Duration
	debt  debt
	// cursor is the last block judged, at a time. idle means that it did not come.
	cursor uint64
	at     time.Duration
	idle   bool
}

// signedWithin is the most that an attempt is taken to have needed from its block to the journal. A new holder learns of it much later.
const signedWithin = 500 * time.Millisecond

// sentWithin is the most that it is then taken to need to reach a node.
const sentWithin = 250 * time.Millisecond

// OnItsWay notes a head that has come before any node has answered for the slot's attempt. That block cannot have left it out for its tip.
func (s *Slot) OnItsWay(head uint64) {
	if s.Complaint == chain.Unanswered && !s.Sent {
		s.tooLateFor = max(s.tooLateFor, min(head, s.mostLate))
	}
}

// Take puts an order from the journal's stream into its slot, which is zero if it is new. It reports whether the
// attempt is new too, and so has to be sent.
func (l *Line) Take(s *Slot, o *order.Order, v *View) bool {
	attempt := attemptToSend(o)
	switch {
	case s.Order == nil:
		s.signedAt = v.Now
	case s.Attempt.Hash == attempt.Hash:
		s.Order = o
		return false
	}
	was := *s
	*s = Slot{Order: o, Attempt: attempt, AnsweredAt: was.AnsweredAt, raisedAt: was.raisedAt, AwaitedTag: was.AwaitedTag, signedAt: was.signedAt}
	s.clock, s.doubtful, s.droppedIn, s.LearntAt = &l.clock, was.doubtful, was.droppedIn, v.Now
	s.Gas, s.passes = s.Call().Fees.Gas, l.passes+int(int64(attempt.Checked.Number-v.Cursor))
	s.tooLateFor = attempt.Checked.Number
	if !o.IsCarrier() { // Its bump takes few calls for so many orders, and had better be early. See journal/distance-from-the-floor.md.
		s.tooLateFor += min(above(v.Head.Number, attempt.Checked.Number), uint64(signedWithin/v.Profile.BlockTime))
		s.mostLate = s.tooLateFor + uint64(sentWithin/v.Profile.BlockTime)
	}
	if s.isCall() {
		s.unanswered = was.unanswered
	}
	if was.Attempt != nil && was.Attempt.Fees.Gas == attempt.Fees.Gas { // A higher price cures no refusal.
		s.witnesses = was.witnesses
	}
	return true
}

// Mined takes the last slot that a block has mined.
func (l *Line) Mined(o *order.Order) { l.previous = o }

// noteCleared takes the block in which the last slot was mined.
func (l *Line) noteCleared(block uint64) {
	if l.first == nil || l.first.Order.Attempts[0].Checked.Number >= l.clearedIn {
		l.cleared, l.noopBlocks = 0, 0
	}
	if l.first != nil && l.behindNoop() && l.first.Order.Attempts[0].Checked.Number < block {
		noop := &l.previous.Attempts[firstNoop(l.previous)]
		l.cleared, l.noopBlocks, l.clearedIn = l.cleared+1, max(above(block, max(noop.Checked.Number, l.cutOffIn)), 1), block
	}
}

// Previous returns the last slot that was mined, or nil.
func (l *Line) Previous() *order.Order { return l.previous }

func (l *Line) begin(first *Slot, v *View) {
	l.Standing, l.front = Moving, front{first: first, since: v.Cursor, sinceAt: v.Now, cursor: v.Cursor, at: v.Now}
}

// Follow takes the lane's first open slot, or nil, at any time. It reports whether another block has left that slot out,
// and whether it is time to send again what nodes may have dropped.
func (l *Line) Follow(first *Slot, v *View) (leftOut, slow bool) {
	l.beat.follow(v)
	if first != l.first && !l.move(first, v) || first == nil {
		return l.mayHaveOverflowed(v), l.mayHaveOverflowed(v)
	}
	l.tick(v)
	if l.awaitsFirstAnswer(v) {
		return false, false
	}
	l.cursor = min(l.cursor, v.Cursor)
	blocks, elapsed, pace := v.Cursor-l.cursor, v.Now-l.at, v.Profile.BlockTime
	// Some chains make no block until a transaction is good enough, so a block that does not come has to count too.
	missingAfter := pace + min(pace, time.Second)
	if l.idle {
		missingAfter = pace
	}
	idle := blocks == 0 && v.mayIdle() && v.Head.Number <= v.Cursor && elapsed >= missingAfter
	if blocks == 0 && !idle {
		return false, false
	}
	if idle || blocks >= chain.LeastLeap/2 { // The follower has leapt an outage, in which nobody could have raised a fee.
		blocks = 1
	}
	l.cursor, l.at, l.idle = v.Cursor, v.Now, idle
	if !idle {
		blocks = min(blocks, above(v.Cursor, first.Order.Attempts[0].Checked.Number))
	}
	if blocks == 0 {
		return false, false
	}
	resends, wasPricedOut := l.resends(v), l.Standing == PricedOut
	if l.Standing = l.judge(first, idle, v); l.Standing == PricedOut {
		l.sinceAt = min(l.sinceAt+elapsed, v.Now)
	}
	if l.Standing.passedOver() || l.Standing == Yielded {
		l.passes, l.seenPasses = l.passes+int(blocks), l.seenPasses+int(blocks)
	}
	// Its attempt may have been priced ahead of the store, by more blocks than have since been counted.
	first.passes = min(first.passes, l.passes+int(above(first.Attempt.Checked.Number, v.Cursor)))
	acted := blocks
	if !idle {
		acted = min(blocks, above(v.Cursor, l.debt.until))
	}
	l.count(int(acted), v)
	if hadRoom := idle || !v.full(); hadRoom && l.passedOver(v) && l.previous != nil {
		l.learnFloor(l.previous, first, v)
	}
	// No read shows that a relay has lost a call, and scarce blocks leave none to spare for finding out. Nodes also forget one that the
	// base fee has passed, and its patience may be over by the time that this falls.
	return true, l.resends(v) > resends || v.Private && l.beat.isScarce(v) || wasPricedOut && l.Standing != PricedOut
}

// count takes so many blocks that have just been judged, and for which the lane could act.
func (l *Line) count(blocks int, v *View) {
	if l.Standing.counts() && !l.debt.overdue {
		if l.skips += blocks; l.queued { // On a busy chain a call's first block always takes earlier ones of ours.
			l.misjudged = 1
		}
		if l.first.Barred != nil && l.first.State(v) == Unsent {
			l.unsentSkips += blocks
		}
	}
	l.queued = l.Standing == Queued && l.skips == 0 && l.first.fits(v)
}

// offeredSkips returns the skips that say something of what miners think of the first slot.
func (l *Line) offeredSkips() int { return max(l.skips-l.unsentSkips, 0) }

// awaitsFirstAnswer reports whether a new holder has yet to hear of its first slot. It would take a block for an outage meanwhile.
func (l *Line) awaitsFirstAnswer(v *View) bool {
	answered := v.Answering && (l.first.Sent || l.first.AnsweredAt != 0)
	return !answered && v.Now < l.settlesAt
}

// move takes a new first slot, and reports whether the block that moved the lane is to be judged for it too. It is if that block mined a
// no-op.
func (l *Line) move(first *Slot, v *View) bool {
	const smallRaises = 2
	before := l.front
	// The block that took the last slot could have taken this one too. One that took it for a small raise wanted that, and slow
	// blocks leave no time to try less.
	if first != nil && before.first != nil && before.first.Order == l.previous && l.passedOver(v) && !v.full() &&
		(l.raises(before.first) <= smallRaises || before.first.isCall() && l.beat.isScarce(v)) {
		l.learnFloor(l.previous, first, v)
	}
	if before.first != nil {
		l.movedAt, l.takenAt = v.Now, v.Now
	}
	l.begin(first, v)
	l.noteCleared(v.Cursor)
	l.inTouch, l.heard = l.moment(v), l.moment(v)
	if first == nil || before.first == nil || before.first.isCall() {
		return false
	}
	l.cursor, l.at = before.cursor, before.at
	first.outlasted = false // Its sends may only have waited for that no-op.
	return true
}

// passedOver reports whether this holder has seen the first slot left out for a round, with no excuse but perhaps its tip.
func (l *Line) passedOver(v *View) bool {
	return l.Standing.passedOver() && l.seenPasses >= v.round()
}

// resends rises when the first slot has had its first round, and then once in each turn.
func (l *Line) resends(v *View) int {
	if l.seenPasses < v.round() {
		return 0
	}
	return 1 + (l.seenPasses-v.round())/v.turnBlocks()
}

// Stuck reports whether the lane has been skipped for longer than a well-priced transaction waits.
// A new holder takes another's word only for a long wait, since a short one ends with its first resend.
func (l *Line) Stuck(v *View) bool {
	usual := int(v.Profile.InclusionBlocks)
	if l.first != nil && l.first.Order.IsCarrier() { // Its members can go on at once, so they wait for no further proof.
		usual -= l.misjudged
	}
	switch {
	case l.first == nil || l.Standing != Moving && l.Standing != Skipped:
		return false
	case !l.first.Sent && l.first.AnsweredAt == 0 && v.Now-l.first.signedAt > actsWithin: // So a new holder adds nothing in an outage.
		return true
	case l.debt.overdue || l.behindNoop() && l.age(l.first, v) >= turn: // No-ops may move it, but new calls would only join the line.
		return true
	}
	return l.skips >= usual && (l.seenPasses >= usual || l.skips >= v.turnBlocks())
}

// raises returns how many attempts of its present kind the first slot has had since it became the first, less one.
func (l *Line) raises(s *Slot) (count int) {
	for attempts, i := s.Order.Attempts, len(s.Order.Attempts)-1; i > 0 && attempts[i].Checked.Number >= l.since; i-- {
		if (attempts[i].Kind == order.Noop) != (attempts[i-1].Kind == order.Noop) {
			break
		}
		count++
	}
	return count
}

func (l *Line) behindNoop() bool {
	return l.previous != nil && l.previous.Nonce+1 == l.first.Order.Nonce && l.previous.Newest().Kind == order.Noop
}

func firstNoop(o *order.Order) int {
	return slices.IndexFunc(o.Attempts, func(a order.Attempt) bool { return a.Kind == order.Noop })
}

// noopWasRaised reports whether an order's no-op came to offer twice the tip that it began with.
func noopWasRaised(o *order.Order) bool {
	first := firstNoop(o)
	return first >= 0 && o.Newest().Fees.Tip/2 >= max(o.Attempts[first].Fees.Tip, 1)
}

func (v *View) mayIdle() bool { return !v.Profile.EmptyBlocks && v.Profile.Idling != chain.NeverIdles }

// round returns how many blocks an attempt gets before it counts as slow.
func (v *View) round() int {
	return int(max(min(v.Profile.InclusionBlocks, uint64(patience/patientRounds/v.Profile.BlockTime)), 1))
}

func (v *View) turnBlocks() int { return max(int(turn/v.Profile.BlockTime), v.round()) }

func (v *View) blockTimes(blocks uint64) time.Duration {
	return time.Duration(min(blocks, math.MaxInt32>>8)) * v.Profile.BlockTime
}
