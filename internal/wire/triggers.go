package wire

import (
	"crypto/sha256"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:vartuple BookChanges Watch Bound BookReport

// NewTriggersPeriod is the least time between two of a chain's announcements of new triggers, and between two reads for them.
const NewTriggersPeriod = 25 * time.Millisecond

// BookChanges is how a chain's distinct trigger calls have changed since the last ChainState.
type BookChanges struct {
	// Since names a series, and Number counts its messages from zero. A series begins by listing the whole book.
	Since  order.Time
	Number uint64
	// Watches are new or have other orders now. Gone are the digests of calls on which no order rests any more.
	Watches []Watch
	Gone    []common.Hash
	// More means that further changes did not fit.
	More bool
	// Shortlist is the last BookReport's, in the first message of a series. Its calls are listed first.
	Shortlist []common.Hash
	// Submitted means that a client has given a trigger since the last message. It may be true already.
	Submitted bool
	// Backlog means that many orders wait for their checks.
	Backlog bool
}

// Watch is a trigger call on which orders rest.
type Watch struct {
	Probe  order.Probe
	Orders int
	// Bounds are the comparisons of which one holds if any order's does. It is empty if there would be too many.
	Bounds []Bound
	// Updated means that the orders are guarded and the probe appends, so it is read behind its source's update call.
	// A probe that has plain orders too is watched both ways.
	Updated bool
	// Guarded means that all the orders are, so their checks read it as a view too.
	Guarded bool
}

// WatchName returns what BookChanges.Gone calls one way of watching the probe with a digest.
func WatchName(digest common.Hash, updated bool) common.Hash {
	if updated {
		return sha256.Sum256(digest[:])
	}
	return digest
}

// Bound is a trigger without its call.
type Bound struct {
	Op     order.Op
	Signed bool
	Value  uint256.Int
}

// BookReport is how a follower keeps up with the trigger calls.
type BookReport struct {
	// Lost means that it has missed some changes, and needs a new series.
	Lost bool
	// Oldest is for how long some call has had no answer.
	Oldest time.Duration
	// Unlisted counts the unreadable calls that the observation has no room for.
	Unlisted int
	// Inherited means that the oldest call has had no answer since this follower began, and so may be older.
	Inherited bool
	// Shortlist, unless empty, has the digests of the calls that the next follower should read first, in that order.
	Shortlist []common.Hash
}
