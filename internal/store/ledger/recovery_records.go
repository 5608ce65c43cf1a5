package ledger

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported -o recovery_records.gen.go
//msgp:vartuple recoveryRecord sweep neighbour
//msgp:replace common.Hash with:packedHash
//msgp:replace sweepKind with:uint8
//msgp:ignore recovery claim chainCall

// recoveryRecord is stored on disk. A field is only ever added at its end.
type recoveryRecord struct {
	// Rollback is the last one. Active means that its recovery has not ended.
	Rollback            wire.Rollback
	Active              bool
	BeganAt, KnownUntil order.Time
	// EventFloor is the number that this generation's first event follows.
	EventFloor uint64
	// Started are the lanes that had a first nonce when the store went back.
	Started []order.LaneID
	// Fences are the lanes that are being fenced.
	Fences []wire.LaneWindow
	// Overflowed means that some claims were not kept.
	Overflowed bool
	// Unseen are the lanes that have had a nonce used without a receipt.
	Unseen []order.LaneID
	// Sweeps are the changes to every unsigned order that are not complete. The first is under way.
	Sweeps []sweep
	// Heard names the tokens whose clients have said that they have replayed everything, from version 5.
	Heard []string
	// EndedAt is when the recovery ended, from version 5.
	EndedAt order.Time
	// KeptGeneration is that of the state which was kept, and BeganIn the index of the entry that began the recovery. Both count from version 5.
	KeptGeneration, BeganIn uint64
	// Steps counts those that have named their position, and Replays names the clients behind Heard. Both count from version 5.
	Steps   uint64
	Replays []string
	// NewestLost is the newest lost commit that a witness has told of, from version 5.
	NewestLost wire.Commit
	// Saw has, for each of Replays, how many of those its client has seen.
	Saw []uint64
	// Forgot means that another shard no longer knows of all that this one's keys may have adopted in the lost history.
	Forgot bool
	// Marked counts the lost calls that have been found by their marks, from version 6. Heard, Replays, Saw and Overflowed are not set from then on.
	Marked uint64
	// LastLossAfter is what KnownUntil would be without the losses whose recoveries have ended, from version 7.
	LastLossAfter order.Time
	// Since8 means that the state which was kept was at version 8.
	Since8 bool
}

// neighbour is what is known of another shard's outside transactions.
type neighbour struct {
	News wire.OutsideNews
	// Adopted are those of them that keys of this shard have adopted.
	Adopted []common.Hash
	// Sighted are the calls of its addresses that this shard has read itself, in blocks for which it has not vouched.
	Sighted []wire.SharedTx
}

// sweep has yet to visit the orders from Next to Last.
type sweep struct {
	Kind       sweepKind
	Next, Last order.ID
	// Prefix is that of the keys to release.
	Prefix string
}

// recovery is what a ledger knows of its last rollback.
type recovery struct {
	recoveryRecord
	// claims holds, by key, the submissions that were refused during a recovery before version 6.
	claims map[string][]claim
	// claimBytes sums their specSize, and overheadBytes the rest of their memory.
	claimBytes, overheadBytes int
	// unsaved are the keys whose claims have changed since the last checkpoint was taken.
	unsaved map[string]struct{}
	// awaited are the claimed keys that have no order yet, and unsavedAwaited those that have entered or left it since the last checkpoint.
	awaited        btree.Set[string]
	unsavedAwaited map[string]struct{}
	// held counts the orders that await their clients.
	held int
}

// claim is an order that may have run.
type claim struct {
	*order.Spec
	call chainCall
}

// chainCall names a call on one chain.
type chainCall struct {
	chainID uint64
	digest  common.Hash
	// stem means that the digest is of the call without the bytes that are appended to it.
	stem bool
}
