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

	// passes counts the blocks in which the lane was passed over.
	passes int
	// previous is the last slot that was mined, if that is known.
	previous *order.Order
	floor    floor
}

// front is what is known of the first open slot.
type front struct {
	first *Slot
	// since is the block from which it has been the first, and sinceAt that block's time.
	since   uint64
	sinceAt time.Duration
	// skips are the blocks for which it has been Skipped since then. seenPasses counts only what this holder has seen.
	skips, seenPasses int
	// misjudged is 1 if the block before those was taken for a queue, and the next showed that it was none.
	misjudged int
	// resumed means that this holder has yet to judge it, and that nobody judged the last unseen blocks.
	resumed bool
	unseen  uint64
	// excused is the time of the last block, if that had gas to spare and took an earlier call of ours. younger were signed after it.
	excused time.Duration
	younger []*Slot
	// doubted are the latest blocks, if they have not counted since sends got no answer.
	doubted uint64
	// dueAt is when the last block came that found some of its patience left.
	dueAt time.Duration
	debt  debt
	// cursor is the last block judged, at a time that was interval after the one before. idle means that it did not come.
	cursor       uint64
	at, interval time.Duration
	idle         bool
}

// signedWithin is the most that an attempt is taken to have needed from its block to the journal. A new holder learns of it much later.
const signedWithin = 500 * time.Millisecond

// Take puts an order from the journal's stream into its slot, which is zero if it is new. It reports whether the
// attempt is new too, and so has to be sent.
func (l *Line) Take(s *Slot, o *order.Order, v *View) bool {
	attempt := attemptToSend(o)
	switch {
	case s.Order == nil:
		s.signedAt, s.lost = v.Now, l.lost
		if l.first != nil && attempt.Checked.Number > l.cursor {
			l.early = append(l.early, s)
		}
		if l.excused > 0 {
			l.younger = append(l.younger, s)
		}
	case s.Attempt.Hash == attempt.Hash:
		s.Order = o
		return false
	}
	was := *s
	*s = Slot{Order: o, Attempt: attempt, AnsweredAt: was.AnsweredAt, raisedAt: was.raisedAt, AwaitedTag: was.AwaitedTag, signedAt: was.signedAt, lost: was.lost}
	s.clock, s.doubtful = &l.clock, was.doubtful
	s.Gas, s.passes = s.Call().Fees.Gas, l.passes+int(int64(attempt.Checked.Number-v.Cursor))
	s.tooLateFor = attempt.Checked.Number
	if !o.IsCarrier() { // Its bump takes few calls for so many orders, and had better be early. See journal/distance-from-the-floor.md.
		s.tooLateFor += min(above(v.Head.Number, attempt.Checked.Number), uint64(signedWithin/v.Profile.BlockTime))
	}
	if s.isCall() {
		s.unanswered = was.unanswered
	} else {
		s.failedCheck = was.failedCheck || was.Barred != nil && was.GraceUntil != 0
		s.keptBack = was.keptBack || s.failedCheck && was.obstacle(v) != nil
	}
	return true
}

// Mined takes the last slot that a block has mined.
func (l *Line) Mined(o *order.Order) { l.previous = o }

// Previous returns the last slot that was mined, or nil.
func (l *Line) Previous() *order.Order { return l.previous }

func (l *Line) begin(first *Slot, v *View) {
	l.Standing, l.front = Moving, front{first: first, since: v.Cursor, sinceAt: v.Now, cursor: v.Cursor, at: v.Now, interval: l.interval}
}

