package wire

import "github.com/kestrel-perps/kestrel/internal/order"

//msgp:vartuple Progress Replaced

// Progress is what a lane's holder needs to know of the blocks and of the other lanes. It comes with each
// block while the lane has unmined slots.
type Progress struct {
	// Cursor is the newest block that it takes account of.
	Cursor uint64
	// Mined is the newest block that mined a slot of any of the shard's lanes.
	Mined uint64
	// Served is, by order.Priority, the newest block on which an order was first checked that has since been mined.
	// An attempt from well before then has been overtaken.
	Served [3]uint64
	// Unfired are the slots of triggered orders that were first checked on a block which a reorg has removed.
	Unfired []order.Nonce
	// Behind are the slots whose tag has an earlier call that is not mined, on whose effect their checks may rest.
	Behind []order.Nonce
	// Previous is the lane's last mined slot. Only a new holder is told.
	Previous *order.Order
}

// Replaced is the signed call that a no-op is to replace.
type Replaced struct {
	Call      order.Call
	Fees      order.Fees
	Signature [65]byte
}
