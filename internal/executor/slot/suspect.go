package slot

import "time"

// watchSuspect keeps the time for which the first call is only a Suspect apart, since that may be an outage. It drops
// that time once a node has the call, and counts it once the call is Ignored.
func (l *Line) watchSuspect(v *View) {
	s, elapsed := l.first, min(v.Now-l.watchedAt, time.Second)
	switch l.watchedAt = v.Now; {
	case s.Sent:
		l.suspected = 0
	case s.Ignored && v.mayIdle() && v.slowBlocks() && l.suspectFor(v) < max(patience, v.blockTimes(trialRounds)):
		// This goes on by the clock, since holders may change sooner than any can see a block missing.
		if !s.Hangs && !l.hindrance.active {
			l.suspected, l.hindrance.waived = l.suspected+elapsed, l.hindrance.waived+elapsed
		}
	case l.suspected > 0 && s.Ignored && !l.hindrance.active && (!s.Hangs || l.Standing == Skipped) && l.judge(s, false, v) == Skipped:
		blocks := max(int(l.suspected/v.Profile.BlockTime), 1)
		l.hindrance.waived += min(v.Now-l.at, l.suspected) // The next block is not to count it again.
		l.Standing, l.lost, l.skips, l.passes, l.suspected = Skipped, l.lost+l.suspected, l.skips+blocks, l.passes+blocks, 0
	case s.Suspect && v.Answering && !s.refusedByOne(v) && l.judge(s, false, v) == Unreachable:
		if l.suspected == 0 && s.refusals.since != 0 { // It was refused for a while before it was compared.
			elapsed = min(v.Now-s.refusals.since, 2*CompareAfter)
		}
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

// blocksKeepComing reports whether they have done so for a while, or, which a new holder can see at once, for most of the first call's wait.
// Without them the chain may have halted.
func (l *Line) blocksKeepComing(v *View) bool {
	return l.blocksCome(v) && (v.Now-l.blocksSince >= trial || v.blockTimes(above(v.Cursor, l.since)) >= l.suspectFor(v)*9/10)
}

// suspectFor returns how long the first call has held its lane, as a Suspect or otherwise.
func (l *Line) suspectFor(v *View) time.Duration {
	if l.first == nil {
		return 0
	}
	return min(l.blocked(l.first, v)+l.suspected, v.Now-l.first.signedAt)
}
