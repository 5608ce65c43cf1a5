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
	return l.first != nil && l.Standing == Idle && !l.hindrance.active && (l.skips > 0 || v.Now-l.first.signedAt >= probeAfter && v.Now-l.sinceAt >= ProbePeriod)
}

// vouchedFor returns the idle time that a block shows to have been no halt: that since the block before, if
// both skipped the first slot, and as far as a probe's wait explains it.
func (l *Line) vouchedFor(v *View) time.Duration {
	if l.skips == 0 {
		return 0
	}
	return min(l.idled, ProbePeriod+2*v.Profile.BlockTime)
}
