package ledger

import (
	"cmp"
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// cause returns why every chain is halted, or none outside a recovery.
func (r *recovery) cause() cause {
	if !r.Active {
		return none
	}
	return cause{Kind: wentBack, Number: r.Rollback.Generation, Words: r.Rollback.Cause}
}

func (l *Ledger) haltForRecovery(begins bool) {
	if l.version < 4 {
		l.haltForRecovery3(begins)
	} else {
		l.showHalts()
	}
}

// keepRecovering ends every command. It goes on with sweeps, halts chains that are new or have been resumed,
// and moves the fences past what the chains have shown.
func (l *Ledger) keepRecovering() {
	l.forgetAwaited()
	if l.runSweeps(); !l.Recovering() {
		return
	}
	l.haltForRecovery(false)
	l.extendFences()
}

// barToResume returns why it is not safe to end the recovery yet, or "".
func (l *Ledger) barToResume(step *wire.Recover) string {
	view := l.progress(step.Lanes)
	switch view.Next {
	case wire.StepFence:
		return "transactions that the lost history signed may still be mined, and the fence has not been started on every lane"
	case wire.StepSettle:
		return "transactions that the lost history signed may still be mined, until every lane is final up to its fence"
	case wire.StepAdopt:
		return fmt.Sprintf("%d outside transactions are neither adopted nor dismissed, so their keys could run again", view.Outside)
	default:
	}
	for _, ln := range view.Lanes {
		if ln.Unwatched != "" && !step.AcceptUnwatched {
			return fmt.Sprintf("lane %s is unwatched: %s", ln.Lane, ln.Unwatched)
		}
	}
	return l.askOfRevised(step.Revised)
}

// resume ends the recovery, or returns why not.
func (l *Ledger) resume(step *wire.Recover) (refused string) {
	if refused = l.barToResume(step); refused != "" {
		return refused
	}
	if step.Revised == wire.KeepRevised {
		l.keepRevised()
	}
	for _, tx := range l.usedSinceLeaving(step.Lanes) {
		_, ln := l.lane(tx.Slot.Lane)
		l.keepHalted(ln, cause{Kind: usedOutside, Nonce: tx.Slot.Nonce, Hash: tx.Inclusion.Hash})
	}
	for _, c := range l.chains {
		l.liftRecovery(c, step.By)
	}
	l.recovery.Active, l.recovery.Fences, l.recovery.Started, l.recovery.Unseen = false, nil, nil, nil
	l.startSweep(endingDoubt, "")
	if l.version >= 4 {
		l.showHalts()
	}
	if l.version >= 5 {
		l.recovery.EndedAt = l.now
	}
	return ""
}

// liftRecovery resumes a chain and its lanes from all that the recovery has accounted for. That leaves a fork, and a key that somebody else has used.
func (l *Ledger) liftRecovery(c *chain, by string) {
	if l.version < 4 {
		l.liftRecovery3(c)
	}
	c.Halts.resume()
	c.Unrecorded, c.Changed = 0, order.Change{By: by, At: l.now}
	if l.version >= 6 {
		c.Mode = order.Paused
		c.Changed.ModeBy, c.Changed.ModeAt = by, l.now
	}
	c.SettingsVersion++
	for _, ln := range c.lanes {
		ln.Halts.resume()
		ln.Foreign, ln.Fence = l.staysHalted(ln), 0
		ln.SelfSend = none
		ln.Halts.Proved = ln.Foreign
		ln.SettingsVersion++
	}
}

// keepHalted makes a lane's halt outlast a recovery.
func (l *Ledger) keepHalted(ln *lane, why cause) {
	if l.version >= 5 {
		ln.Foreign = why
	}
}

// explainHalt takes an adopted transaction, which may be the one that halted its lane.
func (l *Ledger) explainHalt(tx *Outside) {
	if _, ln := l.lane(tx.Slot.Lane); l.version >= 5 && ln.Halts.Proved.Hash == tx.Inclusion.Hash {
		ln.Adopted = ln.Halts.Proved
	}
}

// staysHalted returns the halt that the recovery will leave. A store that served its old state may have halted a lane
// for a lost order's transaction before the recovery began. Nobody is asked about a no-op, so one without a mark counts as a stranger's.
func (l *Ledger) staysHalted(ln *lane) cause {
	selfSend := ln.SelfSend
	if max(l.version, l.Version()) < 6 {
		selfSend = l.strangersSelfSend(ln)
	}
	if l.recovery.Rollback.ServedSince != 0 && ln.Foreign == ln.Adopted {
		return selfSend
	}
	return cmp.Or(ln.Foreign, selfSend)
}
