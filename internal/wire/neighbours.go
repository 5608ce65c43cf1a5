package wire

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:vartuple OutsideNews SharedTx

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
}

// SharedTx is an outside transaction that succeeded.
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
	// InRecovery means that only a recovering shard has told of it, so it is likely a lost order's.
	InRecovery bool
}

// Follows reports whether the news is later than other news of its shard, which may be nil.
func (n *OutsideNews) Follows(other *OutsideNews) bool {
	return other == nil || n.Generation > other.Generation || n.Generation == other.Generation && n.Index > other.Index
}
