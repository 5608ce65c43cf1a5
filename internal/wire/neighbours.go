package wire

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:vartuple OutsideNews SharedTx Cover Vouch Uncovered Look

// OutsideNews is what a shard tells the others of its outside transactions, from version 5. Executors carry it
// from leader to leader, and it is stored in the Raft log.
type OutsideNews struct {
	Shard int
	// Generation and Index are those of the state that it was read from.
	Generation, Index uint64
	// Whole means that a transaction which is not in Txs has been adopted, dismissed or undone.
	Whole bool
	Txs   []SharedTx
	// Untold are the chains that have more than fit, outside a recovery.
	Untold []uint64
	// Taken are other shards' transactions that its keys have adopted.
	Taken []Adopt
	// Given counts its transactions that keys of other shards have ever adopted.
	Given uint64
}

// SharedTx is an outside transaction that succeeded. If it is adopted, a reorg of its final block may give it another outcome.
type SharedTx struct {
	Slot      order.Slot
	Inclusion order.Inclusion
	Final     bool
	// Call is the digest of its call, Checksum the CRC-32 of its data if Summed, and Start its start.
	Call     common.Hash
	Checksum uint32
	Summed   bool
	Start    *order.Call
	// For is the key of another shard that has adopted it, if one has.
	For string
	// Mark is only in a follower's Cover, as in Transaction. The leader keeps it out of the log.
	Mark *order.Mark
}

// Follows reports whether the news is later than other news of its shard, which may be nil.
func (n *OutsideNews) Follows(other *OutsideNews) bool {
	return other == nil || n.Generation > other.Generation || n.Generation == other.Generation && n.Index > other.Index
}

// ShardSilent means that orders wait because another shard has not accounted for its addresses' transactions.
const ShardSilent WarningKind = "shard_silent"

// Cover accounts for the transactions of one shard's addresses on a chain, up to a block. It is stored in the Raft log, from version 5.
type Cover struct {
	ChainID uint64
	Shard   int
	// Through has no hash if not even the block From is whole.
	Through order.BlockRef
	// Next has, where it is known, each address's first nonce that is not accounted for.
	Next []order.Slot
	// From is zero in that shard's own word. Otherwise it is the first block that another's follower has read, and Txs are the calls that succeeded.
	From uint64
	Txs  []SharedTx
}

// Vouch is a shard's word that its news of a generation and index has every outside transaction up to a block.
type Vouch struct {
	Cover
	Generation, News uint64
	// Signed has each address's first nonce that is neither in its journal nor accounted for. It is empty while the shard is in doubt of that.
	Signed []order.Slot
}

// Look asks an executor for some addresses' nonces at the head, from version 5. Its answer has Block and Nonces in place of Signers.
type Look struct {
	ChainID uint64
	Asked   Stamp
	Signers []common.Address
	Block   uint64
	Nonces  []order.Slot
}

// Uncovered asks a follower for a Cover of another shard's addresses.
type Uncovered struct {
	ChainID uint64
	Shard   int
	From    uint64
	Signers []common.Address
	Next    []order.Slot
}

// Reserved refuses the adoption of a transaction that is kept for another key.
func Reserved(key string) string {
	return fmt.Sprintf("the key %q is adopting it; if that command failed, repeat it, which finishes it or frees the transaction", key)
}
