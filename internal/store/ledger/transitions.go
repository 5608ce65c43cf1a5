package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// illegalChange unwinds from mustBeLegal to legally, so that no rule goes on as if the change had been made.
type illegalChange string

// mustBeLegal abandons a step before it saves or shows a change that could give a key two effects. Every
// rule refuses a bad command before it changes an order, so only a bug in this package comes here.
func (l *Ledger) mustBeLegal(old, fresh *order.Order) {
	if err := checkTransition(old, fresh, l.version); err != nil {
		panic(illegalChange(fmt.Sprintf("a bug in Kestrel asked for an illegal change of order %q, to state %s (%v), which was refused: please report it", fresh.Spec.Key, fresh.State, err)))
	}
}

// legally takes a step, and reports whether it came to its end. If it met an illegal change, every chain halts. Each replica
// does the same, where stopping would stop them all at every replay. Any other panic, such as a disk's, still stops the node.
func (l *Ledger) legally(step func()) (done bool) { return l.legallyWithin(nil, step) }

// legallyWithin is legally for a step that only one lane or chain needs. From version 7 it halts only that.
func (l *Ledger) legallyWithin(own *halts, step func()) (done bool) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case illegalChange:
			if own == nil || l.version < sumsTriesFrom {
				l.haltInWords(string(p))
				return
			}
			own.prove(cause{Kind: changeRefused, Words: string(p)})
			l.showHalts()
		default:
			panic(p)
		}
	}()
	step()
	return true
}

// checkTransition says why fresh may not replace old, which is nil for a new order.
func checkTransition(old, fresh *order.Order, version uint8) error {
	if old == nil {
		old = &order.Order{ID: fresh.ID, Spec: fresh.Spec}
	}
	returnsToVoidTry := fresh.HasSlot() && findTry(old, func(t *order.Try) bool { return t.Slot == fresh.Slot() && (t.Undone || old.Ended()) }) >= 0
	switch {
	case old.ID != fresh.ID || old.Spec != fresh.Spec && old.Spec.Key != fresh.Spec.Key:
		return errors.New("its key or ID changes")
	case old.Shrunk != nil && fresh.Adoption == nil:
		return errors.New("it has shrunk, and only an adoption can change it")
	case !fresh.Ended() && fresh.HasSlot() != (fresh.State >= order.Sent):
		return errors.New("an open order has a slot exactly if it is sent or included")
	case old.Ticket != fresh.Ticket && !old.Ticket.IsZero():
		return errors.New("its ticket changes")
	case returnsToVoidTry && version >= sumsTriesFrom:
		return checkEarlierTryRan(old, fresh)
	case (old.IsMember() || fresh.IsMember() || old.HasOpenTry()) && fresh.Adoption == nil && fresh.Void == nil && !amends(old).Undone:
		return checkCarried(old, fresh)
	case old.HasUndoneTry() && fresh.HasSlot() && old.TryIn(fresh.Slot()) >= 0:
		return checkEarlierTryRan(old, fresh)
	case len(fresh.Tries) != len(old.Tries) && (version < sumsTriesFrom || fresh.TriesBefore() != old.TriesBefore()):
		return checkVoid(old, fresh)
	case old.State != fresh.State && !mayMove(old, fresh):
		return fmt.Errorf("it cannot get there from state %s", old.State)
	case !old.HasSlot():
		return checkFirstAttempt(old, fresh)
	}
	return checkSlot(old, fresh)
}

// mayMove reports whether an order may go from one state to another. A new order comes from state zero.
func mayMove(old, fresh *order.Order) bool {
	if fresh.Adoption != nil && (old.Adoption == nil || !amends(old).Undone) {
		// An outside transaction ends a key whose own call has not run, and never will.
		return fresh.Ended() && !callRan(old) && (old.Ended() || !old.HasSlot())
	}
	if amends(old).Undone { // Its slot is final once more.
		return fresh.Ended() && fresh.Inclusion == old.Amends.Anew && (fresh.State == order.Confirmed) == (fresh.Inclusion.Outcome == order.CallSucceeded)
	}
	switch fresh.State {
	case order.Waiting, order.Queued:
		return old.State <= order.Queued
	case order.Sent: // A fence's no-op and a carrier start here, and a reorg comes back.
		return old.State == 0 || old.State == order.Queued || old.State == order.Included
	case order.Included:
		return old.State == order.Sent && fresh.Inclusion != nil
	case order.Confirmed:
		return old.State == order.Included && fresh.Inclusion != nil && fresh.Inclusion.Outcome == order.CallSucceeded
	case order.Failed: // A signed call can run until its nonce is used by something else.
		return !old.Ended() && (!old.HasSlot() || fresh.Inclusion != nil && fresh.Inclusion.Outcome != order.CallSucceeded)
	}
	return false
}

