package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

// A stop that fails its check while its trigger holds is blocked: it is out of the index of triggers until a leader wakes it.
// It keeps its trigger's room. Package blocked decides when.

// BlocksFrom is the first version that blocks stops.
const BlocksFrom = 8

// wake passes over the orders that have changed since they were chosen.
func (l *Ledger) wake(w *Wake) {
	for _, chosen := range w.Orders {
		o := l.order(chosen.Order)
		if !o.Blocked() || o.Spec.Revision != chosen.Revision || l.awaitsHold(o) {
			continue
		}
		l.legally(func() {
			l.update(o, func(o *order.Order) {
				if w.Unfired {
					o.LastCheck = new(*o.LastCheck)
					o.LastCheck.BlockedSince = 0
				} else {
					o.State, o.MinBlock = order.Queued, max(o.MinBlock, w.Block)
				}
			})
		})
	}
}
