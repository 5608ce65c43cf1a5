package ledger

import (
	"cmp"
	"iter"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// The reorg of a final block reopens the slots of orders that have ended. Their holders try to make the new fork match, so each
// keeps its end meanwhile. From version 5 it then ends as its new final block says, with a new event if that differs.

// maxUndoneRead bounds the slots that are read to name a lane's undone orders.
const maxUndoneRead = 1000

// noteUndone takes what the chain now does with an ended order's slot, which may be nothing.
func (l *Ledger) noteUndone(o *order.Order, anew *order.Inclusion) {
	if l.version < 5 || o.FillsFence() || o.Adoption != nil {
		l.report(o, o)
		return
	}
	early := anew != nil && l.runsEarly(o)
	l.update(o, func(o *order.Order) {
		o.Indexed = true // Which attempts an older order has indexed depends on its end.
		amend(o, func(a *order.Amends) { a.Undone, a.Anew, a.Early, a.MayRearm = true, anew, early, false })
	})
	if o.Successor != "" || order.IsSuccessor(o.Spec.Key) {
		l.stopUndoneSuccessors(o.Spec.Key)
	}
	l.stopLaterTry(o.ID)
	l.dependents.revoked = true
}

// standing returns what the chain now does with an order's slot, or nil.
func standing(o *order.Order) *order.Inclusion {
	if a := amends(o); a.Undone {
		return a.Anew
	}
	return o.Inclusion
}

// line visits the orders of a key.
func (l *Ledger) line(key string) iter.Seq[*order.Order] {
	return func(yield func(*order.Order) bool) {
		for o := l.Order(order.FirstKey(key)); o != nil && yield(o) && o.Successor != ""; {
			o = l.Order(o.Successor)
		}
	}
}

// undoneForGood reports whether a key's end has been undone, and no call of it has run again or is being sent again.
func (l *Ledger) undoneForGood(key string) (undone bool) {
	for o := range l.line(key) {
		in := standing(o)
		ran := in != nil && in.Outcome == order.CallSucceeded
		beingSent := in == nil && o.Failure == nil && o.HasSlot() && o.Newest().Kind != order.Noop
		if ran || beingSent || l.adoptedMayRun(o) {
			return false
		}
		undone = undone || amends(o).Undone
	}
	return undone
}

// stopUndoneDependents gives no-ops to the unmined calls that were to follow such a key, and to those that were to follow them.
func (l *Ledger) stopUndoneDependents() {
	var dependents []order.ID
	for _, c := range l.sortedChains() {
		for _, ln := range c.lanes {
			for nonce := ln.Mined; nonce < ln.Next; nonce++ {
				if o := l.inSlot(ln, nonce); o != nil && o.Spec.After != "" && o.Failure == nil && o.Adoption == nil {
					dependents = append(dependents, o.ID)
				}
			}
		}
	}
	for before := -1; before != len(dependents); {
		before = len(dependents)
		dependents = slices.DeleteFunc(dependents, func(id order.ID) bool {
			o := l.order(id)
			if !l.undoneForGood(o.Spec.After) {
				return false
			}
			l.stopUnmined(o, prerequisiteUndone(o))
			return true
		})
	}
}

// stopUnmined gives a signed order a no-op, though it may have ended.
func (l *Ledger) stopUnmined(o *order.Order, why *order.Failure) {
	if o.Ended() {
		l.update(o, func(o *order.Order) { o.Failure = why })
	} else {
		l.stop(o, why)
	}
}

// stopOvertaking frees the lanes of orders that still wait for their prerequisites to be mined again.
func (l *Ledger) stopOvertaking(ids []order.ID) {
	for _, id := range ids {
		if o := l.order(id); l.version >= 5 && o != nil && o.HasSlot() && o.Failure == nil && standing(o) == nil && !l.followsAgain(o) {
			l.stopUnmined(o, l.asKnown(order.Failure{Reason: order.Delayed, Detail: "it blocked its lane while it waited for " + o.Spec.After + ", which a reorg had undone"}))
			l.dependents.revoked = true
		}
	}
}

// followsAgain reports whether an order's prerequisite stands as a success in the blocks that have been applied, or it has none.
func (l *Ledger) followsAgain(o *order.Order) bool {
	if o.Spec.After == "" {
		return true
	}
	for p := range l.line(o.Spec.After) {
		if in := standing(p); in != nil && in.Outcome == order.CallSucceeded || l.adoptedRanAgain(p) {
			return true
		}
	}
	return false
}

// runsEarly reports whether a call that is mined now is known to come before its prerequisite's. Another shard tells of its transaction only once that is final.
func (l *Ledger) runsEarly(o *order.Order) bool {
	return !l.followsAgain(o) && !l.undoneElsewhere(l.Prerequisite(o))
}

// Reopened reports whether some order of a chain has ended in a slot that is no longer final.
func (l *Ledger) Reopened(chainID uint64) bool {
	c := l.chains[chainID]
	return len(c.UndoneAdopted) > 0 || slices.ContainsFunc(c.lanes, func(ln *lane) bool {
		for nonce := ln.Final; nonce < min(ln.Next, ln.Final+maxUndoneRead); nonce++ {
			if o := l.inSlot(ln, nonce); o != nil && !o.FillsFence() {
				return o.Ended()
			}
		}
		return false
	})
}

// Overtakes reports whether a signed order's call would run ahead of a prerequisite that had been final. It may read the disk, so ask only while its chain is Reopened.
func (l *Ledger) Overtakes(o *order.Order) bool {
	p := l.Prerequisite(o)
	return l.Version() >= 5 && p != nil && !l.followsAgain(o) && p.Spec.ChainID == o.Spec.ChainID
}

// stopUndoneSuccessors keeps the holder of a confirmed successor from sending its call again, once an earlier call of its line may run.
func (l *Ledger) stopUndoneSuccessors(key string) {
	var why *order.Failure
	for o := range l.line(key) {
		switch undone := amends(o).Undone; {
		case undone && why == nil:
			why = noopUndone(o)
		case undone && o.Failure == nil:
			l.update(o, func(o *order.Order) { o.Failure = why })
		}
	}
}

// endAgain takes an ended order whose slot is final once more.
func (l *Ledger) endAgain(o *order.Order) {
	in, was, early := amends(o).Anew, o.Inclusion, amends(o).Early
	if in == nil {
		o = cmp.Or(o.Void, o)
		l.report(o, o) // Its oco set has waited again.
		return
	}
	l.spendAnew(o)
	failure := l.withoutFurtherTry(o, l.failureAnew(o))
	o = l.update(o, func(o *order.Order) {
		amend(o, func(a *order.Amends) { a.Undone, a.Anew, a.Early = false, nil, false })
		o.Inclusion, o.Failure = in, failure
		switch {
		case in.Outcome != order.CallSucceeded:
			o.State = order.Failed
		case early || l.runsEarly(o):
			o.State, o.Dependency = order.Confirmed, order.OutOfTurn
		default: // Its successors have been stopped, unless one has run too.
			o.State = order.Confirmed
		}
	})
	if o.State == order.Confirmed && was.Outcome != in.Outcome && o.Spec.OCO != "" {
		l.winOCO(o)
	}
	if o.State == order.Failed && was.Outcome == order.CallSucceeded {
		l.freeVersion(o)
	}
}

// spendAnew counts the fee of what has used an undone order's slot. A member's is its carrier's.
func (l *Ledger) spendAnew(o *order.Order) {
	if o.Adoption == nil && !o.IsMember() {
		l.chains[o.Spec.ChainID].spend(o.Inclusion, o.Amends.Anew)
	}
}

// failureAnew returns why what has used an undone order's slot is no success, or nil.
func (l *Ledger) failureAnew(o *order.Order) *order.Failure {
	switch in := o.Amends.Anew; {
	case in.Outcome == order.CallSucceeded:
		return nil
	case in.Outcome == order.CallReverted:
		return in.Failure()
	case in.Outcome == o.Inclusion.Outcome:
		return o.Failure
	case in.Outcome == order.TakenByOutsideTx && o.Adoption != nil:
		return &order.Failure{Reason: order.NonceTaken, Detail: "a reorg undid the transaction that it had adopted, and another has used that nonce"}
	case in.Outcome == order.TakenByOutsideTx:
		return nonceTaken(in)
	case in.Outcome == order.Skipped && l.version >= sumsTriesFrom:
		return skipFailure(in)
	case o.State == order.Confirmed && o.Failure != nil: // A successor that was stopped has its reason.
		return o.Failure
	}
	return l.asKnown(order.Failure{Reason: order.Delayed, Detail: "the final block in which it had ended was reorganised away, and a no-op has used its nonce"})
}

// withoutFurtherTry returns the reason for an undone order's new end, given that of its try, which may be nil. A delay only ends a try,
// but an order that has ended gets no other. See journal/bug-320-undone-order-ends-as-delayed.md.
func (l *Ledger) withoutFurtherTry(o *order.Order, why *order.Failure) *order.Failure {
	endsAsBefore := o.State == order.Failed && why == o.Failure
	if l.version < 8 || why == nil || why.Reason != order.Delayed || endsAsBefore || o.Void != nil || !isClients(o) {
		return why
	}
	return &order.Failure{Reason: order.Undone, Detail: why.Detail + "; an order that has ended gets no further try"}
}

// endChanges reports whether a change tells more of an ended order's end, though its state may stay.
func endChanges(old, fresh *order.Order) bool {
	return old.Amends != nil && old.Ended() && (old.HasSlot() || old.Amends.Undone) && (old.Successor != fresh.Successor || old.Inclusion.Outcome != fresh.Inclusion.Outcome || old.Dependency != fresh.Dependency)
}

// onlyMoves reports whether an undone order ends again as before, but in another block or by another attempt. old may be nil.
func (l *Ledger) onlyMoves(old, fresh *order.Order) bool {
	if l.version < 6 || old == nil || !amends(old).Undone || amends(fresh).Undone || fresh.Void != nil {
		return false
	}
	sameEnd := old.State == fresh.State && !endChanges(old, fresh)
	return sameEnd && fresh.Inclusion.Ours() && (old.Inclusion.Hash != fresh.Inclusion.Hash || old.Inclusion.Block != fresh.Inclusion.Block)
}

// judgedLate reports whether a change only finds that a confirmed order ran out of turn.
func judgedLate(old, fresh *order.Order) bool {
	return old != nil && old.State == order.Confirmed && old.Dependency != order.OutOfTurn && fresh.Dependency == order.OutOfTurn
}

// Undone returns the keys of a lane's first orders that have ended in slots which are no longer final.
func (l *Ledger) Undone(id order.LaneID) (keys []string) {
	c, ln := l.lane(id)
	for _, adopted := range c.UndoneAdopted[:min(len(c.UndoneAdopted), maxUndoneRead)] {
		if o := l.order(adopted); o.Adoption.Slot.Lane == id && len(keys) < maxNamed {
			keys = append(keys, o.Spec.Key)
		}
	}
	for nonce := ln.Final; nonce < min(ln.Next, ln.Final+maxUndoneRead) && len(keys) < maxNamed; nonce++ {
		switch o := l.inSlot(ln, nonce); {
		case o == nil:
		case !o.Ended():
			return keys
		case !o.FillsFence():
			keys = append(keys, o.Spec.Key)
		}
	}
	return keys
}
