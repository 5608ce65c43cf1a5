package ledger

import (
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// An order that was open when its store went back in time may since have run, or been cancelled or revised.
// The chain shows the first, and only its client knows the rest. An order whose call an outside
// transaction has made may have run too, until that is adopted or dismissed, or can no longer be mined.

// replayGrace is how long after a recovery its clients may take to submit their orders again.
const replayGrace = 10 * time.Minute

func hold(o *order.Order, why order.Hold) { o.State, o.Scheduled, o.Hold = order.Waiting, true, why }

func heldInDoubt(o *order.Order) bool { return o.Hold != 0 && !knownNotToHaveRun(o) }

func knownNotToHaveRun(o *order.Order) bool {
	return o.Hold == order.Unclaimed || o.Hold == order.Unreplayed
}

// keepsItsTerms reports whether an order is spared the winner of its oco set until it is freed. A lost revision may have left that set.
func (l *Ledger) keepsItsTerms(o *order.Order) bool {
	return l.version >= 6 && (o.Hold != 0 && o.Hold != order.Suspect || l.awaitsHold(o))
}

// wanted returns the hold of an order that its client wants, and that may have run.
func (l *Ledger) wanted() order.Hold {
	if l.version >= 5 && !l.Recovering() {
		return order.Suspect
	}
	return order.Wanted
}

// mayHaveRun reports whether the lost history can have signed a key, whose order is o or nil. That
// includes a failed one if the store has served its old state, since it cannot tell for how long.
func (l *Ledger) mayHaveRun(o *order.Order) bool {
	switch {
	case o != nil && heldInDoubt(o):
		return true
	case o == nil || !l.Recovering():
		return l.Recovering()
	case l.version >= 6:
		return !o.Ended() || l.recovery.Rollback.ServedSince != 0 && !callRan(o)
	}
	return l.recovery.Rollback.ServedSince != 0 && o.State == order.Failed && !o.HasSlot() && o.Adoption == nil
}

// signedInVain reports whether a client's order has failed in its slot without running. The lost history may
// still have run it in another: a disk can hold a signature that was never committed there, and is now.
func signedInVain(o *order.Order) bool {
	return o != nil && o.Ended() && o.HasSlot() && !o.FillsFence() && !callRan(o) && o.Successor == ""
}

// mayBeReplayed reports whether an order or a revision that has expired may have been accepted in the history that was last lost. It is then
// saved all the same, since it is owed an end, and others may wait for it.
func (l *Ledger) mayBeReplayed(saved *order.Order, spec *order.Spec) bool {
	if saved != nil {
		return l.version >= 5 && knownNotToHaveRun(saved)
	}
	r := &l.recovery
	return r.EndedAt != 0 && r.KnownUntil <= spec.ExpiresAt && spec.ExpiresAt <= r.EndedAt.Add(replayGrace)
}

// release lets a held order go on, once it is known not to have run.
func (l *Ledger) release(o *order.Order) *order.Order {
	switch {
	case o.Hold == order.InDoubt:
		return l.update(o, func(o *order.Order) { o.Hold = l.wanted() })
	case !knownNotToHaveRun(o):
		return o
	}
	if ended := l.lookUpFor(o.Spec); ended != nil {
		return ended
	}
	return l.update(o, l.startUnrevised)
}

// endDoubt moves on an order that no unmarked transaction can have run.
func (l *Ledger) endDoubt(o *order.Order) {
	if o = l.saveKept(o); l.suspected(o.Spec) {
		return
	}
	wanted := o.Hold != order.InDoubt && !l.recovery.revised(o.Spec) && !awaitsRevision(o)
	// Only its client knows whether a lost revision has dropped its failure.
	fails := o.Failure != nil && (wanted || !l.revisionDropsFailure(o) || hadItsOnlyTry(o))
	if l.lookUp(o.Spec.Key) != nil || (wanted || fails) && l.lookUpFor(o.Spec) != nil {
		return
	}
	l.update(o, func(o *order.Order) {
		amend(o, func(a *order.Amends) {
			a.Unconfirmed, a.Kept, a.ReplayedIn, a.FormerSets, a.Next, a.NextIn = false, nil, 0, "", nil, 0
		})
		switch {
		case fails:
			o.State, o.Scheduled, o.Hold = order.Failed, false, 0
		case wanted:
			l.startUnrevised(o)
		case l.version >= 6:
			o.Hold, o.Failure = order.Unreplayed, nil
		default:
			o.Hold = order.Unclaimed
			l.putOffDeadline(o)
		}
	})
}

// holdSuspects keeps unsigned orders from being signed, cancelled for good or expired.
func (l *Ledger) holdSuspects(suspects []*order.Order) {
	for _, o := range suspects {
		switch {
		case o.HasSlot() || heldInDoubt(o):
		case knownNotToHaveRun(o):
			l.update(o, func(o *order.Order) { hold(o, order.InDoubt) })
		default:
			l.update(o, func(o *order.Order) { hold(o, l.wanted()) })
		}
	}
}

// clearSuspects ends a command that has resolved outside transactions. It moves on the orders whose
// calls none of the others makes.
func (l *Ledger) clearSuspects() {
	l.outsideResolved = false
	if l.Recovering() {
		return
	}
	for _, held := range l.residents(heldInDoubt) {
		if o := l.order(held.ID); heldInDoubt(o) && !l.suspected(o.Spec) { // An earlier one may have looked it up as its prerequisite.
			l.endDoubt(o)
		}
	}
	if l.version >= 5 && !l.sweeping(endingDoubt) {
		l.dropSettledClaims()
	}
}

// holdLateSuspects holds the orders that a version before 5 accepted after an outside transaction had made their call.
func (l *Ledger) holdLateSuspects() {
	if !l.Recovering() && l.outsideCount() > 0 {
		l.holdSuspects(l.residents(func(o *order.Order) bool { return l.suspected(o.Spec) }))
	}
}

// awaitsClient reports whether an order is held until it is submitted again or released.
func awaitsClient(o *order.Order) bool {
	return o != nil && o.Failure == nil && (o.Hold == order.InDoubt || knownNotToHaveRun(o))
}

func (r *recovery) countHeld(old, fresh *order.Order) {
	if awaitsClient(old) {
		r.held--
	}
	if awaitsClient(fresh) {
		r.held++
	}
}

// Held counts the orders with a prefix that await their clients.
func (l *Ledger) Held(prefix string) (count int) {
	if prefix == "" && !l.sweeping(holding) {
		return l.recovery.held
	}
	for o := range l.orders.byID.all {
		if (awaitsClient(o) || o.Failure == nil && l.awaitsHold(o)) && strings.HasPrefix(o.Spec.Key, prefix) {
			count++
		}
	}
	return count
}

// startUnrevised edits a held order so that it goes on under the terms that were kept.
func (l *Ledger) startUnrevised(o *order.Order) {
	amend(o, func(a *order.Amends) { a.Revision = 0 })
	if was := amends(o).Deadline; was != 0 {
		o.Deadline = was
		amend(o, func(a *order.Amends) { a.Deadline = 0 })
	}
	l.start(o)
	if l.version >= 5 && o.Spec.OCO != "" && l.group(ocoGroup(o.Spec)).Won {
		o.State, o.Scheduled, o.Failure = order.Failed, false, superseded
	}
	if last := decidingTry(o); l.version >= sumsTriesFrom && last >= 0 && !o.Tries[last].Open {
		o.State, o.Scheduled, o.Failure = order.Failed, false, new(o.Tries[last].Failure)
	}
}
