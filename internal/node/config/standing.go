package config

import (
	"errors"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Configuration returns what the node tells a shard of the configuration in force.
func (n *Node) Configuration(shard int) *wire.Configuration {
	told := n.revision().told
	told.Placement.Shard, told.Tokens = shard, n.TokensDigest.Load()
	if n.role == pki.Signer && told.Placement.Shards > 1 {
		told.Ceded = n.ceded(told.Placement)
	}
	return &told
}

// ceded returns the keys of a shard that every other shard has recorded as that one's.
func (n *Node) ceded(placement wire.Placement) (keys []common.Address) {
	n.mu.Lock()
	defer n.mu.Unlock()
	others := map[wire.KeyPlace]int{}
	for shard, standing := range n.standings {
		if shard != placement.Shard && standing.Placement.Shard == shard {
			for _, key := range standing.Placement.Keys {
				others[key]++
			}
		}
	}
	for _, key := range placement.Keys {
		if key.Shard == placement.Shard && others[key] == placement.Shards-1 {
			keys = append(keys, key.Address)
		}
	}
	return keys
}

// Heard takes what the node's shard of this number holds configurations against.
func (n *Node) Heard(shard int, standing *wire.Standing) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.standings == nil {
		n.standings = map[int]*wire.Standing{}
	}
	n.standings[shard] = standing
	n.checkPlacement()
}

// checkPlacement and contradiction need the lock.
func (n *Node) checkPlacement() {
	err := n.contradiction(&n.revision().told)
	if former := n.misplaced.Swap(&err); err != nil && (former == nil || *former == nil) {
		n.Log.Error("this node serves nothing until its configuration is mended", "error", err)
	}
}

func (n *Node) contradiction(told *wire.Configuration) error {
	for _, shard := range slices.Sorted(maps.Keys(n.standings)) {
		if err := told.Contradiction(shard, &n.standings[shard].Placement); err != nil {
			return err
		}
	}
	return nil
}

// Misplaced returns how the node's shards or placement of keys go against what some shard has
// recorded, or nil. Such a node must serve nothing.
func (n *Node) Misplaced() error {
	if err := n.misplaced.Load(); err != nil {
		return *err
	}
	return nil
}

// IsNamedOnly reports whether a key is kept for the orders that name it, by this node's file or any other that a shard has told of.
func (n *Node) IsNamedOnly(key common.Address) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, standing := range n.standings {
		if slices.Contains(standing.NamedOnly, key) {
			return true
		}
	}
	return slices.Contains(n.Current().NamedOnly, key)
}

// MayHaveOddTokens reports whether some shard has said that most executors do not have this one's tokens, or none has spoken yet.
func (n *Node) MayHaveOddTokens() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, standing := range n.standings {
		if slices.Contains(standing.OddTokens, n.TokensDigest.Load()) {
			return true
		}
	}
	return len(n.standings) == 0
}

var (
	errNoSource   = errors.New("it is not in the executor's configuration")
	errOddUpdates = errors.New("its update calls in the executor's configuration are not those of most nodes")
)

// SourceURL returns where an executor fetches a source's bytes, or why it must not. Without the update calls that most
// nodes have, it would fire stops and trade on a stale stored price, and no signer could tell. See journal/carried-sources.md.
func (n *Node) SourceURL(name string) (string, error) {
	source := n.Current().Source(name)
	if source == nil {
		return "", errNoSource
	}
	if n.isOutvoted(wire.PartSource + name) {
		return "", errOddUpdates
	}
	return source.URL, nil
}

// isOutvoted reports whether another form of a part prevails in some shard, and this node's in none.
func (n *Node) isOutvoted(part string) (outvoted bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	own := wire.Digest(n.revision().told.Parts, part, 0)
	for _, standing := range n.standings {
		usual := wire.Digest(standing.Parts, part, 0)
		if usual == own {
			return false
		}
		outvoted = outvoted || usual != 0
	}
	return outvoted
}

// SharesPolicy reports whether most of a shard's nodes have this one's policy for an order's chain and its
// sources, or lack them as it does. It is true while the shard has said nothing.
func (n *Node) SharesPolicy(shard int, spec *order.Spec) bool {
	n.mu.Lock()
	standing := n.standings[shard]
	n.mu.Unlock()
	own := n.revision().told.Parts
	shares := func(part string, chainID uint64) bool {
		return standing == nil || wire.Digest(own, part, chainID) == wire.Digest(standing.Parts, part, chainID)
	}
	for feed := range spec.Feeds() {
		if !shares(wire.PartSource+feed.Source, 0) {
			return false
		}
	}
	return shares(wire.PartAllow, spec.ChainID) && shares(wire.PartCeilings, spec.ChainID) && shares(wire.PartGuard, spec.ChainID)
}
