package ledger

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// The reorg of a final block can reopen the slot of a void try, whose call may then run after all. The rules for undone ends
// work on the try's stand-in, which Order.InSlot makes. Here their changes go back into its order. That holds for plain tries and,
// from version 7, for guarded ones.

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
		if lapsed(try) {
			reseat(try).Lapsed = false
		}
		switch hasItsEffect := o.Adoption != nil || o.State == order.Confirmed && !amends(o).Undone; {
		case void.State != order.Confirmed:
			try.Failure = *void.Failure
		case hasItsEffect:
			try.Failure = ranToo
		default:
			l.confirmBy(o, i, void, l.version >= sumsTriesFrom && o.HasSlot() && l.isSettled(o.Slot()))
		}
	})
}

// confirmBy edits an order whose earlier try has run. That changes places with the current one. Unless settled, the slot of
// that one may still need its no-op.
func (l *Ledger) confirmBy(o *order.Order, i int, ran *order.Order, settled bool) {
	seat := o.Tries[i].Seat
	o.Tries = slices.Delete(slices.Clone(o.Tries), i, i+1)
	for j := range o.Tries {
		if try := &o.Tries[j]; try.Open {
			try.Open, try.Undone, try.Anew = false, true, minedAs(new(*try))
		}
	}
	if o.HasSlot() {
		open, anew := !o.Ended() || amends(o).Undone, standing(o)
		if amends(o).Undone && settled {
			l.spendAnew(o)
			o.Inclusion, o.Failure = anew, l.failureAnew(o)
		}
		shelveTry(o, cmp.Or(o.Failure, earlierTryUndone), l.now)
		if try := &o.Tries[len(o.Tries)-1]; open && !settled {
			try.Undone, try.Anew = true, anew
			_, ln := l.lane(try.Slot.Lane)
			ln.TakenBelow = max(ln.TakenBelow, try.Slot.Nonce+1)
		}
	}
	o.State, o.Scheduled, o.Hold, o.Failure, o.Amends, o.Revised, o.Dependency = order.Confirmed, false, 0, nil, nil, nil, ran.Dependency
	if ran.Spec.Revision != o.Spec.Revision { // Its call is no longer known, so only a no-op could fill its slot again.
		o.ShowTerms(ran.Terms())
		o.Failure = earlierTryUndone
	}
	o.Signer, o.Nonce, o.Attempts, o.Appended, o.Inclusion, o.SignedIn, o.Seat = ran.Signer, ran.Nonce, ran.Attempts, ran.Appended, ran.Inclusion, ran.SignedIn, seat
}

func (l *Ledger) isSettled(slot order.Slot) bool {
	_, ln := l.lane(slot.Lane)
	return slot.Nonce < ln.Final
}

// hasRun reports whether the chain now has a try's success.
func hasRun(try *order.Try) bool {
	in := minedAs(try)
	if try.Undone {
		in = try.Anew
	}
	return in != nil && in.Outcome == order.CallSucceeded
}

// endByAllTries takes an ended order or a stand-in whose slot is final once more. An order that is undone does not fail
// while another of its tries has run: it waits for that one's block, and is then confirmed by it.
func (l *Ledger) endByAllTries(o *order.Order) {
	closing := o.Slot()
	settled := func(slot order.Slot) bool { return slot == closing || l.isSettled(slot) }
	if o.Void != nil {
		l.endAgain(o)
		if o = l.order(o.ID); !amends(o).Undone || o.Adoption != nil || !settled(o.Slot()) {
			return
		}
	}
	switch won := findTry(o, hasRun); {
	case won < 0 || !isMiss(amends(o).Anew):
		l.endAgain(o)
	case settled(o.Tries[won].Slot):
		l.update(o, func(fresh *order.Order) { l.confirmBy(fresh, won, o.InSlot(o.Tries[won].Slot), true) })
	default:
		l.report(o, o)
	}
}

// stopLaterTry keeps an order's call from being signed or sent again, once an earlier try of it may run beside that.
func (l *Ledger) stopLaterTry(id order.ID) {
	switch o := l.order(id); {
	case !hasUndoneRival(o):
	case !o.Ended():
		l.stop(o, earlierTryUndone)
	case amends(o).Undone && o.Failure == nil:
		l.stopUnmined(o, earlierTryUndone)
	}
}

func hasUndoneRival(o *order.Order) bool {
	return findTry(o, func(t *order.Try) bool { return isUndoneRival(o, t) }) >= 0
}

// isUndoneRival reports whether a try's slot has been reopened, and no ticket keeps it and the order's current try apart.
func isUndoneRival(o *order.Order, try *order.Try) bool {
	return try.Undone && (!o.IsMember() || !route{o.Spec.ChainID, o.Seat.Guard}.has(try.Slot, try.Seat))
}

// mayReopen reports whether an order can take back a guarded try that a final block had closed, and go on beside it.
func mayReopen(o *order.Order, closed *order.Try) bool {
	for try := range o.AllTries {
		if try.Undone || try.Open && !(route{closed.Slot.Lane.ChainID, closed.Seat.Guard}).has(try.Slot, try.Seat) {
			return false
		}
	}
	return !o.Ended() && !o.OwnsSlot()
}

// standIn returns that of a guarded try. Of a revision that is no longer known, it names a set only if the try had its ticket.
func (l *Ledger) standIn(o *order.Order, try *order.Try) *order.Order {
	void := o.InSlot(try.Slot)
	if try.Terms == nil && void.Spec != o.Spec && o.Spec.OCO != "" && (try.Seat.Tickets.Set.IsZero() || l.group(ocoGroup(o.Spec)).Ticket != try.Seat.Tickets.Set) {
		void.Spec.OCO = ""
	}
	return void
}

// recallTry lists a skip again that had been forgotten, since the reorg of its final block has let it run.
func (l *Ledger) recallTry(o, carrier *order.Order, place int) *order.Order {
	manifest := carrier.Manifest
	m := &manifest.Members[place]
	seat := &order.Seat{Carrier: carrier.ID, Place: place, Members: len(manifest.Members), Guard: manifest.Guard, Tickets: m.Tickets, Gas: m.Gas, GivenUp: true}
	try := order.Try{
		Slot: carrier.Slot(), Revision: m.Revision, Attempts: order.WithoutSignatures(carrier.Attempts), Failure: *earlierTryUndone, SignedIn: carrier.SignedIn, Seat: seat,
	}
	return l.update(o, func(o *order.Order) {
		o.Tries, o.Forgotten = append([]order.Try{try}, o.Tries...), new(*o.Forgotten)
		o.Forgotten.Tries--
	})
}
