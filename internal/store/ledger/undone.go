package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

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
	l.update(o, func(o *order.Order) {
		o.Indexed = true // Which attempts an older order has indexed depends on its end.
		amend(o, func(a *order.Amends) { a.Undone, a.Anew, a.MayRearm = true, anew, false })
	})
	if o.Successor != "" || order.IsSuccessor(o.Spec.Key) {
		l.stopUndoneSuccessors(o.Spec.Key)
	}
}

// stopUndoneSuccessors keeps the holder of a confirmed successor from sending its call again, once an earlier call of its line may run.
func (l *Ledger) stopUndoneSuccessors(key string) {
	var why *order.Failure
	for o := l.Order(order.FirstKey(key)); o != nil; o = l.Order(o.Successor) {
		switch undone := amends(o).Undone; {
		case undone && why == nil:
			why = noopUndone(o)
		case undone && o.Failure == nil:
			l.update(o, func(o *order.Order) { o.Failure = why })
		}
		if o.Successor == "" {
			return
		}
	}
}

// endAgain takes an ended order whose slot is final once more.
func (l *Ledger) endAgain(o *order.Order) {
	in, was := amends(o).Anew, o.Inclusion
	if in == nil {
		l.report(o, o) // Its oco set has waited again.
		return
	}
	l.chains[o.Spec.ChainID].spend(was, in)
	o = l.update(o, func(o *order.Order) {
		amend(o, func(a *order.Amends) { a.Undone, a.Anew = false, nil })
		switch o.Inclusion = in; in.Outcome {
		case order.CallSucceeded: // Its successors have been stopped, unless one has run too.
			o.State, o.Failure = order.Confirmed, nil
		case order.CallReverted:
			o.State, o.Failure = order.Failed, in.Failure()
		case was.Outcome:
		case order.TakenByOutsideTx:
			o.State, o.Failure = order.Failed, nonceTaken(in)
		default:
			if o.State != order.Confirmed || o.Failure == nil { // A successor that was stopped has its reason.
				o.Failure = &order.Failure{Reason: order.Unincludable, Detail: "the final block in which it had ended was reorganised away, and a no-op has used its nonce"}
			}
			o.State = order.Failed
		}
	})
	if was.Outcome == order.CallSucceeded && o.State != order.Confirmed {
		l.dependents.revoked = true
	}
	if o.State == order.Confirmed && was.Outcome != in.Outcome && o.Spec.OCO != "" {
		l.winOCO(o)
	}
}

// endChanges reports whether a change tells more of an ended order's end, though its state may stay.
func endChanges(old, fresh *order.Order) bool {
	return old.Amends != nil && old.Ended() && old.HasSlot() && (old.Successor != fresh.Successor || old.Inclusion.Outcome != fresh.Inclusion.Outcome)
}

// Undone returns the keys of a lane's first orders that have ended in slots which are no longer final.
func (l *Ledger) Undone(id order.LaneID) (keys []string) {
	_, ln := l.lane(id)
	for nonce := ln.Final; nonce < min(ln.Next, ln.Final+maxUndoneRead) && len(keys) < maxNamed; nonce++ {
		switch o := l.order(ln.orderAt(nonce)); {
		case o == nil:
		case !o.Ended():
			return keys
		case !o.FillsFence():
			keys = append(keys, o.Spec.Key)
		}
	}
	return keys
}
