package ledger

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported -o recovery_records.gen.go
//msgp:vartuple recoveryRecord
//msgp:ignore recovery claim chainCall

// recoveryRecord is stored on disk. A field is only ever added at its end.
type recoveryRecord struct {
	// Rollback is the last one. Active means that its recovery has not ended.
	Rollback            wire.Rollback
	Active              bool
	BeganAt, KnownUntil order.Time
	// EventFloor is the number that this generation's first event follows.
	EventFloor uint64
	// Started are the lanes that had a first nonce when the recovery began.
	Started []order.LaneID
	// Fences are the lanes that are being fenced.
	Fences []wire.LaneWindow
	// Overflowed means that some claims were not kept.
	Overflowed bool
}

// recovery is what a ledger knows of its last rollback.
type recovery struct {
	recoveryRecord
	// claims holds the submissions that were refused during the recovery, and claimBytes their size.
	claims     map[claim]*order.Spec
	claimBytes int
	// revisions holds the highest revision among each key's claims.
	revisions map[string]uint64
	// unsaved are the claims that have come or gone since the last checkpoint was taken.
	unsaved map[claim]struct{}
}

// claim says that a key may have made a call.
type claim struct {
	key  string
	call chainCall
}

// chainCall names a call on one chain.
type chainCall struct {
	chainID uint64
	digest  common.Hash
}
