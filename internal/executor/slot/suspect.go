package slot

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// mostRenewed leaves a probe attempts for getting mined.
const mostRenewed = order.MaxAttempts / 4

// countSuspicion keeps the time for which the first call is only a Suspect apart, since that may be an outage.
func (l *Line) countSuspicion(open time.Duration, v *View) {
	switch s := l.first; {
	case s.Ignored && l.Standing == Skipped && !l.hindrance.active:
		l.lost, l.skips, l.suspected = l.lost+l.suspected, l.skips+int(l.suspected/v.Profile.BlockTime), 0
	case s.Suspect && l.Standing == Unreachable && v.Answering && !s.refusedByOne(v):
		l.suspected += open
	}
}

// WasSuspect reports whether the first call has been a Suspect for so long, under any holder, since a node last took it.
func (l *Line) WasSuspect(span time.Duration) bool { return l.suspected >= span }

// BlocksToSpare returns how many blocks a call can wait for proof against it, within the promise.
func (v *View) BlocksToSpare() int { return max(int(patience/v.Profile.BlockTime), 2) }

// LongSuspect reports whether the first call has been a Suspect for as long as the promise allows, and blocks come. Without them the chain may have halted.
func (l *Line) LongSuspect(v *View) bool {
	return l.first != nil && l.blocked(l.first, v)+l.suspected+v.Profile.BlockTime >= v.inTime(lastResort) && v.Now-l.blockAt <= trial+v.Profile.BlockTime
}

// MayRenew reports whether a no-op can be signed again for the sake of new bytes.
func (s *Slot) MayRenew(v *View) bool {
	return len(s.Order.Attempts) < mostRenewed && outbid(s.highest().Cap) <= s.noopLimit(s.Attempt.Fees.Gas, v)
}
