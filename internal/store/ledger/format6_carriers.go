package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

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
