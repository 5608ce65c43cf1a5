package wire

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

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
	// Probes are the distinct trigger calls. They are sent only with NewProbes.
	NewProbes bool
	Probes    []order.Probe
	// Explain lists transactions of block Next that the journal does not hold. It must be sent
	// again with them as Strangers.
	Explain []common.Hash
}

// Observation is what a chain's follower saw.
type Observation struct {
	ChainID uint64
	Epoch   order.Epoch
	// Blocks are consecutive and canonical.
	Blocks    []Block
	Strangers []Stranger
	// Final is a final block, if one is known. Without a hash, it is final by its depth under At.
	Final *order.BlockRef
	// At is the block whose state Accounts and Readings show. They count only if it is the cursor
	// once Blocks are applied.
	At       order.BlockRef
	Accounts []Account
	Readings []Reading
	// Compared means that Accounts answers ChainState.Compare.
	Compared bool
	// Unreadable are the probes that gave no reading at At. The leader keeps them out of the log.
	Unreadable []Unreadable
}

// Block is a block with every receipt in it that is from one of the shard's signers, each signer's in
// order. A large one comes in parts, which never divide a signer's receipts.
type Block struct {
	Ref      order.BlockRef
	Parent   common.Hash
	Receipts []Receipt
	// Part is how many parts came before this one, and More means that another follows.
	Part int
	More bool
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
}

// Stranger is a mined transaction from one of our keys that the journal does not hold.
type Stranger struct {
	Hash  common.Hash
	Nonce order.Nonce
	Call  order.Call
}

// Account is a signer's state at one block.
type Account struct {
	Signer  common.Address
	Nonce   order.Nonce
	Balance uint256.Int
	// Pending is the highest pending nonce on any reachable endpoint, or zero if it was not read.
	Pending order.Nonce
	// Quiet means that latest and pending equal Nonce on every reachable endpoint.
	Quiet bool
}

// Unreadable is why a trigger's probe has no value.
type Unreadable struct {
	// Probe is the probe's digest.
	Probe  common.Hash
	Detail string
}

// Reading is the value of a trigger's probe.
type Reading struct {
	// Probe is the probe's digest.
	Probe common.Hash
	Value uint256.Int
}
