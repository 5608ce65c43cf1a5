package slot

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// takeover is how long a lane is taken to have stood as it did, while no holder watched it.
const takeover = 3 * time.Second

// Line follows a lane's first open slot from block to block. Only that one can be slow for a reason of its own.
// The zero Line is ready for use.
type Line struct {
	Standing Standing
	front

	// lost is the time in all for which the lane has been Skipped, and passes counts the blocks in which it
	// was passed over. Time lost before forgiven counts against no slot.
	lost, forgiven time.Duration
	passes         int
	// clearing is the time for which only no-ops have moved the lane. It uses up the promise, but is held against no call.
	clearing time.Duration
	// previous is the last slot that was mined, if that is known. Those from noopsFrom up to it had no-ops.
	previous  *order.Order
	noopsFrom order.Nonce
	floor     floor
	// early are the slots that were checked on a block which is yet to be judged.
	early []*Slot
	// shut means that the gap has had a call as its first that cannot be signed again. Those behind it may share its trouble.
	shut bool
	// unseenByMiners means that it has had one that nodes refused, or that waited for its tag. That shows nothing of the calls behind it.
	unseenByMiners bool
	// blockAt is when a block last left a slot out, and blocksSince when such blocks began to come with no pause.
	blockAt, blocksSince time.Duration
	// saved is what the stores last had of these counts.
	saved wire.Stall
}

// front is what is known of the first open slot.
type front struct {
	first *Slot
	// since is the block from which it has been the first, and sinceAt that block's time.
	since   uint64
	sinceAt time.Duration
	// skips are the blocks for which it has been Skipped since then. seenPasses counts only what this holder has seen.
	skips, seenPasses int
	// resumed means that this holder has yet to judge it, and that nobody judged the last unseen blocks.
	resumed   bool
	unseen    uint64
	hindrance hindrance
	inherited *inheritance
	// idled is how long it has been Idle since it was last anything else.
	idled time.Duration
	// asksAhead means that another lane is to cause each block before it is missed.
	asksAhead bool
	// suspected is how long it had been a Suspect at watchedAt. That counts against it once it is Ignored.
	suspected, watchedAt time.Duration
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
		if s.signedAt, s.lost = v.Now, l.lost; l.first != nil && attempt.Checked.Number > l.cursor {
			l.early = append(l.early, s)
		}
	case s.Attempt.Hash == attempt.Hash:
		s.Order = o
		return false
	}
	passes, bump := l.passes+int(int64(attempt.Checked.Number-v.Cursor)), attempt.Kind == order.FeeBump
	*s = Slot{Order: o, Attempt: attempt, Gas: attempt.Fees.Gas, AnsweredAt: s.AnsweredAt, signedAt: s.signedAt, lost: s.lost, passes: passes, raised: s.raised, raisedAt: s.raisedAt,
		Suspect: s.Suspect && bump, Ignored: s.Ignored && bump, Hangs: s.Hangs && bump, AwaitedTag: s.AwaitedTag, refusals: refusals{inARow: s.refusals.inARow}}
	if late := attempt.At.Sub(o.Attempts[0].At) >= patience-time.Second; !s.raised && late && attempt.Fees.Tip/2 >= v.tipAt(o) {
		s.raised, s.raisedAt = true, v.Now
	}
	return true
}

// Mined takes the last slot that a block has mined.
func (l *Line) Mined(o *order.Order) {
	if l.previous = o; o.Newest().Kind != order.Noop {
		l.noopsFrom, l.clearing, l.shut, l.unseenByMiners = o.Nonce+1, 0, false, false
	} else { // A reorg may have undone the calls that were mined above it.
		l.noopsFrom = min(l.noopsFrom, o.Nonce)
	}
}

// Shut reports whether the gap has had a call as its first that cannot be signed again.
func (l *Line) Shut() bool { return l.shut }

// Previous returns the last slot that was mined, or nil.
func (l *Line) Previous() *order.Order { return l.previous }

