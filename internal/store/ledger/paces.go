package ledger

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/treasury"
)

// Every store follows what each lane spends, so that a new leader knows how long its balance lasts. No rule reads that.

// Pace returns a lane's, as of its last mined transaction.
func (l *Ledger) Pace(id order.LaneID) treasury.Pace {
	_, ln := l.lane(id)
	return ln.pace
}

// notePace counts a transaction that has been mined. A top-up only moves money between the cluster's keys.
func (l *Ledger) notePace(old, o *order.Order) {
	if old == nil || old.Inclusion != nil || o.Inclusion == nil || !o.OwnsSlot() || order.IsTopUpKey(o.Spec.Key) {
		return
	}
	_, ln := l.lane(o.Slot().Lane)
	if ln == nil {
		return
	}
	spent := treasury.Spending{Transactions: 1, Orders: 1, Fees: o.Inclusion.Fee.Float64()}
	if o.IsCarrier() {
		spent.Orders = float64(len(o.Manifest.Members))
	}
	spent.Value = o.Inclusion.ValueSpent(o.Spec.Call.Value).Float64()
	ln.pace.PassTo(l.now)
	ln.pace.Spend(spent)
	if l.version >= 7 {
		ln.SavedPace.PassTo(l.now)
		ln.SavedPace.Spend(spent)
	}
}
