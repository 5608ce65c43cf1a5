package slot

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// mostRenewed leaves a probe attempts for getting mined.
const mostRenewed = order.MaxAttempts / 4

// countSuspicion keeps the time for which the first call is only a Suspect apart, since that may be an outage.
func (l *Line) countSuspicion(open time.Duration, v *View) {
	if s := l.first; s.Suspect && l.Standing == Unreachable && v.Answering && !s.refusedByOne(v) {
		l.suspected += open
	}
}

// settleSuspicion drops that time once a node has the call, and counts it once the call is Ignored, with no wait for another block.
func (l *Line) settleSuspicion(v *View) {
	switch s := l.first; {
	case s.Sent:
		l.suspected = 0
	case l.suspected > 0 && s.Ignored && !l.hindrance.active && (!s.Hangs || l.Standing == Skipped) && l.judge(s, false, v) == Skipped:
		blocks := max(int(l.suspected/v.Profile.BlockTime), 1)
		l.Standing, l.lost, l.skips, l.passes, l.suspected = Skipped, l.lost+l.suspected, l.skips+blocks, l.passes+blocks, 0
	}
}

// WasSuspect reports whether the first call has been a Suspect for so long, under any holder, since a node last took it.
func (l *Line) WasSuspect(span time.Duration) bool { return l.suspected >= span }

// BlocksToSpare returns how many blocks a call can wait for proof against it, within the promise.
func (v *View) BlocksToSpare() int { return max(int(patience/v.Profile.BlockTime), 2) }

// LongSuspect reports whether the first call has been a Suspect for as long as the promise allows, and blocks come. Without them the chain may have halted.
func (l *Line) LongSuspect(v *View) bool {
	return l.first != nil && l.blocked(l.first, v)+l.suspected >= v.inTime(lastResort) && v.Now-l.blockAt <= trial+v.Profile.BlockTime
}

// MayRenew reports whether a no-op can be signed again for the sake of new bytes.
func (s *Slot) MayRenew(v *View) bool {
	return len(s.Order.Attempts) < mostRenewed && outbid(s.highest().Cap) <= s.noopLimit(s.Attempt.Fees.Gas, v)
}
