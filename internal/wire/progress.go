package wire

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:vartuple Progress Stall Replaced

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
	// Previous is the lane's last mined slot, and Stall what its holders have counted. Only a new holder is told.
	Previous *order.Order
	Stall    *Stall
	// Stranded are the slots of orders whose prerequisite a reorg has undone.
	Stranded []order.Nonce
	// Sample is the call that the chain's lanes last signed. Only a stuck lane is told, to compare its own checks with.
	Sample *order.Order
	// Due is an unsigned order for another contract than the lane's first slot calls, with the same use. Where every lane is stuck, none is signed.
	Due *order.Order
	// Vacant are the first open nonces that have no order, since a reorg has undone a final outside transaction.
	Vacant []order.Nonce
}

// Stall is how long blocks have skipped a lane. The stores keep it, so that a takeover neither restarts
// the count nor adds time that had an excuse.
type Stall struct {
	// Nonce is the first open slot, and Next is past the last.
	Nonce, Next order.Nonce
	// Block is the newest that was counted, and Skips how many have skipped that slot as the first.
	Block uint64
	Skips int
	// Lost is the time for which the lane was skipped with that slot open, and Clearing that for which only no-ops have moved it.
	// Below zero, Clearing is the time for which nodes refused it in what may have been an outage.
	Lost, Clearing time.Duration
	// Ignored means that nodes gave no answer for that slot, and took a probe.
	Ignored bool
}

// Replaced is the signed call that a no-op is to replace.
type Replaced struct {
	Call      order.Call
	Fees      order.Fees
	Signature [65]byte
	Mark      order.Mark
}
