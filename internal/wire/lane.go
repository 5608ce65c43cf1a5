package wire

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// LaneState streams a lane's committed journal to its holder. One that names another holder takes
// the lease away.
type LaneState struct {
	Lane  order.Lane
	Chain order.Chain
	// Orders holds the unmined slots that are new to this holder or have changed. If they are
	// many, further messages bring the rest.
	Orders []*order.Order
	// Write, if not zero, is a Sign of the holder's that has been dealt with, whatever came of it.
	Write uint64
	// Stale means that the write was refused for the age of its check.
	Stale  bool
	Prices Prices
	// Progress is nil unless there is news. A leader of version 3 sends none.
	Progress *Progress
	// Probe asks a lane with no open slot to send a no-op, which tries a lower tip.
	Probe bool
	// A holder of version 5 tests for an outage with its call's no-op once it has OwnTest, or at once without Arbitrates.
	OwnTest, Arbitrates bool
	// MarkSecret is nil before version 6.
	MarkSecret *order.MarkSecret
}

// Ready says how much work a lane has room for, and ends the batch that it was last given.
type Ready struct {
	Lane  order.LaneID
	Epoch order.Epoch
	// Batch is a Work that the holder is done with. Its orders that got neither a slot nor
	// a verdict return to the queue.
	Batch    uint64
	Verdicts []Verdict
	Room     int
	Health   Health
	Detail   string
	// Findings answer a cross-check. A Ready that has any says nothing else of the lane.
	Findings []Verdict
	// Stall is set when that count has changed.
	Stall *Stall
	// These four are set only by version 5.
	WantsBlock, WantsOwnTest bool
	NoBlocks, TestTaken      bool
	// Guard, unless zero, has the published code and lists the lane's address as a keeper. GuardTrouble says which of those is not so.
	Guard        common.Address
	GuardTrouble string
	// OrderTime is how long all the endpoints' quotas together take to pay for one plain order. It is zero if they are no limit.
	OrderTime time.Duration
	// Ran is how long Batch's carriers ran and queued at the endpoint that answered last. Zero means that it is not known.
	Ran time.Duration
}

// Support is what stands behind a failed check.
type Support uint8

// The kinds of support.
const (
	// OneView is one endpoint's word, for one address.
	OneView Support = iota
	// Confirmed means that two endpoints agree, or the only one, and that no other address fares better.
	Confirmed
	// Refuted means that the call reverts from the lane's address, and runs from another.
	Refuted
)

// Verdict is why an order of a batch was not signed.
type Verdict struct {
	Order order.ID
	// Failure is order.Undecided if nothing is known against the order, which is then tried again later.
	Failure order.Failure
	// Block is the block that was checked.
	Block uint64
	// TriggerFalse means that it is the trigger that no longer holds, as after a brief move in price.
	TriggerFalse bool
	// Made is Block's timestamp, in Unix seconds.
	Made    uint64
	Support Support
	// Gas, unless zero, means that the order passed, and is to be checked again with this gas limit.
	Gas uint64
	// Revision and Turn are the item's, in a finding.
	Revision, Turn uint64
	// BlockTime and MaxHeadAge are from the holder's configuration, by which it took Block for the head.
	BlockTime, MaxHeadAge time.Duration
	// Needs, unless zero, means that the order's own max_fee prices it out: it is not worth another check
	// until the base fee and the tip together are at most this.
	Needs uint64
	// Unfed means that a source gave no bytes for it. Fetched, unless zero, is a hash of those on which its failure rests.
	Unfed   bool
	Fetched uint64
	// Served, unless zero, means that the order passed, and is to be checked again at once, on this block or a later one.
	// It is the newest that the endpoints served when this check began. Shown, unless zero, is a later one that one of them had.
	Served, Shown uint64
	// Verified means that the bytes of Fetched have passed their source's update call on the same block.
	Verified bool
	// Shared means that its whole carrier got no answer.
	Shared bool
	// InCompany means that its place behind other members may be why it failed, which says nothing of it.
	InCompany bool
	// Displaced means that it passed behind a member that was then left out, and is to be checked again at once.
	Displaced bool
	// Unread, unless zero, is the condition that the guard could not read, or a plain trigger that reverts, counting Spec.Conditions from 1.
	Unread int
	// Fresh repeats the item's TestsAge.
	Fresh bool
	// Early means that the endpoints have no block yet that is as new as the item's Came.
	Early bool
	// LeastGas, unless zero, is the gas that its max_fee must cover, by the endpoint that asks for the least.
	// LeastPrice, unless zero, is the holder's for the chain.
	LeastGas, LeastPrice uint64
	// Reached is unused from version 8, and keeps its place.
	Reached uint64
}

// Unaffordable is the detail of a verdict that only its lane's balance has caused.
const Unaffordable = "the signer's balance does not cover its value and fees"

// Work is a batch of due orders for one lane.
type Work struct {
	Lane  order.LaneID
	Epoch order.Epoch
	Batch uint64
	Stamp Stamp
	// MinBlock is the newest block that the store has seen. No older one may be checked.
	MinBlock uint64
	Items    []Item
	// CrossCheck means that this is no batch: its items' checks have failed, and are to be confirmed.
	CrossCheck bool
	Prices     Prices
	// Aside means that its items append a source's bytes. The holder takes other batches until it has those.
	Aside bool
	// Final is the chain's final block. No check may rest on an older one.
	Final uint64
	// Cursor is the block at MinBlock. Only on its branch is an item's prerequisite known to have succeeded.
	Cursor order.BlockRef
	// Guard, unless zero, is where all its items go, in carriers of the sizes in Carriers.
	Guard    common.Address
	Carriers []int
	// Version is the shard's. Leaders of version 6 leave it zero.
	Version uint8
	// Deal counts the chain's batches of carriers. It chooses their endpoints, so that each gets an even part of the gas. Zero leaves that to the lane.
	Deal uint64
	// Widest, unless zero, is the most gas that its members' wide limits may give a carrier. Leaders of version 8 leave it zero.
	Widest uint64
}

