package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// stopCarriers6 is restrainCarriers at version 6, which looked only at a new reason to stop an order. A cancellation or a set
// that was won got its carriers their no-ops. Any other reason did once it left a carrier no member that should run.
func (l *Ledger) stopCarriers6(old, o *order.Order) {
	// It compares contents, since a replica that has reloaded an order has another pointer.
	if o.Failure == nil || old.Failure != nil && *old.Failure == *o.Failure {
		return
	}
	unknownToGuard := o.Failure.Reason == order.Cancelled || o.Failure.Reason == order.Superseded
	for _, seat := range openSeats(o) {
		if carrier := l.order(seat.Carrier); unknownToGuard || !l.hasWantedMember(carrier) {
			l.stop(carrier, carrierStopped)
		}
	}
}

// includeTry6 is includeTry at version 6. A closed try of an order that had ended, or gone by another route, only showed its new outcome.
func (l *Ledger) includeTry6(o, carrier *order.Order, part order.Inclusion) {
	elsewhere := o.OwnsSlot() || slices.ContainsFunc(openSeats(o), func(s *order.Seat) bool { return s.Guard != carrier.Manifest.Guard })
	l.changeTry(o, carrier, func(try *order.Try) {
		try.Inclusion, try.Open = part, try.Open || !o.Ended() && !elsewhere
		if lapsed(try) {
			reseat(try).Lapsed = false
		}
	})
}

// markUndone6 takes a try that version 6 may have left so, and marks it as a later version would have.
func (l *Ledger) markUndone6(o *order.Order, i int) *order.Order {
	if o.Tries[i].Undone {
		return o
	}
	return l.update(o, func(o *order.Order) {
		o.Tries = slices.Clone(o.Tries)
		try := &o.Tries[i]
		try.Undone, try.Anew, try.Inclusion = true, new(try.Inclusion), order.Inclusion{}
	})
}

// keepConfirmed takes an order whose final block is gone. If another of its tries has run in the new fork, it is to end as before.
func (l *Ledger) keepConfirmed(o *order.Order) *order.Order {
	if o.State != order.Confirmed || !amends(o).Undone || findTry(o, ranInCarrier) < 0 {
		return o
	}
	return l.update(o, func(o *order.Order) { amend(o, func(a *order.Amends) { a.Anew = o.Inclusion }) })
}

// isLostCall6 reports whether version 6 kept a member of a lost carrier: its call succeeded, or reverted of itself.
func isLostCall6(in *order.Inclusion, place int) bool {
	return in.Outcome == order.CallSucceeded || in.Outcome == order.CallReverted && place == 0
}
