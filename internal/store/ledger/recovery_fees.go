package ledger

import (
	"slices"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// noopsKey is the row of a key's lost no-ops, which count only towards what it has paid.
func noopsKey(mark order.KeyMark) string { return string(append([]byte{tableRan, 'n'}, mark[:]...)) }

func (call *lostCall) isNoop() bool { return call.Tx.Inclusion.Outcome == order.NoopMined }

// noteLostNoop keeps one that names an order. A carrier's names none of its members.
func (l *Ledger) noteLostNoop(c *chain, inclusion order.Inclusion, name *order.Name) {
	if name != nil && *name == order.CarrierName {
		l.noteUnnamedFees()
	}
	if l.version >= sumsTriesFrom && name != nil && *name != (order.Name{}) && *name != order.CarrierName {
		inclusion.Outcome = order.NoopMined
		l.noteLostCall(c, lostCall{Tx: Outside{Inclusion: inclusion}, Name: *name})
	}
}

// lostPaid sums the fees of a key's lost transactions, but for the one that it shows, which may be nil.
func (l *Ledger) lostPaid(key string, shown *Outside) (paid uint256.Int) {
	if l.version < sumsTriesFrom || l.meta.LostCalls == 0 {
		return paid
	}
	for _, call := range slices.Concat(l.callsOf(key), l.lostCalls(noopsKey(l.MarkSecret().Key(key)))) {
		if in := &call.Tx.Inclusion; shown == nil || in.Hash != shown.Inclusion.Hash {
			paid.Add(&paid, &in.Fee)
		}
	}
	return paid
}

// addLostFees edits an order that is ending, however that came about. An adoption has added them already.
func (l *Ledger) addLostFees(o *order.Order) {
	if o.Adoption != nil || o.IsCarrier() || o.FillsFence() {
		return
	}
	if paid := l.lostPaid(o.Spec.Key, nil); !paid.IsZero() {
		amend(o, func(a *order.Amends) { a.LostPaid = paid })
	}
}

// noteUnnamedFees takes a lost carrier, or its no-op, that was paid for by members which the chain does not name.
func (l *Ledger) noteUnnamedFees() { l.meta.UnnamedFees = l.version >= 8 }

// mayLackFees returns the FeeIncomplete of an order that is changing. old may be nil. See journal/bug-295-lost-tries-fees.md.
func (l *Ledger) mayLackFees(old, o *order.Order) bool {
	switch {
	case old != nil && old.Shrunk != nil:
		return true
	case l.version < 8 || l.Generation() == 0:
		return false
	case old != nil && (old.FeeIncomplete || old.Ended() && old.Adoption == o.Adoption):
		return old.FeeIncomplete
	case !o.Spec.Guarded && !o.LeftGuard && o.Ticket.IsZero() && (o.Inclusion == nil || o.Inclusion.Record == nil):
		return false
	case l.Recovering() && o.Ended(): // Its lost skips may not be final yet.
		return true
	case !l.meta.UnnamedFees && l.recovery.Since8:
		return false
	case old == nil:
		return l.HasLostCalls(o.Spec.Key)
	}
	return old.Hold != 0 && old.Hold != order.Suspect || old.Adoption != o.Adoption
}
