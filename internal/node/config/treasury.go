package config

import (
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/policy"
)

// TopUpFile is a [chain.top_up] table.
type TopUpFile struct {
	// Below is the balance that a key should never fall under, such as "0.5 ether".
	Below Amount `toml:"below"`
	// Target is the balance that a top-up leaves, besides what the key is about to spend.
	Target Amount `toml:"target"`
	// DailyCap is the most that top-ups may move on this chain in any 24 hours. Shards share it equally.
	DailyCap Amount `toml:"daily_cap"`
}

// treasuries gives each chain's policy the treasury keys, and its amounts.
func (c *checker) treasuries(f *File, cluster *Cluster) {
	var keys policy.Treasury
	inShard := map[int]bool{}
	for i, key := range f.Keys {
		if !key.Treasury {
			keys.Payees = append(keys.Payees, common.Address(key.Address))
			continue
		}
		place := table("key", i, "")
		hasPayee := slices.ContainsFunc(f.Keys, func(other KeyFile) bool { return other.Shard == key.Shard && !other.Treasury })
		c.require(hasPayee, place, "treasury: shard %d has no other key, so its orders would never be signed", key.Shard)
		c.require(!inShard[key.Shard], place, "treasury: shard %d has one already", key.Shard)
		keys.Keys, inShard[key.Shard] = append(keys.Keys, common.Address(key.Address)), true
	}
	slices.SortFunc(keys.Keys, common.Address.Cmp)
	for i := range f.Chains {
		rules := &cluster.Chains[i].Policy.Treasury
		if len(keys.Keys) > 0 {
			*rules = keys
		}
		amounts := f.Chains[i].TopUp
		if amounts == nil {
			continue
		}
		place := table("chain", i, strconv.FormatUint(f.Chains[i].ID, 10)) + ": [chain.top_up]"
		for shard := range cluster.Shards {
			c.require(inShard[shard], place, "shard %d has no treasury; add one with `kestrel key add --treasury --shard %[1]d`", shard)
		}
		rules.Below, rules.Target = amounts.Below.Wei, amounts.Target.Wei
		rules.DailyCap.Div(&amounts.DailyCap.Wei, uint256.NewInt(uint64(cluster.Shards)))
		least := leastBalance(&cluster.Chains[i])
		c.require(!rules.Below.Lt(least), place, "below: must be at least %s wei, or a key could be too poor to send, and not be topped up", least.Dec())
		c.require(rules.Target.Gt(&rules.Below), place, "target: must be more than below")
		c.require(!rules.DailyCap.Lt(&rules.Target), place, "daily_cap: must be at least target for each shard, or no empty key could be filled")
	}
}

// leastBalance is twice what a bare no-op may cost. A lane keeps the price of one, with its mark, in reserve.
func leastBalance(chain *Chain) *uint256.Int {
	wei := new(uint256.Int).Mul(uint256.NewInt(params.TxGas), uint256.NewInt(chain.Policy.Ceilings.Noop))
	wei.AddUint64(wei, chain.L1FeeReserve)
	return wei.Add(wei, wei)
}

// Senders returns the addresses that may send clients' orders, which are all but the treasuries'.
func (c *Cluster) Senders() []common.Address {
	return slices.DeleteFunc(c.Addresses(), c.IsTreasury)
}

// IsTreasury reports whether a key is one, which it is on every chain or on none.
func (c *Cluster) IsTreasury(key common.Address) bool { return c.Chains[0].Policy.Treasury.Has(key) }