func checkFirstAttempt(old, fresh *order.Order) error {
	if fresh.HasSlot() && (old.Ended() || len(fresh.Attempts) > 1) {
		return errors.New("only an open order takes a slot, with one attempt")
	}
	return nil
}

// checkSlot holds the rules for an order that has been signed.
func checkSlot(old, fresh *order.Order) error {
	had := len(old.Attempts)
	switch added := len(fresh.Attempts) - had; {
	case old.Signer != fresh.Signer || old.Nonce != fresh.Nonce:
		return errors.New("its slot changes")
	case old.Spec != fresh.Spec && fresh.Adoption == nil, !bytes.Equal(old.Appended, fresh.Appended):
		return errors.New("its call changes after it was signed")
	case added < 0 || added > 1 || fresh.Attempts[had-1].Hash != old.Newest().Hash:
		return errors.New("its attempts are rewritten")
	case added == 1 && fresh.Newest().Kind != order.Noop && (old.Newest().Kind == order.Noop && !old.MayOutbidNoop() || old.Ended()):
		return errors.New("a call follows a no-op that stands, or the order's end")
	}
	return nil
}

// checkVoid holds the rules for an order that gives up its slot.
func checkVoid(old, fresh *order.Order) error {
	switch had := len(old.Tries); {
	case old.Ended() || !old.HasSlot() || old.Inclusion == nil || old.Inclusion.Outcome == order.CallSucceeded:
		return errors.New("it gives up a try that is not void")
	case len(fresh.Tries) != had+1 || fresh.Tries[had].Slot != old.Slot() || len(fresh.Tries[had].Attempts) != len(old.Attempts):
		return errors.New("its tries are rewritten")
	case fresh.State > order.Queued || old.Spec != fresh.Spec:
		return errors.New("a void try must leave it unsigned, and as it was")
	}
	return nil
}

// checkEarlierTryRan holds the rule for an order that takes an earlier try back, after the reorg of a final block.
func checkEarlierTryRan(old, fresh *order.Order) error {
	try := &old.Tries[old.TryIn(fresh.Slot())]
	if fresh.State != order.Confirmed || !hasRun(try) || fresh.Inclusion != cmp.Or(try.Anew, &try.Inclusion) {
		return errors.New("it goes back to an earlier try that has not run")
	}
	return nil
}

// checkCarried holds the rules for an order that has a try in a carrier.
func checkCarried(old, fresh *order.Order) error {
	had, has := openSeats(old), openSeats(fresh)
	switch {
	case old.Ended() && fresh.State != old.State:
		return errors.New("its end changes")
	case old.OwnsSlot() || fresh.OwnsSlot():
		return errors.New("it has a plain try beside a guarded one")
	case fresh.State == order.Confirmed && !succeeded(fresh):
		return errors.New("it is confirmed without a success")
	case fresh.State == order.Failed && (len(has) > 0 || succeeded(fresh) || fresh.HasSlot() && fresh.Inclusion == nil):
		return errors.New("it fails although a carrier has run it, or still can")
	}
	for _, seat := range has {
		isNew := !shows(old, seat.Carrier) && tryIn(old, seat.Carrier) < 0
		switch {
		case seat.Tickets.Own != fresh.Ticket || fresh.Ticket.IsZero() || seat.Guard != has[0].Guard:
			return errors.New("its open tries lack one ticket on one guard")
		case isNew && (old.State != order.Queued || old.Failure != nil):
			return errors.New("only a queued order is carried")
		}
	}
	for _, seat := range had {
		i := tryIn(fresh, seat.Carrier)
		if kept := i >= 0 && (fresh.Tries[i].Open || lapsed(&fresh.Tries[i]) || isMiss(minedAs(&fresh.Tries[i]))); !kept && !shows(fresh, seat.Carrier) {
			return errors.New("it forgets a try that has run, or still can")
		}
	}
	return nil
}
