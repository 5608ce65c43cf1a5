package slot

import (
	"cmp"
	"math"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The clock counts the 60 s of a whole line in wall time. This file says what counts, and plan.go what is done by when.
// See journal/wall-clock.md.

const (
	// outageAfter is how long a lane must be cut off before it gives up no more calls, and that time is taken off its clock.
	outageAfter = 6 * time.Second
	// unluckyFor is how long sends may go unanswered by chance. So short a silence stays on the clock.
	unluckyFor = 10 * time.Second
	// actsWithin is how long a lane that works may take to bump or resend a call: a back-off, a check and a signature.
	actsWithin = 2 * time.Second
)

// moment is a time, and the age that the first slot then had.
type moment struct{ at, age time.Duration }

type clock struct {
	// No slot's time is counted from before from.
	from time.Duration
	// inTouch is when the lane was last not cut off, and heard when no send of its first slot was waiting for a known answer.
	inTouch, heard moment
	// wasCutOff is what the last look found. cutOffIn is the newest block that came while that was more than a moment.
	wasCutOff bool
	cutOffIn  uint64
	// movedAt is when this holder last saw a slot mined, and takenAt when a node or a block last took any transaction of the lane.
	movedAt, takenAt time.Duration
	// saved is what the stores last had of it, which this holder gave them at savedAt.
	saved   wire.Stall
	savedAt time.Duration
	// backAt is the last wire.Progress.BackAt that it has taken account of.
	backAt order.Time
}

// hasTaken reports whether a node or a block has taken anything of the lane since the count last began.
func (c *clock) hasTaken() bool { return c.takenAt != 0 && c.takenAt > c.from-time.Second }

// age returns how much of a slot's 60 s is gone. Those behind a nonce that a reorg has reopened are no older than that.
func (l *Line) age(s *Slot, v *View) time.Duration {
	if l.first == nil {
		return 0
	}
	return v.Now - max(s.signedAt, l.first.signedAt, l.from)
}

// tick brings the clock up to date.
func (l *Line) tick(v *View) {
	s := l.first
	l.noteBreak(v)
	switch {
	case l.isUnhealthy(v):
		l.goBack(0, v)
		l.forgetTurn()
	case s.spurned && s.Unanswered(), s.outlasted: // So the trouble was not the call's.
		l.goBack(l.heard.age, v)
		l.forgetTurn()
	case l.isInOutage(v):
		l.goBack(l.inTouch.age, v)
	}
	s.outlasted = false
	if !l.isDue(s, v) {
		l.dueAt = v.Now
	}
	if s.awaitsSlowCheck(v) || s.Withheld || s.Barred != nil || s.Stopping() || s.Complaint != chain.Doubtful && (s.Sent || s.Complaint != chain.Unanswered) {
		l.heard = l.moment(v)
	}
	if l.watchDebt(v); l.wasCutOff && v.Now-l.inTouch.at > actsWithin {
		l.cutOffIn = max(v.Head.Number, v.Cursor)
	}
	if l.wasCutOff = l.isCutOff(v); !l.wasCutOff {
		l.inTouch = l.moment(v)
	}
}

// isInOutage reports whether the lane has been cut off for too long to count that time.
func (l *Line) isInOutage(v *View) bool {
	least := outageAfter
	if sendsAreSilent := l.heard.at < v.Now-actsWithin || !v.Answering; sendsAreSilent {
		least = max(unluckyFor, l.beat.pace(v)-time.Second) // One that ends between two blocks has cost nothing.
	}
	return l.wasCutOff && v.Now-l.inTouch.at >= least
}

func (l *Line) moment(v *View) moment { return moment{v.Now, l.age(l.first, v)} }

// goBack sets the clock back to an age of the first slot.
func (l *Line) goBack(age time.Duration, v *View) {
	l.from, l.inTouch.age, l.heard.age = max(l.from, v.Now-age), min(l.inTouch.age, age), min(l.heard.age, age)
}

// noteBreak starts the count afresh from the end of a time without a majority or an executor.
func (l *Line) noteBreak(v *View) {
	if back := v.Progress.BackAt; back != l.backAt && v.Wall != 0 {
		l.backAt = back
		l.goBack(v.since(back), v)
	}
}

func (l *Line) forgetTurn() { l.skips, l.unsentSkips, l.seenPasses, l.misjudged = 0, 0, 0, 0 }

// isUnhealthy reports a pause, a lack of funds or signers, or a base fee that no no-op could pay. The 60 s begin when those end.
// What miners want beyond the base fee is only estimated, so it restarts no count.
func (l *Line) isUnhealthy(v *View) bool {
	s := l.first
	tooDear := s.pricedOut(v) && v.Head.BaseFee > s.noopLimit(v.NoopGas, v)
	return v.Paused && s.isLive() && !s.Order.Ended() || v.NoSigner || tooDear || s.unfunded(v)
}

// isCutOff reports whether the lane lacks blocks, a node that answers sends, an agreed check or a signer. A lack of quota is none of those.
func (l *Line) isCutOff(v *View) bool {
	// Some chains make no block for a call that they shun. Only its no-op can tell that from a stop.
	stopped := l.beat.isMissing(v) && (!v.mayIdle() || !l.first.isCall())
	unheard := l.heard.at < v.Now && !l.first.Sent && (!l.first.Ignored || !l.first.isCall())
	return stopped || unheard || (!v.Answering || l.debt.paidAt < v.Now && !l.first.awaitsSlowCheck(v)) && !l.first.Withheld
}

// awaitsSlowCheck reports whether no outage keeps a call back. One whose no-op would end its order has the benefit of the doubt.
func (s *Slot) awaitsSlowCheck(v *View) bool {
	return v.OnlySlow && s.isCall() && s.unanswered.count == 0 && s.MayBeRecalled()
}

// suspectsOutage reports whether the lane has been cut off for longer than chance usually does that. If nodes only ignore its first
// call, that one's no-op has to find out.
func (l *Line) suspectsOutage(s *Slot, v *View) bool {
	return v.Now-l.inTouch.at >= outageAfter || s != l.first && v.Now-l.heard.at >= outageAfter
}

// MayBeUnlucky reports whether the lane has been cut off so briefly, if at all, that more sends may well end it.
func (l *Line) MayBeUnlucky(v *View) bool { return l.first == nil || v.Now-l.inTouch.at < 2*unluckyFor }

// debt is what a lane has yet to do for its first slot. It is overdue in every outage that shows: no head, no signer, no node that
// answers sends, or checks that are slow, unanswered or disputed.
type debt struct {
	// The lane last owed nothing at paidAt, when the slot had so many attempts.
	owed, overdue bool
	paidAt        time.Duration
	attempts      int
	// isNoop means that what it owes is a no-op.
	isNoop bool
	// until is the newest block that was made while it was overdue.
	until uint64
	// inherited is the clock as this holder found it, with the slot at so many attempts.
	inherited         *wire.Stall
	inheritedAttempts int
}

// watchDebt brings the debt up to date.
func (l *Line) watchDebt(v *View) {
	d, s := &l.debt, l.first
	verb, attempts := Decide(s, l, v).Verb, len(s.Order.Attempts)
	canBeDone := !s.Stopping() && s.Barred == nil && s.obstacle(v) == nil
	isNeeded := verb == Cancel || canBeDone && (verb == Resend && (!s.Ignored || !s.isCall()) || verb == Replace)
	owed := !v.Answering || isNeeded && s.Order.Nonce >= v.Consumed
	switch {
	case !owed || !d.owed || attempts != d.attempts:
		d.paidAt = v.Now
	case verb == Resend && v.Answering:
		d.paidAt = max(d.paidAt, s.AnsweredAt)
	}
	overdue := v.Now-d.paidAt > actsWithin
	if overdue && d.inherited != nil && d.inheritedAttempts == attempts {
		// This holder has got nothing done, so the outage may be older than it.
		l.inTouch.age, l.skips, d.inherited = min(l.inTouch.age, d.inherited.Lost), d.inherited.Skips, nil
	}
	if overdue || d.overdue {
		d.until = max(v.Head.Number, v.Cursor)
	}
	d.owed, d.overdue, d.attempts, d.isNoop = owed, overdue, attempts, verb == Cancel && v.Answering
}

// Hindered reports whether the lane cannot do what its first slot needs.
func (l *Line) Hindered() bool { return l.debt.overdue }

// SuspectsNodes reports whether another holder, which may have other nodes, should try a first slot that gets no known answer.
func (l *Line) SuspectsNodes(v *View) bool {
	s := l.first
	return s != nil && s.Unanswered() && v.Now-s.unanswered.since >= actsWithin && (!s.isCall() || l.age(s, v) < patience/2)
}

// Stall returns the clock for the stores to keep, once a second while a slot has been open for that long. It leaves out what may be an outage.
func (l *Line) Stall(v *View) *wire.Stall {
	var stall wire.Stall
	isOpen := l.first != nil && v.Now-l.first.signedAt >= time.Second
	if isOpen {
		stall = wire.Stall{Nonce: l.first.Order.Nonce, Next: v.Next, Block: l.cursor, Skips: l.offeredSkips(), Lost: l.inTouch.age, Doubtful: l.first.doubtful.attempts}
	}
	if isOpen && l.hasTaken() {
		stall.Taken = max(l.age(l.first, v)-(v.Now-l.takenAt), 1)
	}
	if isOpen && v.Wall != 0 {
		stall.At = v.Wall.Add(l.inTouch.at - v.Now)
	}
	isNews := stall.Nonce >= l.saved.Next || stall.Doubtful != l.saved.Doubtful || v.Now-l.savedAt >= time.Second
	if isOpen && !isNews || stall == l.saved && !isOpen {
		return nil
	}
	l.saved, l.savedAt = stall, v.Now
	return new(stall)
}

func (v *View) since(t order.Time) time.Duration { return max(v.Wall.Sub(t), 0) }

func (v *View) sinceSigned(o *order.Order) time.Duration { return v.since(o.Attempts[0].At) }

// Resume takes the slots that a new holder finds open. Their age is the journal's, unless the stores' count is short of that by an outage.
func (l *Line) Resume(slots []*Slot, saved wire.Stall, v *View) {
	l.saved = saved
	if len(slots) == 0 {
		return
	}
	v = new(*v)
	v.Wall = max(v.Wall, v.Progress.Wall) // A stamp's age would be taken off the line's, which may have no such time to spare.
	first := slots[0].Order
	if first.Nonce < saved.Nonce || first.Nonce >= saved.Next {
		saved = wire.Stall{}
	}
	// While the stores dispute the time, the journal's may be wrong either way.
	var short time.Duration
	if first.Nonce == saved.Nonce {
		short = max(saved.Lost-v.sinceSigned(first), 0)
	}
	for _, s := range slots {
		s.signedAt, s.raisedAt = v.Now-v.sinceSigned(s.Order)-short, s.lastRaise(v)
		l.beat.learn(&s.Order.Attempts[0])
	}
	l.from = slots[0].signedAt
	if made := first.Attempts[0].Made; made != 0 && v.Head.Time >= made && !v.mayIdle() {
		l.from = max(l.from, v.Now-time.Duration(min(v.Head.Time-made+1, math.MaxInt32))*time.Second-v.Profile.BlockTime)
	}
	l.begin(slots[0], v)
	switch from := v.Now - v.since(saved.At) - saved.Lost; {
	case saved.At != 0 && from > l.from+time.Second: // The journal's time is the more exact.
		l.from = from
	case saved.At == 0 && l.age(l.first, v)-saved.Lost >= unluckyFor:
		l.from = v.Now - saved.Lost
	}
	l.inTouch.age = min(l.age(l.first, v), saved.Lost)
	l.inTouch.at = l.from + l.inTouch.age
	l.since = first.Attempts[0].Checked.Number
	if l.previous != nil && l.previous.Inclusion != nil {
		l.since = max(l.since, l.previous.Inclusion.Block.Number)
	}
	l.sinceAt = v.Now - v.blockTimes(above(v.Cursor, l.since))
	if l.since > first.Attempts[0].Checked.Number {
		l.takenAt = l.sinceAt
		l.noteCleared(l.since)
	}
	if !l.first.isCall() && l.first.raisedAt != 0 { // Nodes had its call, so the last holder counted only what they answered.
		l.takenAt = l.inTouch.at
	}
	// In an outage, holders change sooner than any would suspect one. That ends once a call has been ignored for a while.
	l.heard = moment{v.Now - outageAfter, l.inTouch.age}
	if !l.first.isCall() || l.inTouch.age < patience/2 {
		l.heard.age = max(cmp.Or(l.first.raisedAt, l.from), cmp.Or(l.takenAt, l.from), l.from) - l.from
	}
	if first.Nonce == saved.Nonce {
		l.skips = saved.Skips
	}
	if v.ShowsPool { // The last holder may have just seen it dropped.
		l.first.Dropped(v)
	}
	if first.Nonce == saved.Nonce && saved.Doubtful > 0 {
		l.inheritDoubts(slots, &saved, v)
	}
	if saved.Taken > 0 {
		l.takenAt = max(cmp.Or(l.takenAt, l.from), l.from+saved.Taken)
	}
	if v.mayIdle() { // Holders may change sooner than any can see a slow block missing.
		l.sinceAt = min(l.sinceAt, v.Now-v.blockTimes(uint64(l.skips)))
		l.at -= min(v.Profile.BlockTime, max(l.age(l.first, v)-v.blockTimes(uint64(l.skips)), 0))
	}
	l.debt.inherited, l.debt.inheritedAttempts = &wire.Stall{Lost: l.inTouch.age, Skips: l.skips}, len(first.Attempts)
	if l.beat.follow(v); l.beat.isScarce(v) && v.Cursor > l.since { // It cannot wait for a block of its own, so it judges the newest.
		l.cursor, l.passes, l.settlesAt = v.Cursor-1, l.passes-1, v.Now+actsWithin
		if saved.Block == v.Cursor {
			l.skips = max(l.skips-1, 0)
		}
	}
}
