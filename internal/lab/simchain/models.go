package simchain

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
)

// Models lists the names that Model takes.
var Models = []string{"ethereum", "base", "arbitrum", "arbitrum-async", "nitro", "bsc", "9001-cut"}

var modelRules = []market.Rules{market.Ethereum, market.Base, market.Arbitrum, market.Nitro, market.BSC, market.Cut9001}

// arbitrumHeaderGas is the gas limit in Arbitrum's headers. It says nothing of what a block holds.
const arbitrumHeaderGas = 1 << 50

// Model returns a chain that has a real one's ID, room, fee rule, pool and finality, and other users who bid for the
// room. 9001-cut is the default chain 9001 with a tenth of its room, and no other users.
func Model(name string) (Config, error) {
	var c Config
	switch name {
	case "ethereum":
		c = modelOf(1, market.Ethereum, 64)
		// The pool is full of other people's transactions, so a sender has only the places that geth guarantees.
		c.Pool.PerSender = market.Ethereum.PerSender
	case "base":
		c = modelOf(8453, market.Base, 6000)
		c.Pool.PerSender, c.Pool.Private, c.L1FeePerByte = market.Base.PerSender, true, 20_000_000
	case "arbitrum", "arbitrum-async", "nitro":
		rules := market.Arbitrum
		if name == "nitro" {
			rules = market.Nitro
		}
		c = modelOf(42161, rules, 3600)
		c.ExtraGas = 3000
		c.Pool = PoolConfig{
			Size: 1024, Gapped: 1024, GappedPerSender: 1024, Private: true,
			Sequencer: true, Auction: true, GapWait: Duration(time.Second), Answer: AnswerMined,
		}
		if name != "arbitrum" {
			c.Pool.Answer = AnswerAtOnce
		}
	case "bsc":
		c = modelOf(56, market.BSC, 2)
		c.Pool.PerSender = market.BSC.PerSender
	case "9001-cut":
		c = modelOf(9001, market.Cut9001, Default(9001).FinalityDepth)
		c.Market.Shape = market.Empty
	default:
		return c, fmt.Errorf("there is no model chain %q: use %s", name, strings.Join(Models, ", "))
	}
	return c, nil
}

func modelOf(chainID uint64, rules market.Rules, finalityDepth uint64) Config {
	c := Default(9001)
	c.ChainID, c.Seed, c.Model, c.Market = chainID, chainID, rules.Name, market.Spec{Seed: chainID, Shape: market.Steady}
	c.BlockTime, c.GasLimit, c.BaseFee, c.TipFloor = Duration(rules.BlockTime), rules.Limit, rules.Floor, rules.MinTip
	c.FinalityDepth, c.StateBlocks = finalityDepth, max(c.StateBlocks, 2*finalityDepth)
	return c
}

// Rules returns the rules of the chain's model, with the block time, room and least prices that the chain has. They
// are zero if it has no model.
func (c Config) Rules() market.Rules {
	i := slices.IndexFunc(modelRules, func(rules market.Rules) bool { return rules.Name == c.Model })
	if i < 0 {
		return market.Rules{}
	}
	rules := modelRules[i].Sized(c.GasLimit)
	rules.BlockTime, rules.Floor, rules.MinTip = time.Duration(c.BlockTime), c.BaseFee, c.TipFloor
	return rules
}

// headerGas is the gas limit that a block's header shows.
func (c Config) headerGas(limit uint64) uint64 {
	switch c.Model {
	case market.Arbitrum.Name, market.Nitro.Name:
		return arbitrumHeaderGas
	case market.BSC.Name: // The twentieth that is reserved for payments goes unused.
		return limit * 20 / 19
	}
	return limit
}
