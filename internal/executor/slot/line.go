package slot

import (
	"math"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Standing is why the last block did not mine a lane's first open slot.
type Standing uint8

// The standings. Only Skipped counts towards a no-op.
const (
	// Moving means that no block has left the slot out yet.
	Moving Standing = iota
	// Queued waits behind our own earlier transactions. A higher tip would only outbid those.
	Queued
	// Outbid was left out of a full block.
	Outbid
	// Idle is on a chain that makes no block without a transaction that suits it. A halt looks the same.
	Idle
	// Skipped blocks a nonce that the chain would take.
	Skipped
	// Unreachable means that no node is answering sends, or that none has had this one yet.
	Unreachable
	// PricedOut is under the market because of the ceiling, as every other call would be. It and the rest restart the count.
	PricedOut
	Unfunded
	Paused
)

// passedOver reports whether a higher tip might help.
func (s Standing) passedOver() bool { return s == Outbid || s == Idle || s == Skipped }

// Line follows a lane's first open slot from block to block. Only that one can be slow for a reason of its own.
// The zero Line is ready for use.
type Line struct {
	Standing Standing
	front

	// lost is the time in all for which the lane has been Skipped, and passes counts the blocks in which it
	// was passed over. Time lost before forgiven counts against no slot.
	lost, forgiven time.Duration
	passes         int
	// inherited means that the counts are still only an estimate from the journal.
	inherited bool
	// previous is the last slot that was mined, if that is known.
	previous *order.Order
	// floor is a tip that the chain has shown that it wants, for the slots below floorBelow. One that a no-op
	// paid may be its whole ceiling, so it holds only for no-ops.
	floor      uint64
	floorBelow order.Nonce
	noopsOnly  bool
	// shunnedBelow ends a run of slots whose calls the chain ignores. The next joins it once a block has skipped that too.
	shunnedBelow order.Nonce
}

// front is what is known of the first open slot.
type front struct {
	first *Slot
	// since is the block from which it has been the first.
	since uint64
	// skips and waited are the blocks and the time for which it has been Skipped since then.
	skips  int
	waited time.Duration
	// seenPasses, seenSkips and seenFor count only what this holder has seen.
	seenPasses, seenSkips int
	seenFor               time.Duration
	// cursor is the last block judged, at a time that was interval after the one before.
	cursor       uint64
	at, interval time.Duration
}

// Take puts an order from the journal's stream into its slot, which is zero if it is new. It reports whether the
// attempt is new too, and so has to be sent.
func (l *Line) Take(s *Slot, o *order.Order, v *View) bool {
	attempt := attemptToSend(o)
	switch {
	case s.Order == nil:
		s.signedAt, s.lost = v.Now, l.lost
	case s.Attempt.Hash == attempt.Hash:
		s.Order = o
		return false
	}
	passes := l.passes + int(int64(attempt.Checked.Number-v.Cursor))
	*s = Slot{Order: o, Attempt: attempt, Gas: attempt.Fees.Gas, signedAt: s.signedAt, lost: s.lost, passes: passes}
	return true
}

// Mined takes the last slot that a block has mined.
func (l *Line) Mined(o *order.Order) { l.previous = o }

// Previous returns the last slot that was mined, or nil.
func (l *Line) Previous() *order.Order { return l.previous }

// Inherit dates the slots that a new holder finds open by the journal. That does not say why they waited, so it counts as lost
// time only if the next block skips the first of them too.
func (l *Line) Inherit(slots []*Slot, v *View) {
	l.forgiven = math.MinInt64
	for _, s := range slots {
		original := &s.Order.Attempts[0]
		blocks := above(v.Cursor, original.Checked.Number)
		age := v.Wall.Std().Sub(original.At.Std())
		if v.Wall == 0 {
			age = v.blockTimes(above(blocks, 1))
		} else if !v.mayIdle() {
			age = min(age, v.blockTimes(blocks+1))
		}
		age = max(age, 0)
		if s.signedAt, s.lost = v.Now-age, l.lost-age; l.inherited {
			continue
		}
		l.inherited = true
		l.begin(s, v)
		if l.since = original.Checked.Number; l.previous != nil && l.previous.Inclusion != nil {
			l.since = max(l.since, l.previous.Inclusion.Block.Number)
		}
		l.skips = int(above(v.Cursor, l.since))
		if l.waited = age; l.since > original.Checked.Number {
			l.waited = min(age, v.blockTimes(uint64(l.skips)))
		}
	}
}

func (l *Line) begin(first *Slot, v *View) {
	l.Standing, l.front = Moving, front{first: first, since: v.Cursor, cursor: v.Cursor, at: v.Now, interval: l.interval}
}

// Follow takes the lane's first open slot, or nil, at any time. It reports whether another block has left that slot out,
// and whether it is time to send again what nodes may have dropped.
func (l *Line) Follow(first *Slot, v *View) (leftOut, slow bool) {
	if first != l.first {
		next := first != nil && l.first != nil && l.first.Order == l.previous && l.previous.Nonce+1 == first.Order.Nonce
		// The block that took the last slot could have taken this one too. One that took it for a small raise wanted that.
		if next && l.passedOver(v) && l.raises(l.first) <= trialRaises && !v.full() {
			l.follow(l.previous, first, v)
		}
		cursor, at := l.cursor, l.at
		if l.begin(first, v); !next || !givenUp(l.previous) {
			return false, false
		}
		l.cursor, l.at = cursor, at
	}
	l.cursor = min(l.cursor, v.Cursor)
	blocks, elapsed := v.Cursor-l.cursor, v.Now-l.at
	// Some chains make no block until a transaction is good enough, so time has to count too.
	idle := blocks == 0 && v.mayIdle() && v.Head.Number <= v.Cursor && elapsed >= 2*v.Profile.BlockTime
	if first == nil || blocks == 0 && !idle {
		return false, false
	}
	if blocks >= chain.LeastLeap/2 { // The follower has leapt an outage, in which nobody could have raised a fee.
		blocks = 1
	}
	// What a block is late by, beyond a second, is time in which the chain took nothing.
	blocks = max(blocks, 1)
	open := min(elapsed, max(v.blockTimes(blocks), l.interval)+time.Second)
	l.cursor, l.at, l.interval = v.Cursor, v.Now, elapsed
	if checked := first.Order.Attempts[0].Checked.Number; !idle {
		if blocks = min(blocks, above(v.Cursor, checked)); blocks == 0 {
			return false, false
		}
	}
	resends := l.resends(v)
	l.Standing = l.judge(first, idle, v)
	l.count(int(blocks), open)
	if hadRoom := idle || !v.full(); hadRoom && l.passedOver(v) && l.previous != nil {
		l.follow(l.previous, first, v)
	}
	if l.behindGap() && first.isCall() && l.overdue(first, v) && first.obstacle(v) == nil && first.Barred == nil {
		l.shunnedBelow = first.Order.Nonce + l.shunnedRun(v)
	}
	return true, l.resends(v) > resends
}

// passedOver reports whether this holder has seen the first slot left out for a round, with no excuse but perhaps its tip.
func (l *Line) passedOver(v *View) bool {
	return l.Standing.passedOver() && l.seenPasses >= v.round()
}

// resends rises when the first slot has had its first round, and then once in each trial.
func (l *Line) resends(v *View) int {
	if l.seenPasses < v.round() {
		return 0
	}
	return 1 + (l.seenPasses-v.round())/v.trialBlocks()
}

func (l *Line) count(blocks int, open time.Duration) {
	if l.Standing.passedOver() {
		l.passes, l.seenPasses = l.passes+blocks, l.seenPasses+blocks
	}
	switch {
	case l.Standing == Skipped:
		l.skips, l.seenSkips = l.skips+blocks, l.seenSkips+blocks
		l.lost, l.waited, l.seenFor = l.lost+open, l.waited+open, l.seenFor+open
	case l.Standing == Unreachable:
		return
	case l.Standing >= PricedOut || l.inherited:
		l.forgiven, l.skips, l.seenSkips, l.waited, l.seenFor = l.lost, 0, 0, 0, 0
	}
	if l.Standing >= PricedOut {
		l.seenPasses = 0
	}
	l.inherited = false
}

// judge says why a block, or the lack of one, has left the first slot out.
func (l *Line) judge(s *Slot, idle bool, v *View) Standing {
	state, priority := s.State(v), s.Order.Spec.Priority
	// Blocks take equal tips in their order of arrival, give or take what lanes see of the head.
	served, checked := v.Progress.Served[priority], s.Attempt.Checked.Number
	overtaken := served > checked+1 || served > checked && v.slowBlocks()
	outbidding := v.Prices.Block != 0 && l.raises(s) > 0 && s.tip(v) > times(v.tipAt(s.Order), 4)
	// Once it has been skipped and raised, any of ours that is mined at the market's tip has passed it.
	outbidding = outbidding || l.skips > 0 && v.Progress.Mined >= v.Cursor && s.tip(v) >= outbid(v.tipAt(s.Order))
	refused := state == Unsent && s.Complaint > chain.Acknowledged || v.ShowsPool && state != Pooled
	switch {
	case state == Withheld && s.Order.Nonce >= v.Awaited:
		return Paused
	case !v.Answering:
		return Unreachable
	case s.pricedOut(v):
		return PricedOut
	case s.unfunded(v):
		return Unfunded
	case s.obstacle(v) != nil:
		return Skipped
	case state == Unsent && s.Complaint == chain.Unanswered && !s.Ignored && !s.Stopping():
		return Unreachable
	// The call of an ended order, whose final block was undone, cannot be bumped, so only a no-op gets past a silent drop.
	// Nor can one that is barred or at its own max_fee. A halt looks the same, so that counts only while others wait behind it.
	case idle && !refused && s.isCall() && !s.Order.Ended() && (s.Order.Nonce+1 == v.Next || !s.capped(v)):
		return Idle
	case idle || overtaken || outbidding:
		return Skipped
	case (v.full() || !v.Profile.Replacement) && v.Progress.Mined >= v.Cursor:
		return Queued
	case v.full():
		return Outbid
	}
	return Skipped
}

// Refused looks at a slot that a node may have refused as too cheap, behind an open slot or nil. If the chain shows
// what it wants, every open slot is to offer that, and Refused reports it.
func (l *Line) Refused(s, before *Slot, v *View) bool {
	if s.Complaint != chain.Cheap || s.Sent || s.Attempt.Fees.Cap < v.Head.BaseFee {
		return false
	}
	floor, below := l.floor, l.floorBelow
	switch tip := s.Attempt.Fees.Tip; {
	case v.Hint > tip:
		l.floor, l.floorBelow, l.noopsOnly = v.raised(tip), v.Next, false
	case before != nil && before.Sent:
		l.follow(before.Order, s, v)
	case before == nil && l.previous != nil:
		l.follow(l.previous, s, v)
	}
	return l.floor != floor || l.floorBelow != below
}

// follow takes a slot that the chain will not have, behind one that it took. If that one needed a higher tip, the chain
// wants more than the market shows. So every open slot offers as much, and does not have to find out for itself.
func (l *Line) follow(before *order.Order, s *Slot, v *View) {
	last := before.Newest()
	alike := len(before.Attempts) > 1 && before.Nonce+1 == s.Order.Nonce && (last.Kind != order.Noop || !s.isCall())
	if alike && last.Fees.Tip > s.Attempt.Fees.Tip {
		l.floor, l.floorBelow, l.noopsOnly = last.Fees.Tip, v.Next, last.Kind == order.Noop
	}
}

// shunnedRun returns how many slots to give up, when a second call in a row is ignored for no cause that shows. Those behind
// it may be sound, so it is as few as will still clear them all in time. With slow blocks that would be all of them at
// once, on the evidence of two calls, so there each is tried. journal/slot-decision.md shows that no rule can do both.
func (l *Line) shunnedRun(v *View) order.Nonce {
	const growthBits = 3
	if v.slowBlocks() {
		return 1
	}
	steps := max(v.inTime(lastClearing)-l.blocked(l.first, v), 0) / v.blockTimes(uint64(v.round()))
	return max((v.Next-l.first.Order.Nonce)>>(growthBits*steps), 1)
}

func (l *Line) behindNoop() bool {
	return l.previous != nil && l.previous.Nonce+1 == l.first.Order.Nonce && l.previous.Newest().Kind == order.Noop
}

func (l *Line) behindGap() bool { return l.behindNoop() && givenUp(l.previous) }

// givenUp reports whether an order's call was replaced for blocking its lane.
func givenUp(o *order.Order) bool {
	if o.Newest().Kind != order.Noop {
		return false
	}
	return o.Failure == nil || o.Failure.Reason == order.Unincludable || o.Failure.Reason == order.FeeLimit || o.Failure.Reason == order.Policy
}

// Stuck reports whether the lane has been skipped for longer than a well-priced transaction waits.
// A new holder takes the journal's word only for a long wait, since a short one ends with its first resend.
func (l *Line) Stuck(v *View) bool {
	seen, skips := l.seenSkips, l.skips
	switch l.Standing {
	case Idle:
		seen, skips = l.seenPasses, l.seenPasses
	case Moving, Skipped:
	default:
		return false
	}
	if l.first != nil && l.behindGap() && l.blocked(l.first, v) >= trial { // No-ops move it, but new calls would only join the line.
		return true
	}
	return uint64(seen) >= v.Profile.InclusionBlocks || l.waited >= trial && uint64(skips) >= v.Profile.InclusionBlocks
}

// blocked returns for how long the lane has been skipped with this slot open.
func (l *Line) blocked(s *Slot, v *View) time.Duration {
	return min(l.lost-max(s.lost, l.forgiven), v.Now-s.signedAt)
}

// raises returns how many attempts of its present kind the first slot has had since it became the first, less one.
func (l *Line) raises(s *Slot) (count int) {
	for attempts, i := s.Order.Attempts, len(s.Order.Attempts)-1; i > 0 && attempts[i].Checked.Number >= l.since; i-- {
		if attempts[i].Kind == order.Noop && attempts[i-1].Kind != order.Noop {
			break
		}
		count++
	}
	return count
}

// slowBlocks reports whether the promise is over in too few blocks to try a line of calls, or to spare one for doubt.
func (v *View) slowBlocks() bool {
	const leastTried = 8
	return v.blockTimes(leastTried) > lastClearing-patience
}

func (v *View) mayIdle() bool { return !v.Profile.EmptyBlocks && v.Profile.Idling != chain.NeverIdles }

func (v *View) blockTimes(blocks uint64) time.Duration {
	return time.Duration(min(blocks, math.MaxInt32>>8)) * v.Profile.BlockTime
}
