package ledger

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// The reorg of a final block can reopen the slot of a void try, whose call may then run after all. The rules for undone ends
// work on the try's stand-in, which Order.InSlot makes. Here their changes go back into its order.

var (
	earlierTryUndone = &order.Failure{Reason: order.Superseded, Detail: "the final block that had made an earlier try void was reorganised away, so that try's call may still run"}
	ranToo           = order.Failure{Reason: order.Superseded, Detail: "the final block that had made it void was reorganised away, and its call ran as well as another try's"}
)

// putVoid saves a change of a stand-in.
func (l *Ledger) putVoid(void *order.Order) {
	l.update(l.order(void.ID), func(o *order.Order) {
		i := o.TryIn(void.Slot())
		o.Tries = slices.Clone(o.Tries)
		try := &o.Tries[i]
		try.Attempts, try.Inclusion, try.Undone, try.Anew = void.Attempts, *void.Inclusion, amends(void).Undone, amends(void).Anew
		switch hasRun := o.Adoption != nil || o.State == order.Confirmed && !amends(o).Undone; {
		case void.State != order.Confirmed:
			try.Failure = *void.Failure
		case hasRun:
			try.Failure = ranToo
		default:
			l.confirmBy(o, i, void)
		}
	})
}

// confirmBy edits an order whose earlier try has run. That changes places with the current one, whose slot may still need its no-op.
func (l *Ledger) confirmBy(o *order.Order, i int, ran *order.Order) {
	o.Tries = slices.Delete(o.Tries, i, i+1)
	if o.HasSlot() {
		open, anew := !o.Ended() || amends(o).Undone, standing(o)
		shelveTry(o, cmp.Or(o.Failure, earlierTryUndone), l.now)
		if try := &o.Tries[len(o.Tries)-1]; open {
			try.Undone, try.Anew = true, anew
			_, ln := l.lane(try.Slot.Lane)
			ln.TakenBelow = max(ln.TakenBelow, try.Slot.Nonce+1)
		}
	}
	o.State, o.Scheduled, o.Hold, o.Failure, o.Amends, o.Dependency = order.Confirmed, false, 0, nil, nil, ran.Dependency
	if ran.Spec.Revision != o.Spec.Revision { // Its call is no longer known, so only a no-op could fill its slot again.
		o.ShowTerms(ran.Terms())
		o.Failure = earlierTryUndone
	}
	o.Signer, o.Nonce, o.Attempts, o.Appended, o.Inclusion, o.SignedIn = ran.Signer, ran.Nonce, ran.Attempts, ran.Appended, ran.Inclusion, ran.SignedIn
}

// stopLaterTry keeps an order's call from being signed or sent again, once an earlier try of it may run.
func (l *Ledger) stopLaterTry(id order.ID) {
	switch o := l.order(id); {
	case !o.HasUndoneTry():
	case !o.Ended():
		l.stop(o, earlierTryUndone)
	case amends(o).Undone && o.Failure == nil:
		l.stopUnmined(o, earlierTryUndone)
	}
}
