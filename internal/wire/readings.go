package wire

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

//msgp:vartuple Recall LastReading

// Recall asks a chain's follower what a trigger call last gave. The follower sends it back with Found, if it has a value.
type Recall struct {
	ChainID, Term, Number uint64
	// Watch is the call's WatchName.
	Watch common.Hash
	Found *LastReading
}

// LastReading is a trigger call's value at a block, as it was read Age ago.
type LastReading struct {
	Value uint256.Int
	Block uint64
	Age   time.Duration
}
