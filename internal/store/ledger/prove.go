package ledger

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Prove returns work that may be done on any goroutine, and must end before the command is applied.
// It rebuilds the hashes of the command's transactions, which is a sixth of Apply's time. Apply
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
	return func() {
		for i := range command.Ops {
			op := &command.Ops[i]
			for j, o := range op.proven {
				if o != nil && (o.Spec.Append != nil || !signs(op.Journal.Lane, &op.Journal.Txs[j], o.Spec.Call)) {
					op.proven[j] = nil
				}
			}
		}
	}
}

// signs reports whether a transaction's hash is that of a call, or of a no-op if it is one.
func signs(lane order.LaneID, signed *wire.Signed, call order.Call) bool {
	tx := &signed.Tx
	return order.NewTx(order.Slot{Lane: lane, Nonce: tx.Nonce}, tx.Kind, call, tx.Fees).Hash(&signed.Signature) == signed.Hash
}
