package ledger

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A carrier's holder bumps and resends it until the ledger stops it. So every change of a guarded order ends here, where all its
// tries decide which of its unmined carriers may still go. See journal/the-sum-of-tries.md.

// restrainCarriers stops each unmined carrier that could run an order or a revision which may not run, and keeps the others within its max_fee.
func (l *Ledger) restrainCarriers(o *order.Order) {
	if len(o.Tries) == 0 && o.Failure == nil {
		return
	}
	barred := mayNotRun(o)
	for try := range o.AllTries {
		unmined := try.Open && minedAs(try) == nil || try.Seat != nil && try.Undone && try.Anew == nil
		if !unmined {
			continue
		}
		switch carrier := l.order(try.Seat.Carrier); {
		case standing(carrier) != nil || isStopped(carrier):
		case !barred && !isUndoneRival(o, try) && !isReplaced(o, try):
			l.keepWithinMaxFee(o, try, carrier)
		case !pastItsDeadline(o, try, carrier) || !l.hasWantedMember(carrier):
			l.stopUnmined(carrier, carrierStopped)
		}
	}
}

// mayNotRun reports whether an order has been stopped, or the chain has given it a verdict that leaves it no further try.
// Such a verdict counts before it is final.
func mayNotRun(o *order.Order) bool {
	for try := range o.AllTries {
		if try.Seat != nil && try.Seat.Ends && try.Revision == o.NewestSpec().Revision && try.Inclusion.Outcome != order.NoopMined {
			return true
		}
	}
	return o.Failure != nil || o.Disarmed == order.Cancelled
}

// isReplaced reports whether a later revision has taken the place of a try's. One that a final block had confirmed must run again all the same.
func isReplaced(o *order.Order, try *order.Try) bool {
	return !try.Undone && try.Revision < o.NewestSpec().Revision
}

// isStopped reports whether only a no-op may fill a carrier's slot, whatever its holder finds.
func isStopped(carrier *order.Order) bool {
	return carrier.Failure != nil && !carrier.Failure.Reason.MayPass()
}

// pastItsDeadline reports whether an order has only expired, and the guard knows that from a try's carrier. The other members need not lose it then.
func pastItsDeadline(o *order.Order, try *order.Try, carrier *order.Order) bool {
	if o.Failure == nil || o.Failure.Reason != order.Expired || o.Disarmed == order.Cancelled {
		return false
	}
	carried := cmp.Or(termsOf(o, try).ExpiresAt, carrier.Manifest.Members[try.Seat.Place].Deadline)
	return carried != 0 && carried <= o.Deadline
}

func (l *Ledger) hasWantedMember(carrier *order.Order) bool {
	return slices.ContainsFunc(carrier.Manifest.Members, func(m order.Member) bool {
		o := l.order(m.Order)
		return o.Failure == nil && !o.Ended()
	})
}

// restrainAllCarriers follows the raise to version 7, which may find carriers that version 6 let go on.
func (l *Ledger) restrainAllCarriers() {
	for _, c := range l.sortedChains() {
		for _, ln := range c.lanes {
			for nonce := ln.Mined; nonce < ln.Next; nonce++ {
				if carrier := l.inSlot(ln, nonce); carrier != nil && carrier.IsCarrier() {
					l.showAttempts(carrier)
				}
			}
		}
	}
}
