package dispatch

import "github.com/kestrel-perps/kestrel/internal/store/ledger"

// Shrink proposes that orders which the archive holds shrink, behind the clients' requests. done hears how many did,
// unless this leader is deposed first.
func (l *Leader) Shrink(op *ledger.Shrink, done func(count int)) {
	if l.ledger.Version() < ledger.ShrinksFrom {
		done(0)
		return
	}
	op.Orders = l.ledger.Unreported(op.Orders)
	l.proposeRequest(ledger.Op{Shrink: op}, func(out ledger.Outcome) { done(out.Shrunk) })
}
