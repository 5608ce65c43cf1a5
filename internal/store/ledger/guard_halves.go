package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// HalvesFrom is the version from which the leader may give up a carrier for its size.
const HalvesFrom = 8

var carrierTooLarge = &order.Failure{Reason: order.Delayed, Detail: "its carrier may be larger than the chain takes"}

// MayBeHalved reports whether an order is an unmined carrier that is still meant to run, and has several members.
func MayBeHalved(o *order.Order) bool {
	return o.IsCarrier() && o.State == order.Sent && o.Inclusion == nil && o.Failure == nil && len(o.Manifest.Members) > 1
}

// stopOversized asks for the no-ops of carriers. Their members are only delayed by those.
func (l *Ledger) stopOversized(ids []order.ID) {
	if l.version < HalvesFrom || l.Recovering() {
		return
	}
	for _, id := range ids {
		if carrier := l.order(id); carrier != nil && MayBeHalved(carrier) {
			l.stop(carrier, carrierTooLarge)
		}
	}
}

// HoldsBack reports whether an unmined carrier has a member that is wanted, and cannot go on before the carrier's slot is used.
func (l *Ledger) HoldsBack(carrier *order.Order) bool {
	return slices.ContainsFunc(carrier.Manifest.Members, func(m order.Member) bool {
		e := l.orders.byID.get(m.Order)
		return e != nil && waitsFor(e.order, carrier) && e.order.Failure == nil && !l.mayLeave(e.order, carrier)
	})
}

// ExpiresBetween reports whether the order in an unmined slot, or a member that waits for it, is wanted and has a deadline within a span.
func (l *Ledger) ExpiresBetween(o *order.Order, from, to order.Time) bool {
	expires := func(o *order.Order) bool { return o.Failure == nil && from <= o.Deadline && o.Deadline < to }
	if !o.IsCarrier() {
		return expires(o)
	}
	return slices.ContainsFunc(o.Manifest.Members, func(m order.Member) bool {
		e := l.orders.byID.get(m.Order)
		return e != nil && waitsFor(e.order, o) && expires(e.order)
	})
}
