package ledger

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// These are stored on disk. A field is only ever added at the end of its struct.

//go:generate go tool msgp -io=false -tests=false -unexported -o records.gen.go
//msgp:replace common.Address with:packedAddress
//msgp:vartuple meta laneRecord block group
//msgp:tuple move

type packedAddress [20]byte

type meta struct {
	Applied   uint64
	LastOrder order.ID
	LastEvent uint64
	Counts    [7]uint64
	// Shards is fixed by the first checkpoint, since another count would send keys elsewhere.
	Shards int
}

type laneRecord struct {
	order.Lane
	// Base is the first nonce of a remembered block. Due is the first that is in no final block;
	// Final catches up with it as orders are ended.
	Base order.Nonce
	Due  order.Nonce
	// Strayed is above every nonce at which a stranger took an order's slot.
	Strayed order.Nonce
	// Ahead is a nonce that the chain reported, at AheadAt, before receipts accounted for it.
	Ahead   order.Nonce
	AheadAt order.Time
}

// block is a canonical block and the nonces that it used. That is enough to undo or finalize it.
type block struct {
	Ref   order.BlockRef
	Moves []move
	// Parts is how many of its parts have come in a row, while more are to come.
	Parts int
}

type move struct {
	Signer   common.Address
	From, To order.Nonce
}

type group struct {
	// Turns counts the slots that the group's orders have had.
	Turns uint64
	// Slots holds, for each lane, the newest of them that was not final when last looked at.
	Slots []order.Slot
	// Won means that a member of an oco set has confirmed.
	Won bool
}
