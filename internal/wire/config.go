package wire

import (
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:vartuple Configuration Part ChainRules Finality Placement KeyPlace Standing GuardedEntry

// Configuration is what a node says of the configuration that it has in force. It holds no secret.
type Configuration struct {
	// Placement has the shard for which the sender takes the receiver.
	Placement Placement
	Chains    []ChainRules
	Parts     []Part
	// Ceded are the keys that a signer has seen every shard but their own give up.
	Ceded          []common.Address
	EventRetention time.Duration
	// Tokens is the digest of an executor's tokens.
	Tokens uint64
	// Signers counts those that it lists.
	Signers int
	// Unlisted is sent only by signers of version 5, and is not read.
	Unlisted []common.Address
	// Receivers has each webhook's URL as it is written. They are not among Parts, which a build of version 6 would then seem to lack.
	Receivers []Part
}

// Part is the digest of one part of a configuration.
type Part struct {
	Name string
	// ChainID is zero for a part that is no chain's.
	ChainID uint64
	Digest  uint64
}

// Digest returns the digest of one of parts, or zero if there is no such part.
func Digest(parts []Part, name string, chainID uint64) uint64 {
	for _, part := range parts {
		if part.Name == name && part.ChainID == chainID {
			return part.Digest
		}
	}
	return 0
}

// ChainRules is what a leader must know of a chain, even if its own file lacks it.
type ChainRules struct {
	ID       uint64
	Finality Finality
	// Profile is a chain.Profile as JSON.
	Profile []byte
	// Guard, unless zero, is where the calls of the Guarded entries go.
	Guard   common.Address
	Guarded []GuardedEntry
	// Updated lists the feeds that have an update call. One without an ID stands for all of its source's.
	Updated []order.Feed
	// Policy is a policy.Rules as JSON. Builds of version 6 leave it out.
	Policy []byte
}

// GuardedEntry is the functions of an allow entry. Without selectors it stands for all.
type GuardedEntry struct {
	To        common.Address
	Selectors [][4]byte
	Batched   bool
	// RevertsWithoutGas comes from no build of version 7.
	RevertsWithoutGas bool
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

// Placement says how a cluster is divided, as one shard sees it.
type Placement struct {
	Shard, Shards int
	Keys          []KeyPlace
}

// KeyPlace is the shard that owns a signer address.
type KeyPlace struct {
	Address common.Address
	Shard   int
}

// Contradiction returns how a configuration goes against what is recorded by the shard that it takes
// for this one, or nil. A key that only one of them lists is no contradiction.
func (c *Configuration) Contradiction(shard int, recorded *Placement) error {
	switch {
	case c.Placement.Shards != recorded.Shards:
		return fmt.Errorf("the configuration has shards = %d, but the cluster has %d: the count cannot change", c.Placement.Shards, recorded.Shards)
	case shard != recorded.Shard:
		return fmt.Errorf("the configuration puts a store of shard %d in shard %d: a store cannot change shards", recorded.Shard, shard)
	}
	owners := recorded.ShardOf()
	for _, key := range c.Placement.Keys {
		if owner, known := owners[key.Address]; known && owner != key.Shard {
			return fmt.Errorf("the configuration puts key %s in shard %d, but its journal is in shard %d: a key cannot change shards", key.Address, key.Shard, owner)
		}
	}
	return nil
}

// ShardOf returns each key's shard.
func (p *Placement) ShardOf() map[common.Address]int {
	shards := make(map[common.Address]int, len(p.Keys))
	for _, key := range p.Keys {
		shards[key.Address] = key.Shard
	}
	return shards
}

// Standing is what a leader holds nodes' configurations against. It answers a node's first report, and
// is sent again when it changes.
type Standing struct {
	// Placement is the ledger's.
	Placement Placement
	// Parts has the digest that most nodes have of each part.
	Parts []Part
	// NamedOnly lists the keys that some node's file keeps for the orders which name them.
	NamedOnly []common.Address
	// OddTokens has the digests of the executors' token files that most executors do not share.
	OddTokens []uint64
	// Version is the shard's. Leaders of version 6 leave it zero.
	Version uint8
}

// The parts of a configuration.
const (
	PartKeys   = "keys"
	PartNodes  = "nodes"
	PartTuning = "tuning"
	// PartRevoked is left out while it is empty.
	PartRevoked = "revoked certificates"
	// PartSource is followed by a source's name.
	PartSource = "source "
	// PartNamedOnly is followed by the address of a key that is kept for the orders which name it.
	PartNamedOnly = "named_only of "
	// Each chain has the rest.
	PartAllow    = "allow list"
	PartCeilings = "ceilings"
	PartFinality = "finality"
	PartProfile  = "other settings"
	// PartGuard is left out of a chain that names none.
	PartGuard = "guard"
	// PartRelays says only that a chain lists some.
	PartRelays = "relays"
)

// The warnings about a node's files.
const (
	// ConfigDiffers means that a part of a node's configuration is not what most nodes have.
	ConfigDiffers WarningKind = "config_differs"
	// ConfigMisplaced means that a node serves nothing, as its shards or its placement of keys are wrong.
	ConfigMisplaced WarningKind = "config_misplaced"
	// ConfigNotLoaded means that a node's file has a mistake, so the one before stays in force.
	ConfigNotLoaded WarningKind = "config_not_loaded"
	// ConfigNeedsRestart means that a node's file has a change that only a restart puts in force.
	ConfigNeedsRestart WarningKind = "config_needs_restart"
	// TokensDamaged means that an executor's token file is missing or empty, or has lines that do not count.
	TokensDamaged WarningKind = "tokens_damaged"
)
