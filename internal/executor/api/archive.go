package api

import "github.com/kestrel-perps/kestrel/internal/order"

// AppendOrder appends an order as a listing shows it, for the archive.
func AppendOrder(b []byte, saved *order.Order) []byte { return appendOrder(b, saved) }

// shrunk writes what an order has left of its terms and its transaction.
func (o *object) shrunk(saved *order.Order) {
	o.raw("shrunk", "true")
	if !saved.CancelledInAdvance() {
		o.number("chain_id", saved.Spec.ChainID)
		o.number("revision", saved.Spec.Revision)
	}
	if in := saved.Inclusion; in != nil {
		o.hex("tx_hash", in.Hash[:])
		o.text("outcome", in.Outcome.String())
		o.number("block_number", in.Block.Number)
	}
}
