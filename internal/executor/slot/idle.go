package slot

import "time"

// A chain without empty blocks makes none for a call that it ignores, and none when it has halted. Only another lane's
// transaction tells the two apart. So from probeAfter on, a lane asks for one every ProbePeriod.
const (
	probeAfter = 10 * time.Second
	// ProbePeriod leaves time within the promise for a trial of a dozen blocks.
	ProbePeriod = 3 * time.Second
)

// WantsBlock reports whether the first call has waited so long for a block that another lane should cause one.
func (l *Line) WantsBlock(v *View) bool {
	if l.first == nil || l.hindrance.active {
		return false
	}
	if l.asksAhead && (l.Standing == Moving || l.Standing == Skipped) {
		return true
	}
	return l.Standing == Idle && (l.skips > 0 || v.Now-l.first.signedAt >= probeAfter && v.Now-l.sinceAt >= ProbePeriod)
}

// watchIdling is for slow blocks, where the promise has no time in which to see one missing. If the chain is idle, and the
// first call has waited for nearly a block, every block of its trial is asked for ahead.
func (l *Line) watchIdling(v *View) {
	pace := v.Profile.BlockTime
	idle := v.mayIdle() && v.Wall.Std().Sub(time.Unix(int64(v.Head.Time), 0)) > pace+time.Second
	l.asksAhead = l.first.isLive() && (l.asksAhead || v.slowBlocks() && idle && l.first.Sent && v.Now-l.sinceAt >= max(probeAfter, pace-time.Second))
}

// vouchedFor returns the idle time that a block shows to have been no halt: that since the block before, if
// both skipped the first slot, and as far as a probe's wait explains it.
func (l *Line) vouchedFor(v *View) time.Duration {
	if l.skips == 0 {
		return 0
	}
	return min(l.idled, ProbePeriod+2*v.Profile.BlockTime)
}
