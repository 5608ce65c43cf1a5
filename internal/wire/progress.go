package wire

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:vartuple Progress Size Stall Replaced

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
	// Sample and Due are set only by version 5.
	Sample, Due *order.Order
	// Vacant are the first open nonces that have no order, since a reorg has undone a final outside transaction.
	Vacant []order.Nonce
	// Earliest, unless zero, is the oldest block on which a call that Mined took was first checked.
	Earliest uint64
	// Largest is, by order.Priority, the most gas and the most data of the orders that Served counts.
	Largest [3]Size
	// Cheapest is, by order.Priority, the lowest tip of the orders that Served counts, and MinedTip the lowest that Mined took.
	// They are zero for a no-op, and from a leader of version 5.
	Cheapest [3]uint64
	MinedTip uint64
	// MinedCall is the newest block that mined a slot without a no-op.
	MinedCall uint64
	// BackAt, unless zero, is when the shard last got back a majority or its first executor.
	BackAt order.Time
	// Wall is as in a Stamp. Only a new holder is told.
	Wall order.Time
	// LastNoop, unless zero, is the block of the no-op that ended the last try of the first slot's member, if that rides alone and ran out of time.
	LastNoop uint64
}

// NoteMined takes account of an order that is in a block.
func (p *Progress) NoteMined(o *order.Order) {
	block, checked, by := o.Inclusion.Block.Number, o.Attempts[0].Checked.Number, o.Spec.Priority
	var tip uint64
	if o.Newest().Kind != order.Noop {
		tip, p.MinedCall = o.Newest().Fees.Tip, max(p.MinedCall, block)
	}
	if block > p.Mined {
		p.Mined, p.Earliest, p.MinedTip = block, 0, tip
	}
	if block == p.Mined {
		p.MinedTip = min(p.MinedTip, tip)
	}
	if block == p.Mined && o.Newest().Kind != order.Noop && (p.Earliest == 0 || checked < p.Earliest) {
		p.Earliest = checked
	}
	if checked > p.Served[by] {
		p.Served[by], p.Largest[by], p.Cheapest[by] = checked, Size{}, tip
	}
	if size, largest := SizeOf(o), &p.Largest[by]; checked == p.Served[by] {
		largest.Gas, largest.Data = max(largest.Gas, size.Gas), max(largest.Data, size.Data)
		p.Cheapest[by] = min(p.Cheapest[by], tip)
	}
}

// Size is what a transaction takes of a block: its gas limit, and its bytes of data.
type Size struct {
	Gas  uint64
	Data int
}

// SizeOf returns that of a signed order's newest attempt.
func SizeOf(o *order.Order) Size {
	size := Size{Gas: o.Newest().Fees.Gas}
	if o.Newest().Kind != order.Noop {
		size.Data = len(o.Spec.Call.Data) + len(o.Appended)
	}
	return size
}

// Covers reports whether a block with room for s has room for other.
func (s Size) Covers(other Size) bool { return s.Gas >= other.Gas && s.Data >= other.Data }

// Stall is how long blocks have skipped a lane. The stores keep it, so that a takeover neither restarts
// the count nor adds time that had an excuse.
type Stall struct {
	// Nonce is the first open slot, and Next is past the last.
	Nonce, Next order.Nonce
	// Block is the newest that was counted, and Skips how many have skipped that slot as the first.
	Block uint64
	Skips int
	// Lost is the time for which the lane was skipped with that slot open.
	Lost time.Duration
	// Clearing is zero unless these slots have waited for a stuck call's no-op, which was mined.
	Clearing time.Duration
	// Ignored is set only by version 5.
	Ignored bool
	// Doubtful is how many of that slot's attempts in a row a relay has acknowledged only as repeats.
	Doubtful int
	// Taken is how old the slot was when a node or a relay last took anything of its lane, or zero.
	Taken time.Duration
	// At is when the count stood at Lost. The lane has been cut off since. It is zero from a holder of version 6.
	At order.Time
}

// Replaced is the signed call that a no-op or a bump is to replace. A bump leaves out Call, which is its own.
type Replaced struct {
	Call      order.Call
	Fees      order.Fees
	Signature [65]byte
	Mark      order.Mark
}
