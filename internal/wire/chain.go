package wire

import (
	"hash/crc32"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:vartuple Transaction Balances AgreedBlock Nonces Fingerprint Leap MemberReceipt UpdateReceipt UpdateBill

// ChainNotCompared means that every store has restarted, and a chain has yet to show that the journal lost no call.
const ChainNotCompared WarningKind = "chain_not_compared"

// ChainState is what a chain's follower needs for its next Observation. It is sent with the lease
// and in answer to each Observation. One that names another follower takes the lease away.
type ChainState struct {
	Chain order.Chain
	// Next is the number of the block to send next. It steps back while the ledger looks for the
	// point at which a reorg forked.
	Next uint64
	// Signers are the shard's lanes, and Unstarted those of them that have no first nonce.
	Signers   []common.Address
	Unstarted []common.Address
	// Compare asks for the latest and pending nonce of every lane.
	Compare bool
	// NewProbes and Probes only keep their places. Version 5 listed the trigger calls in them.
	NewProbes bool
	Probes    []order.Probe
	// Explain names a transaction of block Next that the journal does not hold. The block must be
	// sent again, with each receipt's Tx.
	Explain []common.Hash
	// Stopped means that not all of the last observation's blocks were taken.
	Stopped bool
	// Confirm means that block Next is taken only if it is agreed.
	Confirm bool
	// AgreedTo is the number of the last block before the first tentative one.
	AgreedTo uint64
	// Tag asks for the block that has the "finalized" tag.
	Tag bool
	// Doubted are the signers whose nonces must be agreed, and Pools asks for pending nonces.
	Doubted []common.Address
	Pools   bool
	// Settled, if not nil, asks for a Base below block Next, by which none of these slots was used.
	Settled []order.Slot
	// Accounts is the fingerprint of Signers at the cursor, as the ledger counts them. It is zero while that is in any doubt.
	Accounts Fingerprint
	// Clear means that, with nothing in doubt, no order waits for a block. Idle means that none waits for finality either.
	Idle, Clear bool
	// Uncovered is what must be read of other shards' addresses.
	Uncovered []Uncovered
	// InOrder asks for receipts as their block has them, since an order may be mined again beside its prerequisite.
	InOrder bool
	// Book takes the place of Probes from version 6.
	Book *BookChanges
	// Intact means that the stores have run all along, so the journal cannot have gone back.
	Intact bool
	// LinksFrom, unless zero, is the lowest block that is not final, and whose parent the ledger remembers.
	LinksFrom uint64
}

// Fingerprint sums up some accounts, so that one call shows whether any has changed. Zero means that there is none.
type Fingerprint struct {
	// Nonces is the sum of a hash for each.
	Balances, Nonces uint256.Int
}

// Observation is what a chain's follower saw.
type Observation struct {
	ChainID uint64
	Epoch   order.Epoch
	// Blocks are consecutive and canonical.
	Blocks []Block
	// OutsideTxs is only in log entries of formats 1 and 2.
	OutsideTxs []OutsideTx
	// Final is the agreed block with the "finalized" tag, if one is known. Where no tag is needed,
	// the leader puts the number of At here, without a hash.
	Final *order.BlockRef
	// At is the block whose state Accounts and Readings show. They count only if it is the cursor
	// once Blocks are applied. From version 5, Readings of a later block count too.
	At       order.BlockRef
	Accounts []Account
	Readings []Reading
	// Compared means that Accounts answers ChainState.Compare.
	Compared bool
	// Unreadable are the probes that gave no reading at At. The leader keeps them out of the log.
	Unreadable []Unreadable
	// Depth is how many agreed blocks must stand on a final one. The leader sets it.
	Depth uint64
	// Pools means that Accounts have their pending nonces.
	Pools bool
	// Agreed are blocks that were read again, until endpoints agreed.
	Agreed []AgreedBlock
	// Nonces answers ChainState.Doubted, and Base answers ChainState.Settled.
	Nonces, Base *Nonces
	// Loads describe new blocks, oldest first. The leader keeps them out of the log, and sets Debt instead.
	Loads []Load
	Debt  *order.Debt
	// Leap follows Blocks, if it is not nil.
	Leap *Leap
	// Suggested is the endpoints' suggested tip, or zero. The leader keeps it out of the log.
	Suggested uint64
	// Covers answer ChainState.Uncovered. The leader makes each an operation of its own.
	Covers []Cover
	// Book comes with At. The leader keeps it out of the log.
	Book BookReport
	// Unheard are the places of the endpoints whose pending nonces Accounts lack, despite Pools. The leader keeps them out of the log.
	Unheard []int
	// Balances, unless nil, were Lone in an earlier observation.
	Balances *Balances
	// Tip, unless nil, is a block below the cursor that has stayed the endpoints' agreed head for some time.
	Tip *order.BlockRef
}

// Balances are those that endpoints agree on, after a block. Their accounts have nothing else.
type Balances struct {
	At       order.BlockRef
	Accounts []Account
}

// Leap says that endpoints agree on a later block, after which the signers' nonces are the same as at the cursor.
type Leap struct {
	// Final had the "finalized" tag by then. Where no tag is needed, it has only the head's number.
	To, Final order.BlockRef
}

// AgreedBlock is a block on which endpoints agree, with the digest of its receipts.
type AgreedBlock struct {
	Ref    order.BlockRef
	Digest common.Hash
	// Reached is as in Block.
	Reached uint64
}

// Nonces are the first slots that were unused after a block, as endpoints agree.
type Nonces struct {
	At    order.BlockRef
	Slots []order.Slot
}

// Block is a block with every receipt in it that is from one of the shard's signers, each signer's in
// order. A large one comes in parts, with its receipts sorted by signer.
type Block struct {
	Ref      order.BlockRef
	Parent   common.Hash
	Receipts []Receipt
	// Part is how many parts came before this one, and More means that another follows.
	Part int
	More bool
	// Skipped is how many receipts of this part's first signer were in earlier parts.
	Skipped int
	// Tentative means that only one endpoint has shown it. Digest names the receipts of all its parts.
	Tentative bool
	Digest    common.Hash
	// Sole means that the chain has no other endpoint, so the block counts as agreed.
	Sole bool
	// Time is its timestamp, in Unix seconds, or zero. Only suggestions for an operator rest on it.
	Time uint64
	// Load stays with the follower, which reports it in Observation.Loads.
	Load *Load `msg:"-"`
	// Reached is the earliest timestamp that the endpoints which agree on it have given it, or zero. Carriers lapse by it.
	Reached uint64
}

// Receipt is the result of one mined transaction.
type Receipt struct {
	Signer   common.Address
	Hash     common.Hash
	Reverted bool
	GasUsed  uint64
	// Fee is the wei paid in all, a rollup's L1 fee included.
	Fee uint256.Int
	// Revert is the decoded reason, where it could be had.
	Revert string
	// Tx is set only when the ledger has asked for it.
	Tx *Transaction
	// RevertData is the bytes of Revert.
	RevertData string
	// Members are the records that a guard has logged, if the transaction is a carrier. They end with the first that was not reached.
	Members []MemberReceipt
	// Updates are its records of the update calls that it made.
	Updates []UpdateReceipt
}

// UpdateReceipt is the result of one update call of a mined carrier.
type UpdateReceipt struct {
	// Place counts from zero, among the carrier's updates.
	Place     int
	Succeeded bool
	GasUsed   uint64
}

// UpdateBill is what an update call pays if it succeeds, and the places of the members that need it.
type UpdateBill struct {
	Value  uint256.Int
	Payers []int
}

// MemberReceipt is the result of one member of a mined carrier.
type MemberReceipt struct {
	Mark    order.Mark
	Record  order.Record
	GasUsed uint64
	// Data is the word of a false condition, or the start of a revert's bytes. Revert is what those say.
	Data, Revert string
}

// Transaction is what the ledger needs to know of a mined transaction. Its size is bounded, whatever the call's.
type Transaction struct {
	Nonce order.Nonce
	To    common.Address
	// Call is the call's digest. Size and Checksum are the length and the CRC-32 of its data.
	Call     common.Hash
	Size     int
	Checksum uint32
	Noop     bool
	// Start is what order.Call.Start returns. A follower of version 3 sends none.
	Start *order.Call
	// Mark is as in OutsideTx. Only MarkSecret.Open tells whether it is ours.
	Mark *order.Mark
	// Members has the digest of each member's call, if the call is a carrier's.
	Members []common.Hash
	Updates []UpdateBill
	// Starts has, by place, the Start of each member's call, as far as the first byte that was appended. It is nil where none was.
	Starts []*order.Call
}

// OutsideTx is a mined transaction from one of our keys that the journal does not hold.
type OutsideTx struct {
	Hash  common.Hash
	Nonce order.Nonce
	Call  order.Call
	// Mark is the first entry of its access list that has a mark's form, or nil.
	Mark *order.Mark
}

// Summary returns what the ledger needs to know of the transaction, which signer sent.
func (s *OutsideTx) Summary(signer common.Address) *Transaction {
	tx := &Transaction{
		Nonce: s.Nonce, To: s.Call.To, Call: s.Call.Digest(), Size: len(s.Call.Data), Checksum: crc32.ChecksumIEEE(s.Call.Data),
		Noop: s.Call.Equal(order.Call{To: signer}), Start: s.Call.Start(), Mark: s.Mark,
	}
	if carrier, err := contracts.DecodeCarrier(s.Call.Data); err == nil {
		tx.noteCarrier(carrier)
	}
	return tx
}

// Account is a signer's state at one block.
type Account struct {
	Signer  common.Address
	Nonce   order.Nonce
	Balance uint256.Int
	// Pending is the highest pending nonce on any reachable endpoint, or zero if it was not read.
	Pending order.Nonce
	// Quiet means that Nonce is agreed, and that no quorum of the endpoints shows a transaction pending.
	Quiet bool
	// Lone means that Balance rests on one endpoint, where two are needed.
	Lone bool
	// Unseconded is how far Pending is past what a quorum of the endpoints shows. The leader takes it off, and keeps it out of the log.
	Unseconded order.Nonce
}

// Unreadable is why a trigger's probe has no value.
type Unreadable struct {
	// Probe is the probe's digest.
	Probe  common.Hash
	Detail string
	// Unfed means that the cause is its source.
	Unfed bool
}

// Reading is the value of a trigger's probe.
type Reading struct {
	// Probe is the probe's digest.
	Probe common.Hash
	Value uint256.Int
	// Updated is as in the Watch that was read.
	Updated bool
	// Age is how many blocks before the observation's it was read, by the sweep or by an endpoint that is behind.
	Age uint64
}