// Stall returns the counts for the stores to keep, if they have changed by a second since the last time.
func (l *Line) Stall(v *View) *wire.Stall {
	var stall wire.Stall
	if l.first != nil && l.blocked(l.first, v)+l.suspected >= time.Second {
		stall = wire.Stall{
			Nonce: l.first.Order.Nonce, Next: v.Next, Block: l.cursor, Skips: l.skips,
			Lost: l.lost - max(l.first.lost, l.forgiven), Clearing: l.clearing, Ignored: l.first.Ignored,
		}
		if l.suspected > 0 {
			stall.Clearing = -l.suspected
		}
	}
	if (stall.Lost + stall.Clearing - l.saved.Lost - l.saved.Clearing).Abs() < time.Second {
		return nil
	}
	l.saved = stall
	return new(stall)
}

// Resume takes the slots that a new holder finds open, and goes on from the counts that the stores have kept.
func (l *Line) Resume(slots []*Slot, saved wire.Stall, v *View) {
	l.lost, l.clearing, l.saved = saved.Lost, max(saved.Clearing, 0), saved
	if len(slots) == 0 {
		return
	}
	first := slots[0].Order
	for _, s := range slots {
		signed := s.Order.Attempts[0].At
		if s.lost, s.signedAt = l.lost, v.Now-saved.Lost; v.Wall != 0 {
			s.signedAt, s.raisedAt = v.Now-max(v.Wall.Sub(signed), 0), v.Now-max(v.Wall.Sub(s.Attempt.At), 0)
		}
		if s.Order.Nonce < saved.Next { // All the time from the first's signing to its own may have been lost, and is not held against it.
			s.lost -= max(saved.Lost-max(signed.Sub(first.Attempts[0].At), 0), 0)
		}
	}
	l.begin(slots[0], v)
	if l.since = first.Attempts[0].Checked.Number; l.previous != nil && l.previous.Inclusion != nil {
		l.since = max(l.since, l.previous.Inclusion.Block.Number)
	}
	if first.Nonce == saved.Nonce {
		l.skips, l.sinceAt, slots[0].Ignored = saved.Skips, v.Now-v.blockTimes(uint64(saved.Skips)), saved.Ignored
		if slots[0].Hangs = saved.Ignored; saved.Clearing < 0 {
			l.suspected, slots[0].Suspect = actsWithin-saved.Clearing, true // A takeover takes about that long.
		}
	}
	l.inherited = &inheritance{lost: l.lost, skips: l.skips, attempts: len(first.Attempts)}
	l.resumed, l.unseen = true, min(above(v.Cursor, max(l.since, saved.Block)), uint64(max(takeover/v.Profile.BlockTime, 1)))
}

func (l *Line) begin(first *Slot, v *View) {
	l.Standing, l.front = Moving, front{first: first, since: v.Cursor, sinceAt: v.Now, cursor: v.Cursor, at: v.Now, watchedAt: v.Now, interval: l.interval}
}