// Item is one due order.
type Item struct {
	Order order.ID
	Spec  *order.Spec
	// After lists the slots that it must follow and that are not yet final: those of earlier exclusive orders
	// with this tag, and that of Spec.After. The checked block must have consumed them all.
	After []order.Slot
	// Turn is how many exclusive orders with this tag have had a slot.
	Turn uint64
	// Gas is a limit to try for an order that has none. OwnGas means that a verdict on this order asked
	// for it. Otherwise it is the last that was signed for the same function.
	Gas    uint64
	OwnGas bool
	// OtherSender, in a cross-check, is the only other address to try. Leaders of version 5 leave it zero, and every other is tried.
	OtherSender common.Address
	// Ahead means that the order has no part in the flood that fills the blocks, and is to pass it.
	Ahead bool
	// Served, unless zero, and Shown are those of a verdict on this order a moment ago.
	Served, Shown uint64
	// Accepted is not read. It keeps the place of a field of version 5.
	Accepted []byte
	// Tickets are those that a guarded order has so far. Manifest.GiveTickets adds the rest.
	Tickets order.Tickets
	// Leads means that it must be the first of its carrier, since it has reverted behind others.
	Leads bool
	// Unread is that of the order's last verdict that had one. The check is to find out why.
	Unread int
	// Deadline is that of a guarded order's order.Member.
	Deadline order.Time
	// TestsAge comes only from a leader of version 7's build, once a revert has waited 30 s. It counts that revert if the finding is Fresh.
	TestsAge bool
	// Came is when this revision was accepted.
	Came order.Time
	// LeftGuard is the order's.
	LeftGuard bool
	// Measures asks a cross-check for a verdict even if it passes, and then for its LeastGas.
	Measures bool
	// Reached is unused from version 8, and keeps its place.
	Reached uint64
	// Blocked asks a cross-check for its verdict, whether that is a pass or a failure. It counts from version 8.
	Blocked bool
	// SparesTrial means that its call is declared to revert without gas, and that nothing speaks against the usual limit.
	// Behind other members, one run with that limit may then be its whole check.
	SparesTrial bool
}

// Sign asks a signer to sign transactions and hand them to the journal.
type Sign struct {
	Lane  order.LaneID
	Epoch order.Epoch
	// Write numbers the holder's requests. A hedge repeats it.
	Write   uint64
	Stamp   Stamp
	Checked order.BlockRef
	Txs     []Unsigned
	// Priority is that of its most urgent transaction, for a key store with a quota.
	Priority order.Priority
}

// Unsigned is one transaction to sign.
type Unsigned struct {
	Order order.ID
	// Revision and Turn are as they were when the order was checked.
	Revision uint64
	Turn     uint64
	Nonce    order.Nonce
	// Position is how many attempts the slot had before this one.
	Position int
	Kind     order.Kind
	Fees     order.Fees
	// Call is ignored for a no-op, and blank in a Journal.
	Call order.Call
	// Why is the reason for a slot's first no-op.
	Why *order.Failure
	// Replaces lets a no-op outbid a call that was signed under a higher ceiling, and a carrier be bumped on a former route. It is blank in a Journal.
	Replaces *Replaced
	// Appended, in an original, is the end of Call.Data that was fetched. A Journal keeps it.
	Appended []byte
	// Agreed is as in an order.Attempt.
	Agreed order.BlockRef
	// Mark is zero before version 6.
	Mark order.Mark
	// Made is as in an order.Attempt.
	Made uint64
	// Manifest is set in a carrier's original, whose Order is zero. A replacement names the order that the ledger has made for it.
	Manifest *order.Manifest
}

// Refusal tells an executor that a signer left out part of a Sign. It says nothing about the journal.
// Kind says how to read it.
type Refusal struct {
	Lane  order.LaneID
	Epoch order.Epoch
	Write uint64
	// Order is the first that policy forbids; those before it were handed to the journal.
	Order  order.ID
	Detail string
	// Fees means that only the price was forbidden, not the call.
	Fees bool
	// Signer is filled in by the executor, which knows who sent it.
	Signer string
	// Abstains means that the signer's configuration lacks the key or the chain. Order is the request's first.
	Abstains bool
	// Forbidden means that policy forbids the transaction. Order cannot say so of a fence's no-op, which has none.
	Forbidden bool
	// Working refuses nothing: the key store is still signing. Throttled means that it had no quota for any of it.
	// Signers share a key store, so in neither case is another worth asking.
	Working, Throttled bool
}

// Journal is a signer's write. The ledger commits its longest valid prefix.
type Journal struct {
	Lane    order.LaneID
	Epoch   order.Epoch
	Write   uint64
	Stamp   Stamp
	Checked order.BlockRef
	Txs     []Signed
}

// Signed is one signed transaction. Hash covers the call that was signed, so the ledger can tell
// whether that was its order's.
type Signed struct {
	Tx        Unsigned
	Hash      common.Hash
	Signature [65]byte
}
