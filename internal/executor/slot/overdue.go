package slot

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// promise is how long a gap may last.
	promise = 60 * time.Second
	// A call may block its lane for patience. A no-op offers all that it may at lastResort, and a line of ignored calls is
	// meant to be gone at lastClearing.
	patience, lastResort, lastClearing = 25 * time.Second, 40 * time.Second, 50 * time.Second
	// A call's trial lasts so long, so many rounds, and so many raises.
	trial, trialRounds, trialRaises = 5 * time.Second, 3, 2
)

// overdue reports whether a call is to be given up for the promise's sake. Its lane must have been skipped for as long
// as the promise allows, and something must show that this very call is in the way:
//   - the first slot has failed its trial;
//   - a later one has an obstacle, or is shut out of a raise as the one ahead was, and so would block as soon as that one's no-op is mined.
func (l *Line) overdue(s *Slot, v *View) bool {
	switch {
	case l.first == nil || l.waited(s, v) < v.inTime(s.patience()):
		return false
	case s == l.first:
		return l.Standing == Skipped && l.failedTrial(v)
	case s.AwaitedTag && !l.first.AwaitedTag && l.waited(s, v) < lastResort:
		// Slow blocks may yet mine what it waits for before its turn comes. They are too few for that once the first has waited in vain too.
		return false
	}
	return !l.first.isCall() && (s.obstacle(v) != nil || l.shut && s.isShut() && !v.Paused)
}

// waited returns how much of its patience a call has used. Calls that wait for one another come to their no-ops in turn,
// so the blocks that mine those count too, or a line of them would outlast the promise.
func (l *Line) waited(s *Slot, v *View) time.Duration {
	if s == l.first || !s.AwaitedTag {
		return l.blocked(s, v)
	}
	waited := l.blocked(s, v) + l.clearing
	if l.first.AwaitedTag && l.behindNoop() { // The first turn's two blocks may be uncounted, and a turn comes only in every other block.
		waited += v.blockTimes(3)
	}
	return min(waited, v.Now-s.signedAt)
}

// patience returns how long a call may block its lane. One that waits for another lane must outlast the clearing of that one.
func (s *Slot) patience() time.Duration {
	if s.AwaitedTag {
		return lastResort
	}
	return patience
}

// failedTrial reports whether the first slot has been skipped often enough, after all that could be done for it.
func (l *Line) failedTrial(v *View) bool {
	s := l.first
	mayRise := s.canRaise(v) && !s.Ignored
	switch {
	case l.hindrance.active || l.passes <= s.passes || v.Paused && !s.Order.Ended(): // No block has seen it with a fair chance.
		return false
	case mayRise && s.underpriced(v):
		return false
	case s.Ignored && s.State(v) == Unsent: // No block could have taken it.
		return true
	case l.behindNoop() && (s.obstacle(v) != nil || l.failedShortTrial(mayRise, v)):
		return true
	}
	return l.skips >= trialRounds*v.round() && v.Now-l.sinceAt >= trial && (l.raises(s) >= trialRaises || !mayRise)
}

// failedShortTrial is for a call behind a no-op, where the gap goes on. One raise must have stood for a round by the clock, since
// a chain may make blocks faster than it takes transactions. Slow blocks are too few to tell so soon a shunned call from an unlucky one.
func (l *Line) failedShortTrial(mayRise bool, v *View) bool {
	s, round := l.first, v.round()
	offeredAt := s.signedAt
	if s.raised {
		offeredAt = s.raisedAt
	}
	if v.slowBlocks() || l.unseenByMiners || mayRise && !s.raised || v.Now-offeredAt < v.blockTimes(uint64(round)) {
		return false
	}
	// Each gets a single block if that is the only way to try them all in time.
	gap := l.blocked(s, v) + l.clearing
	pressed := gap < promise && gap+v.blockTimes(uint64(v.Next-s.Order.Nonce)*uint64(round+1)) > lastClearing
	return l.skips > round || l.skips > 0 && pressed && l.behindIgnored()
}

// risesAhead reports whether a call is to have its raise before its turn, because two in a row ahead of it have been ignored.
func (l *Line) risesAhead(s *Slot, v *View) bool {
	return s.isCall() && !s.raised && !v.slowBlocks() && l.blocked(s, v) >= patience && l.gapGoesOn(v) && l.behindIgnored() && !l.first.isCall() &&
		l.first.Order.Failure != nil && l.first.Order.Failure.Reason == order.Unincludable && s.Attempt.Checked.Number < l.first.Attempt.Checked.Number
}

// triedAhead reports whether a call is to have a raise before its turn, to find out whether it is shut out of one as the first was.
// The search goes only as far as it keeps finding such calls, since raising a long line of sound ones can use up a quota.
func (l *Line) triedAhead(s *Slot, v *View) bool {
	const least, growth = 3, 8
	near := s.Order.Nonce <= v.Mined+least+growth*(max(v.Suspect, v.Mined)-v.Mined)
	return l.shut && near && l.first != nil && s != l.first && s.isCall() && l.blocked(l.first, v) >= trial && s.Attempt.Fees.Tip/2 < v.tipAt(s.Order)
}

func (l *Line) behindNoop() bool {
	return l.previous != nil && l.previous.Nonce+1 == l.first.Order.Nonce && l.previous.Newest().Kind == order.Noop
}

// gapGoesOn reports whether only no-ops have moved a lane that has been skipped for a while.
func (l *Line) gapGoesOn(v *View) bool {
	return l.first != nil && l.behindNoop() && l.blocked(l.first, v) >= trial
}

// behindIgnored reports whether the call before the first was given up, and its no-op showed that a higher tip was not what it lacked.
func (l *Line) behindIgnored() bool {
	if !l.behindNoop() || noopWasRaised(l.previous) {
		return false
	}
	why := l.previous.Failure
	return why == nil || why.Reason == order.Unincludable || why.Reason == order.FeeLimit || why.Reason == order.Policy
}

// noopWasRaised reports whether an order's no-op came to offer twice the tip that it began with.
func noopWasRaised(o *order.Order) bool {
	first := slices.IndexFunc(o.Attempts, func(a order.Attempt) bool { return a.Kind == order.Noop })
	return first >= 0 && o.Newest().Fees.Tip/2 >= max(o.Attempts[first].Fees.Tip, 1)
}

// inTime brings a moment forward if a transaction signed at the first block after it would not see two more within the promise.
// The second keeps it clear of a block's own time.
func (v *View) inTime(moment time.Duration) time.Duration {
	return max(min(moment, promise-3*v.Profile.BlockTime+time.Second), v.Profile.BlockTime)
}

// round returns how many blocks an attempt gets before it counts as slow.
func (v *View) round() int {
	return int(max(min(v.Profile.InclusionBlocks, uint64(patience/trialRounds/v.Profile.BlockTime)), 1))
}

func (v *View) trialBlocks() int { return max(int(trial/v.Profile.BlockTime), v.round()) }

// slowBlocks reports whether the promise is over in too few blocks to try a line of calls, or to spare one for doubt.
func (v *View) slowBlocks() bool {
	const leastTried = 8
	return v.blockTimes(leastTried) > lastClearing-patience
}

func (v *View) blockTimes(blocks uint64) time.Duration {
	return time.Duration(min(blocks, math.MaxInt32>>8)) * v.Profile.BlockTime
}