// Follow takes the lane's first open slot, or nil, at any time. It reports whether another block has left that slot out,
// and whether it is time to send again what nodes may have dropped.
func (l *Line) Follow(first *Slot, v *View) (leftOut, slow bool) {
	moved := first != l.first
	if moved && !l.move(first, v) {
		return false, false
	}
	if first != nil {
		l.watchSuspect(v)
		l.watchIdling(v)
		if l.watch(v); first.isLive() {
			l.shut = first.isShut() || l.shut && l.gapGoesOn(v)
			l.unseenByMiners = first.Ignored || first.AwaitedTag || l.unseenByMiners && l.gapGoesOn(v)
		}
	}
	l.cursor = min(l.cursor, v.Cursor)
	blocks, elapsed := v.Cursor-l.cursor, v.Now-l.at
	// Some chains make no block until a transaction is good enough, so time has to count too.
	missed := elapsed >= 2*v.Profile.BlockTime || first != nil && first.Suspect && elapsed >= v.Profile.BlockTime+time.Second
	idle := blocks == 0 && v.mayIdle() && v.Head.Number <= v.Cursor && missed
	if first == nil || blocks == 0 && !idle {
		return false, false
	}
	if blocks >= chain.LeastLeap/2 { // The follower has leapt an outage, in which nobody could have raised a fee.
		blocks = 1
	}
	// If news of a block is over a second late, either the chain took nothing meanwhile, or the lane could not know that it had to act.
	blocks = max(blocks, 1)
	open := min(max(elapsed-l.hindrance.waived, 0), max(v.Profile.BlockTime, l.interval)+time.Second)
	l.cursor, l.at, l.interval, l.hindrance.waived = v.Cursor, v.Now, elapsed, 0
	if checked := first.Order.Attempts[0].Checked.Number; !idle {
		if blocks = min(blocks, above(v.Cursor, checked)); blocks == 0 {
			return false, false
		}
	}
	resends := l.resends(v)
	l.Standing = l.judge(first, idle, v)
	if l.Standing.passedOver() {
		l.passes, l.seenPasses = l.passes+int(blocks), l.seenPasses+int(blocks)
	}
	if !idle {
		l.noteBlock(v)
		blocks = min(blocks, above(v.Cursor, l.hindrance.until))
	}
	l.count(blocks, open, moved, v)
	l.spareEarly(v)
	if hadRoom := idle || !v.full(); hadRoom && l.passedOver(v) && l.previous != nil {
		l.learnFloor(l.previous, first, v)
	}
	return true, l.resends(v) > resends
}

// move takes a new first slot, and reports whether the block that moved the lane is to be judged for it too. It is if that block only cleared a gap.
func (l *Line) move(first *Slot, v *View) bool {
	before := l.front
	// The block that took the last slot could have taken this one too. One that took it for a small raise wanted that.
	if first != nil && before.first != nil && before.first.Order == l.previous && l.passedOver(v) && l.raises(before.first) <= trialRaises && !v.full() {
		l.learnFloor(l.previous, first, v)
	}
	if l.begin(first, v); before.first == nil || before.first.Order.Nonce < l.noopsFrom || !l.gapGoesOn(v) {
		l.clearing, l.shut = 0, false
		l.forgetEarly(v.Cursor)
		return false
	}
	l.cursor, l.at = before.cursor, before.at
	return true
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

func (l *Line) count(blocks uint64, open time.Duration, moved bool, v *View) {
	if l.Standing == Idle {
		l.idled += open
	} else {
		open, l.idled = open+l.vouchedFor(v), 0
	}
	switch {
	case l.Standing == Unreachable || l.Standing == Skipped && (l.hindrance.active || blocks == 0):
		return
	case l.Standing == Skipped && moved:
		l.skips, l.clearing = 1, l.clearing+open
	case l.Standing == Skipped && l.resumed:
		// A follower that is catching up brings blocks from before this holder's time, in which the slot may never have been sent.
		blocks = min(blocks, uint64(open/v.Profile.BlockTime)+1) + l.unseen
		l.skips, l.lost = l.skips+int(blocks), l.lost+max(open, v.blockTimes(blocks))
	case l.Standing == Skipped:
		l.skips, l.lost = l.skips+int(blocks), l.lost+open
	case l.Standing >= PricedOut:
		l.forgiven, l.clearing, l.suspected, l.skips, l.seenPasses = l.lost, 0, 0, 0, 0
	}
	l.resumed = false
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

// Stuck reports whether the lane has been skipped for longer than a well-priced transaction waits.
// A new holder takes another's word only for a long wait, since a short one ends with its first resend.
func (l *Line) Stuck(v *View) bool {
	usual := int(v.Profile.InclusionBlocks)
	switch {
	case l.first == nil || l.Standing != Moving && l.Standing != Idle && l.Standing != Skipped:
		return false
	case l.hindrance.active || l.gapGoesOn(v): // No-ops may move it, but new calls would only join the line.
		return true
	case l.Standing == Idle:
		return l.seenPasses >= usual
	}
	return l.skips >= usual && (l.seenPasses >= usual || l.skips >= v.trialBlocks())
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

func (v *View) mayIdle() bool { return !v.Profile.EmptyBlocks && v.Profile.Idling != chain.NeverIdles }
