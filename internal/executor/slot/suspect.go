package slot

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// mostRenewed leaves a probe attempts for getting mined.
const mostRenewed = order.MaxAttempts / 4

// watchSuspect keeps the time for which the first call is only a Suspect apart, since that may be an outage. It drops
// that time once a node has the call, and counts it once the call is Ignored.
func (l *Line) watchSuspect(v *View) {
	s, elapsed := l.first, min(v.Now-l.watchedAt, time.Second)
	switch l.watchedAt = v.Now; {
	case s.Sent:
		l.suspected = 0
	case l.suspected > 0 && s.Ignored && !l.hindrance.active && (!s.Hangs || l.Standing == Skipped) && l.judge(s, false, v) == Skipped:
		blocks := max(int(l.suspected/v.Profile.BlockTime), 1)
		l.hindrance.waived += min(v.Now-l.at, l.suspected) // The next block is not to count it again.
		l.Standing, l.lost, l.skips, l.passes, l.suspected = Skipped, l.lost+l.suspected, l.skips+blocks, l.passes+blocks, 0
	case s.Suspect && v.Answering && !s.refusedByOne(v) && l.judge(s, false, v) == Unreachable:
		l.suspected += elapsed
	}
}

// noteBlock takes one that has left a slot out.
func (l *Line) noteBlock(v *View) {
	if !l.blocksCome(v) {
		l.blocksSince = v.Now
	}
	l.blockAt = v.Now
}

func (l *Line) blocksCome(v *View) bool {
	return l.blockAt != 0 && v.Now-l.blockAt <= trial+v.Profile.BlockTime
}

// WasSuspect reports whether the first call has been a Suspect, under any holder, since a node last took it.
func (l *Line) WasSuspect() bool { return l.suspected > 0 }

// TriedHolders reports whether it has been one for long enough to try other holders.
func (l *Line) TriedHolders(v *View) bool { return l.suspectFor(v) >= 2*trial }

// LongSuspect reports whether it has been one for as long as the promise allows, while blocks have kept coming. Without them the chain may have halted.
func (l *Line) LongSuspect(v *View) bool {
	return l.suspectFor(v) >= min(lastResort, promise-2*v.Profile.BlockTime) && l.blocksCome(v) && v.Now-l.blocksSince >= trial
}

func (l *Line) suspectFor(v *View) time.Duration {
	if l.first == nil {
		return 0
	}
	return l.blocked(l.first, v) + l.suspected
}

// BlocksToSpare returns how many blocks a call can wait for proof against it, within the promise.
func (v *View) BlocksToSpare() int { return max(int(patience/v.Profile.BlockTime), 2) }

// MayRenew reports whether a no-op can be signed again for the sake of new bytes.
func (s *Slot) MayRenew(v *View) bool {
	return len(s.Order.Attempts) < mostRenewed && outbid(s.highest().Cap) <= s.noopLimit(s.Attempt.Fees.Gas, v)
}
