package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// At version 5, witnesses told a recovery what had been paused, limited or halted in the lost history, and it set that again.

// RestraintsBy stands for the token in the record of such a change.
const RestraintsBy = "the recovery"

// LastingHalt returns why a lane is halted until an operator resumes it, or "".
func (l *Ledger) LastingHalt(id order.LaneID) string {
	switch _, ln := l.lane(id); {
	case ln == nil:
		return ""
	case l.Recovering():
		return l.staysHalted(ln).String()
	default:
		return ln.Halts.Proved.String()
	}
}

// restrainAsLost halts the lanes that a newer lost commit has as halted, in place of those of the last one.
func (l *Ledger) restrainAsLost(commit *wire.Commit) {
	for _, older := range l.recovery.NewestLost.Restraints {
		if _, ln := l.lane(older.Lane); ln != nil && ln.Foreign == (cause{Words: older.Halt}) && ln.Halts.Proved != ln.Foreign {
			ln.Foreign = none // An operator may have resumed it later in that history.
		}
	}
	l.recovery.NewestLost = *commit
	for _, lost := range commit.Restraints {
		if _, ln := l.lane(lost.Lane); ln != nil && lost.Halt != "" && l.staysHalted(ln) == none {
			ln.Foreign = cause{Words: lost.Halt}
		}
	}
}

// restrainNew gives a lane that is newer than the kept state what the lost history had set for it, and for its chain if that is new too.
func (l *Ledger) restrainNew(c *chain, ln *lane) {
	if l.version >= 6 {
		return
	}
	for _, lost := range l.recovery.NewestLost.Restraints {
		if lost.Lane != ln.ID && (lost.Lane != order.WholeChain(c.ID) || len(c.lanes) > 1) {
			continue
		}
		change := &wire.Configure{Lane: lost.Lane, CallCeiling: &lost.Ceilings.Call, NoopCeiling: &lost.Ceilings.Noop, By: RestraintsBy}
		if lost.Mode != order.Active {
			change.Mode = lost.Mode
		}
		l.configure(change)
		if lost.Halt != "" {
			ln.Foreign = cause{Words: lost.Halt}
			ln.Halts.Proved = ln.Foreign
			l.showHalts()
		}
	}
}

// strangersSelfSend returns the halt for a no-op at a nonce that the witnesses never saw the lost journal reach. Nobody is
// asked about a no-op, so nothing else would keep that halt. They are not told of a fence's, so a lost recovery explains any.
func (l *Ledger) strangersSelfSend(ln *lane) cause {
	lost := &l.recovery.NewestLost
	if len(lost.Starts) == 0 || lost.Generation != l.recovery.KeptGeneration ||
		slices.ContainsFunc(lost.Reached, func(next order.Slot) bool { return next.Lane == ln.ID && next.Nonce > ln.SelfSend.Nonce }) {
		return none
	}
	return ln.SelfSend
}
