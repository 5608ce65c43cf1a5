package ledger

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Witnesses tell a recovery what was paused, limited or halted in the history that is lost. They forget it with
// the next commit that they are shown, and a lane may come back later than that. So the ledger keeps it, from version 5.

// RestraintsBy stands for the token in the record of a change that the lost history had made.
const RestraintsBy = "the recovery"

// NewestLost returns the newest lost commit that a witness has told of, which may be empty. The caller must not change it.
func (l *Ledger) NewestLost() *wire.Commit { return &l.recovery.NewestLost }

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

func (l *Ledger) noteLost(commit *wire.Commit) {
	if l.version < 5 || !l.Recovering() {
		return
	}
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
	for _, lost := range l.recovery.NewestLost.Restraints {
		if lost.Lane != ln.ID && (lost.Lane != order.WholeChain(c.ID) || len(c.lanes) > 1) {
			continue
		}
		change := &wire.Configure{Lane: lost.Lane, CallCeiling: &lost.Ceilings.Call, NoopCeiling: &lost.Ceilings.Noop, By: RestraintsBy}
		if lost.Mode != order.Active {
			change.Mode = lost.Mode
		}
		if l.configure(change); lost.Halt != "" {
			ln.Foreign = cause{Words: lost.Halt}
			ln.Halts.Proved = ln.Foreign
			l.showHalts()
		}
	}
}

// LostLanes returns the lanes that the newest lost commit is known to have had.
func (l *Ledger) LostLanes() (ids []order.LaneID) {
	for _, start := range l.recovery.NewestLost.Starts {
		ids = append(ids, start.Lane)
	}
	return ids
}