// Follow takes the lane's first open slot, or nil, at any time. It reports whether another block has left that slot out,
// and whether it is time to send again what nodes may have dropped.
func (l *Line) Follow(first *Slot, v *View) (leftOut, slow bool) {
	if first != l.first && !l.move(first, v) || first == nil {
		return false, false
	}
	l.watchDebt(v)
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
	// If news of a block is late, either the chain took nothing meanwhile, or the lane could not know that it had to act.
	open := min(max(elapsed-l.debt.waived, 0), max(pace, l.interval)+v.lateness())
	l.cursor, l.at, l.interval, l.idle, l.debt.waived = v.Cursor, v.Now, elapsed, idle, 0
	if idle {
		open = min(open, pace)
	} else {
		blocks = min(blocks, above(v.Cursor, first.Order.Attempts[0].Checked.Number))
	}
	if blocks == 0 {
		return false, false
	}
	resends := l.resends(v)
	l.Standing = l.judge(first, idle, v)
	if l.Standing.passedOver() || l.Standing == Yielded {
		l.passes, l.seenPasses = l.passes+int(blocks), l.seenPasses+int(blocks)
	}
	// Its attempt may have been priced ahead of the store, by more blocks than have since been counted.
	first.passes = min(first.passes, l.passes+int(above(first.Attempt.Checked.Number, v.Cursor)))
	acted := blocks
	if !idle {
		acted = min(blocks, above(v.Cursor, l.debt.until))
	}
	l.count(blocks, acted, open, v)
	l.spareEarly(v)
	if hadRoom := idle || !v.full(); hadRoom && l.passedOver(v) && l.previous != nil {
		l.learnFloor(l.previous, first, v)
	}
	return true, l.resends(v) > resends
}

// awaitsFirstAnswer reports whether a new holder has yet to hear of its first slot. It would take a block for an outage meanwhile.
func (l *Line) awaitsFirstAnswer(v *View) bool {
	answered := v.Answering && (l.first.Sent || l.first.AnsweredAt != 0)
	return !answered && v.Now < l.settlesAt && v.blocksAreScarce()
}

// move takes a new first slot, and reports whether the block that moved the lane is to be judged for it too. It is if that block mined a
// no-op.
func (l *Line) move(first *Slot, v *View) bool {
	const smallRaises = 2
	before := l.front
	// The block that took the last slot could have taken this one too. One that took it for a small raise wanted that.
	if first != nil && before.first != nil && before.first.Order == l.previous && l.passedOver(v) && l.raises(before.first) <= smallRaises && !v.full() {
		l.learnFloor(l.previous, first, v)
	}
	if before.first != nil {
		l.noteMined(before.first, v)
	}
	l.begin(first, v)
	if first == nil || before.first == nil || before.first.isCall() {
		l.forgetEarly(v.Cursor)
		return false
	}
	l.cursor, l.at = before.cursor, before.at
	if l.clearing() { // Its sends may only have waited for that no-op.
		first.outlasted = false
	}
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
	case l.debt.overdue || l.behindNoop() && l.blocked(l.first, v) >= turn: // No-ops may move it, but new calls would only join the line.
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

// noopWasRaised reports whether an order's no-op came to offer twice the tip that it began with.
func noopWasRaised(o *order.Order) bool {
	first := slices.IndexFunc(o.Attempts, func(a order.Attempt) bool { return a.Kind == order.Noop })
	return first >= 0 && o.Newest().Fees.Tip/2 >= max(o.Attempts[first].Fees.Tip, 1)
}

func (v *View) mayIdle() bool { return !v.Profile.EmptyBlocks && v.Profile.Idling != chain.NeverIdles }

// blocksAreScarce reports whether a lane that waits for one more block may miss the promise.
func (v *View) blocksAreScarce() bool { return v.Profile.BlockTime > turn }

// lateness is how much longer than its time a block may count. Two slow ones must not add up to a call's patience.
func (v *View) lateness() time.Duration {
	if v.blockTimes(patientRounds) > patience {
		return time.Second / 4
	}
	return time.Second
}

// round returns how many blocks an attempt gets before it counts as slow.
func (v *View) round() int {
	return int(max(min(v.Profile.InclusionBlocks, uint64(patience/patientRounds/v.Profile.BlockTime)), 1))
}

func (v *View) turnBlocks() int { return max(int(turn/v.Profile.BlockTime), v.round()) }

func (v *View) blockTimes(blocks uint64) time.Duration {
	return time.Duration(min(blocks, math.MaxInt32>>8)) * v.Profile.BlockTime
}
