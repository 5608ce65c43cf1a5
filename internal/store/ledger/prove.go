package ledger

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Prove returns work that may be done on any goroutine, and must end before the command is applied.
// It rebuilds the marks and hashes of the command's transactions, which is much of Apply's time. Apply
// gives the same result without it.
func (l *Ledger) Prove(command *Command) func() {
	for i := range command.Ops {
		if op := &command.Ops[i]; op.Journal != nil {
			op.proven = make([]*order.Order, len(op.Journal.Txs))
			for j := range op.proven {
				if e := l.orders.byID.get(op.Journal.Txs[j].Tx.Order); e != nil {
					op.proven[j] = e.order
				}
			}
		}
	}
	secret := l.meta.MarkSecret
	return func() {
		for i := range command.Ops {
			op := &command.Ops[i]
			for j, o := range op.proven {
				if o != nil && (o.Spec.Append != nil || !signs(&secret, op.Journal.Lane, &op.Journal.Txs[j], secret.NameOf(o), o.Spec.Call)) {
					op.proven[j] = nil
				}
			}
		}
	}
}

// signsFor reports whether a transaction is an order's. proven is Prove's word for that, which may be from before the secret came.
func (l *Ledger) signsFor(o *order.Order, lane order.LaneID, signed *wire.Signed, proven bool) bool {
	secret := l.MarkSecret()
	if proven {
		return secret.IsZero() == signed.Tx.Mark.IsZero()
	}
	return signs(secret, lane, signed, secret.NameOf(o), o.Call().Extended(signed.Tx.Appended))
}

// signs reports whether a transaction's hash is that of a call, or of a no-op if it is one, with the mark of a name.
func signs(secret *order.MarkSecret, lane order.LaneID, signed *wire.Signed, name order.Name, call order.Call) bool {
	asked := &signed.Tx
	tx := order.NewTx(order.Slot{Lane: lane, Nonce: asked.Nonce}, asked.Kind, call, asked.Fees)
	tx.Mark = secret.Mark(name, tx)
	paysForNone := tx.Mark.IsZero() && asked.Fees.MarkGas != 0 // A build of version 5 would rebuild another hash.
	return !paysForNone && tx.Mark == asked.Mark && tx.Hash(&signed.Signature) == signed.Hash
}
