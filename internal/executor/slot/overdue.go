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
	// given up whole at lastClearing.
	patience, lastResort, lastClearing = 25 * time.Second, 40 * time.Second, 50 * time.Second
	// A call's trial lasts so long, so many rounds, and so many raises.
	trial, trialRounds, trialRaises = 5 * time.Second, 3, 2
)

// overdue reports whether a call is to be given up for the promise's sake. Its lane must have been skipped for as long
// as the promise allows, and something must show that the call is in the way:
//   - the first slot has failed its trial;
//   - a later one has an obstacle, and so would block as soon as the no-op ahead is mined;
//   - two calls in a row were shunned, and no time is left to try this one.
func (l *Line) overdue(s *Slot, v *View) bool {
	switch {
	case l.first == nil || l.blocked(s, v) < v.inTime(patience):
		return false
	case s == l.first:
		return l.Standing == Skipped && l.failedTrial(v)
	}
	return !l.first.isCall() && s.obstacle(v) != nil || l.shunned && l.outOfTime(s, v)
}

// failedTrial reports whether the first slot has been skipped often enough. Behind a no-op the gap goes on, so its trial is
// one raise. It goes without if that cannot help, or if time is short and the call before it was ignored too.
func (l *Line) failedTrial(v *View) bool {
	s := l.first
	if l.passes <= s.passes { // No block has seen its attempt.
		return false
	}
	if l.behindNoop() {
		return l.skips > v.round() || l.behindShunned || s.obstacle(v) != nil || l.outOfTime(s, v) && (l.behindIgnored() || !s.canRaise(v))
	}
	raised := l.raises(s) >= trialRaises || !s.canRaise(v) || s.Ignored || l.blocked(s, v) >= lastResort
	return l.skips >= trialRounds*v.round() && v.Now-l.sinceAt >= trial && raised
}

// outOfTime reports whether a no-op that waited for another block might come too late.
func (l *Line) outOfTime(s *Slot, v *View) bool {
	return min(l.blocked(s, v)+l.clearing, v.Now-s.signedAt) >= min(lastClearing, promise-2*v.Profile.BlockTime)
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
