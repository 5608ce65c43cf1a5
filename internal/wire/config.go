package wire

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
)

//msgp:vartuple Configuration Part ChainRules Finality Placement KeyPlace

// Configuration is what a node says of the configuration that it has in force. It holds no secret.
type Configuration struct {
	// Placement has the shard for which the sender takes the receiver.
	Placement Placement
	Chains    []ChainRules
	Parts     []Part
	// Ceded are the keys that a signer has seen every shard but their own give up.
	Ceded          []common.Address
	EventRetention time.Duration
}

// Part is the digest of one part of a configuration.
type Part struct {
	Name string
	// ChainID is zero for a part that is no chain's.
	ChainID uint64
	Digest  uint64
}

// ChainRules is what a leader must know of a chain, even if its own file lacks it.
type ChainRules struct {
	ID          uint64
	Finality    Finality
	BlockTime   time.Duration
	MaxInFlight int
}

// Finality says when a block is final: once Depth blocks stand on it and, with Tag, the chain's
// "finalized" tag has reached it too.
type Finality struct {
	Tag   bool
	Depth uint64
}

// Stricter returns the rule that asks for all that either does.
func (f Finality) Stricter(other Finality) Finality {
	return Finality{Tag: f.Tag || other.Tag, Depth: max(f.Depth, other.Depth)}
}

// Placement says how a cluster is divided. A leader sends its ledger's to executors and signers.
type Placement struct {
	Shard, Shards int
	Keys          []KeyPlace
}

// KeyPlace is the shard that owns a signer address.
type KeyPlace struct {
	Address common.Address
	Shard   int
}
