package ledger

import (
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A recovery saves what clients replay, in the order in which it comes, and holds it. It cannot yet say whether a key has run,
// or in which revision. So unless the kept state had that very revision, the answer is that the outcome is unknown.

// replay answers the submission of a key that may have run. saved may be nil.
func (l *Ledger) replay(saved *order.Order, s Submission) wire.Result {
	spec := s.Spec
	if l.version < 6 {
		return l.replay5(saved, spec, l.credited(saved, s))
	}
	status := wire.Saved
	if saved != nil && !saved.CancelledInAdvance() {
		status = l.compareSaved(saved, spec)
	}
	hasRoom := s.Refusal == 0 || s.Refusal != wire.Forbidden && !l.needsRoom(saved, spec)
	canWatch := l.canWatchFor(saved, spec)
	// A transaction without a mark may have made the saved call, and only that call ties it to the order.
	hidesCall := saved != nil && !saved.CancelledInAdvance() && status == wire.Saved && callOf(saved.Spec) != callOf(spec)
	switch {
	case saved != nil && (saved.Ended() || wasTooLate(saved, spec) || hadExpired(saved, spec)):
	case status == wire.AlreadySaved:
		return l.replaySaved(saved)
	case status == wire.Saved && hasRoom && canWatch && !hidesCall && l.Recovering():
		l.saveHeld(saved, spec, l.by)
	case saved != nil && saved.Hold != order.Suspect:
		l.awaitRevision(l.noteSet(saved, l.credited(saved, s).OCO), spec.Revision)
		if hasRoom && l.Recovering() && l.version >= sumsTriesFrom {
			l.keepForLater(l.order(saved.ID), spec)
		}
	}
	return wire.Result{Status: wire.Recovering}
}

// replaySaved takes a client's word that it still wants an open order as it is saved.
func (l *Ledger) replaySaved(o *order.Order) wire.Result {
	if o.HasSlot() || o.HasOpenTry() {
		o = l.update(o, func(o *order.Order) { amend(o, func(a *order.Amends) { a.ReplayedIn = l.Generation() }) })
	}
	o = l.release(o)
	if amends(o).Unconfirmed || !o.HasSlot() && o.Failure != nil {
		return wire.Result{Status: wire.Recovering}
	}
	return wire.Result{Status: wire.AlreadySaved, Order: order.Redact(o)}
}

// saveHeld saves an order, or its later revision. One that has been cancelled stays so. A default deadline starts when the hold ends.
func (l *Ledger) saveHeld(saved *order.Order, spec *order.Spec, by string) {
	replace := func(o *order.Order) {
		hadDefault := o.Spec != nil && getsDefaultDeadline(o)
		if o.Spec != nil && !amends(o).Unconfirmed {
			amend(o, func(a *order.Amends) { a.Kept = o.Spec })
		}
		o.Spec, o.MinBlock, o.SubmittedBy, o.LastCheck = spec, max(o.MinBlock, spec.MinBlock), by, nil
		if l.version >= sumsTriesFrom {
			o.MinBlock = spec.MinBlock
		}
		if l.revisionDropsFailure(o) {
			o.Failure = nil
		}
		if !hadDefault || !getsDefaultDeadline(o) {
			o.Deadline = spec.ExpiresAt
		}
		amend(o, func(a *order.Amends) { a.Unconfirmed, a.Deadline = true, 0 })
		hold(o, order.Wanted)
	}
	if saved == nil {
		fresh := new(order.Order)
		replace(fresh)
		l.create(fresh)
		return
	}
	l.noteSet(l.update(saved, replace), saved.Spec.OCO)
}

// awaitRevision keeps an order from going on under its terms, if its client has a later revision that could not be saved.
func (l *Ledger) awaitRevision(o *order.Order, revision uint64) {
	if revision > max(o.Spec.Revision, amends(o).Revision) {
		l.update(o, func(o *order.Order) { amend(o, func(a *order.Amends) { a.Revision = revision }) })
	}
}

// keepForLater remembers the revision that an order awaits, which its slot or its other call keeps from being saved yet.
func (l *Ledger) keepForLater(o *order.Order, spec *order.Spec) {
	if awaitsRevision(o) && spec.Revision == amends(o).Revision && l.keptForLater(o) == nil {
		l.update(o, func(o *order.Order) {
			amend(o, func(a *order.Amends) { a.Next, a.NextIn = &order.Terms{Spec: spec, SubmittedBy: l.by}, l.Generation() })
		})
	}
}

// keptForLater returns that revision, or nil.
func (l *Ledger) keptForLater(o *order.Order) *order.Terms {
	if a := amends(o); a.Next != nil && a.NextIn == l.Generation() && a.Next.Spec.Revision == a.Revision {
		return a.Next
	}
	return nil
}

// saveKept takes a held order that no unmarked transaction can have run, and returns it with that revision saved if it may be.
func (l *Ledger) saveKept(o *order.Order) *order.Order {
	next := l.keptForLater(o)
	if next == nil || l.compareSaved(o, next.Spec) != wire.Saved || !l.canWatchFor(o, next.Spec) {
		return o
	}
	l.saveHeld(o, next.Spec, next.SubmittedBy)
	return l.order(o.ID)
}

func awaitsRevision(o *order.Order) bool { return amends(o).Revision > o.Spec.Revision }

// stopAwaiting takes a submission that has been refused for good, so that its client will not try it again.
func (l *Ledger) stopAwaiting(spec *order.Spec) {
	if l.version < 6 {
		l.recovery.setAwaited(spec.Key, false)
	} else if o := l.Order(spec.Key); o != nil && awaitsRevision(o) && spec.Revision >= amends(o).Revision {
		l.update(o, func(o *order.Order) { amend(o, func(a *order.Amends) { a.Revision = 0 }) })
	}
}

// repeat answers a client that submits an order as it is saved, which frees one that was held for that.
func (l *Ledger) repeat(o *order.Order) wire.Result {
	if !awaitsRevision(o) {
		o = l.release(o)
	}
	return wire.Result{Status: wire.AlreadySaved, Order: order.Redact(o)}
}

// setSeparator is in no name of an oco set.
const setSeparator = "\n"

// maxFormerSets bounds what one order remembers of them.
const maxFormerSets = 16

// noteSet remembers the oco set of another revision than the saved one. A transaction without a mark may have run that.
func (l *Ledger) noteSet(o *order.Order, set string) *order.Order {
	former := formerSets(o)
	if set == "" || set == o.Spec.OCO || slices.Contains(former, set) || len(former) >= maxFormerSets {
		return o
	}
	return l.update(o, func(o *order.Order) { amend(o, func(a *order.Amends) { a.FormerSets += setSeparator + set }) })
}

// formerSets returns what noteSet has remembered. o may be nil.
func formerSets(o *order.Order) []string {
	return strings.Split(amends(o).FormerSets, setSeparator)[1:]
}

// noteKeptSlots begins a recovery. The orders in these slots may have been cancelled since, like those that have none.
func (l *Ledger) noteKeptSlots() {
	for _, c := range l.chains {
		for _, ln := range c.lanes {
			ln.Kept = ln.Next
		}
	}
}

// holdAfterTry returns the hold of an order whose current try has become void, which is none unless the kept state had that try.
func (l *Ledger) holdAfterTry(o *order.Order) order.Hold {
	_, ln := l.lane(o.Slot().Lane)
	replayed := amends(o).ReplayedIn == l.Generation() && !awaitsRevision(o)
	switch {
	case l.Recovering() && replayed:
		return order.Wanted
	case l.Recovering():
		return order.InDoubt
	case o.Nonce < ln.Kept: // Its lane could not be fenced.
		return order.Unreplayed
	}
	return 0
}

// outlastsRevisions reports whether what bars a held order from another try is sure to hold under any revision that was lost. bar may be nil.
// Its deadline and its set are judged again when it is freed.
func outlastsRevisions(o *order.Order, bar *order.Failure) bool {
	return bar != nil && (o.CancelledBy != "" || bar.Reason != order.Expired && bar.Reason != order.Superseded)
}
