package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// proof is what is known of one transaction of a journal write before that is applied.
type proof struct {
	// signs is the version of its order that it signs.
	signs *order.Order
	// If it is a carrier, it signs call, which is that of members with these specs.
	specs []*order.Spec
	call  *order.Call
}

// Prove returns work that may be done on any goroutine, and must end before the command is applied.
// It rebuilds the calls, marks and hashes of the command's transactions, which is much of Apply's time. Apply
// gives the same result without it.
func (l *Ledger) Prove(command *Command) func() {
	for i := range command.Ops {
		if op := &command.Ops[i]; op.Journal != nil {
			op.proven = make([]proof, len(op.Journal.Txs))
			for j := range op.proven {
				op.proven[j] = l.toProve(&op.Journal.Txs[j].Tx)
			}
		}
	}
	secret := l.meta.MarkSecret
	return func() {
		for i := range command.Ops {
			op := &command.Ops[i]
			for j := range op.proven {
				op.proven[j].make(&secret, op.Journal.Lane, &op.Journal.Txs[j])
			}
		}
	}
}

// toProve returns a proof that is yet to be made. It is empty unless all of the transaction's orders are in memory.
func (l *Ledger) toProve(tx *wire.Unsigned) proof {
	if tx.Manifest == nil {
		if e := l.orders.byID.get(tx.Order); e != nil {
			return proof{signs: e.order}
		}
		return proof{}
	}
	specs := make([]*order.Spec, len(tx.Manifest.Members))
	for place := range specs {
		e := l.orders.byID.get(tx.Manifest.Members[place].Order)
		if e == nil {
			return proof{}
		}
		specs[place] = e.order.Spec
	}
	return proof{specs: specs}
}

// make leaves in the proof only what holds. A carrier is proven only once there is a secret, since that then never changes.
func (p *proof) make(secret *order.MarkSecret, lane order.LaneID, signed *wire.Signed) {
	if o := p.signs; o != nil && (o.Spec.Append != nil || !signs(secret, lane, signed, secret.NameOf(o), o.Spec.Call)) {
		p.signs = nil
	}
	if p.specs != nil && !secret.IsZero() {
		p.call = carriedCall(secret, lane, signed, p.specs)
	}
}

// callOf is carriedCall, which a proof may have done already.
func (l *Ledger) callOf(lane order.LaneID, signed *wire.Signed, specs []*order.Spec, proven *proof) *order.Call {
	if proven.call != nil && slices.Equal(proven.specs, specs) {
		return proven.call
	}
	return carriedCall(l.MarkSecret(), lane, signed, specs)
}

// carriedCall returns the call of a carrier whose members have these specs, or nil if the transaction signs another.
func carriedCall(secret *order.MarkSecret, lane order.LaneID, signed *wire.Signed, specs []*order.Spec) *order.Call {
	call, err := signed.Tx.Manifest.Call(specs, secret, order.Slot{Lane: lane, Nonce: signed.Tx.Nonce})
	if err != nil || !signs(secret, lane, signed, order.CarrierName, call) {
		return nil
	}
	return &call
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
