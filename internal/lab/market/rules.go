// Package market is the other users of a model chain: how much gas they want, what they bid for it, and what that does
// to the base fee. Their demand is a function of the seed and the slot alone, so any sender can be replayed against it.
//
// It reads no clock, does no I/O, and shares nothing with the executor. Gas is in gas and prices are in wei.
package market

import (
	"math/bits"
	"time"
)

const (
	gwei = 1e9
	// maxFee keeps sums of prices within 64 bits.
	maxFee = 1e15
)

// Rules are one chain's capacity and fee rule. Each gives a block's room to the highest tips.
type Rules struct {
	Name      string
	BlockTime time.Duration
	// Limit is the most gas in a block. The base fee rises while blocks hold more than Target.
	Limit, Target uint64
	// Bytes, unless zero, is the most that the transactions of a block may come to.
	Bytes int
	// Eager admits a transaction of any size while the least one would fit, so that a block may pass Limit.
	// It also closes a block after one slot only if it is full, and otherwise after two.
	Eager bool
	// Denominator is EIP-1559's. Zero selects Arbitrum's backlogs.
	Denominator uint64
	// Floor is the lowest base fee, or zero if the chain has none, and MinTip the lowest tip that is mined.
	Floor, MinTip uint64
	// Ceiling is the base fee that a spike passes: the most that Kestrel pays for a call by default.
	Ceiling uint64
	// SpikeBlocks is how long a spike stays above that.
	SpikeBlocks int
	// PerSender is the most transactions that one sender can offer to one block.
	PerSender int
	// Missed is the chance that a slot has no block, and PassOver that a builder skips a transaction.
	Missed, PassOver float64
	// A cascade is Stops orders of OrderGas each.
	Stops    int
	OrderGas uint64
}

// The model chains.
var (
	Ethereum = Rules{
		Name: "ethereum", BlockTime: 12 * time.Second, Limit: 60e6, Target: 30e6, Denominator: 8,
		Floor: 0.01 * gwei, MinTip: 0.01 * gwei, Ceiling: 500 * gwei, SpikeBlocks: 10,
		PerSender: 16, Missed: 0.01, PassOver: 0.01, Stops: 1500, OrderGas: 300_000,
	}
	Base = Rules{
		Name: "base", BlockTime: 200 * time.Millisecond, Limit: 40e6, Target: 40_000_000 / 6, Denominator: 1250,
		Floor: 0.005 * gwei, MinTip: 0.001 * gwei, Ceiling: 20 * gwei, SpikeBlocks: 100, PerSender: 128, Stops: 11_279, OrderGas: 300_000,
	}
	Arbitrum = Rules{
		Name: "arbitrum", BlockTime: 250 * time.Millisecond, Limit: 32e6, Target: 15e6, Bytes: 95_000,
		Floor: 0.02 * gwei, Ceiling: 20 * gwei, SpikeBlocks: 10, PerSender: 64, Stops: 11_279, OrderGas: 300_000,
	}
	// Nitro is Arbitrum as its sequencer's source has it: four blocks a second, or eight full ones.
	Nitro = Rules{
		Name: "nitro", BlockTime: 125 * time.Millisecond, Limit: 32e6, Target: 7.5e6, Bytes: 95_000, Eager: true,
		Floor: 0.02 * gwei, Ceiling: 20 * gwei, SpikeBlocks: 20, PerSender: 64, Stops: 11_279, OrderGas: 300_000,
	}
	// BSC's limit is what is left of 55M once a twentieth is reserved for payments.
	BSC = Rules{
		Name: "bsc", BlockTime: 450 * time.Millisecond, Limit: 52.25e6, Target: 27.5e6, Denominator: 8,
		MinTip: 0.05 * gwei, Ceiling: 20 * gwei, PerSender: 200, Stops: 11_279, OrderGas: 300_000,
	}
	// Cut9001 is the default chain 9001, cut to room for 500 orders a second.
	Cut9001 = Rules{
		Name: "9001-cut", BlockTime: 250 * time.Millisecond, Limit: 10e6, Target: 5e6, Denominator: 8,
		Floor: 0.1 * gwei, MinTip: 0.001 * gwei, Ceiling: 50 * gwei, SpikeBlocks: 10, PerSender: 320, Stops: 20_000, OrderGas: 80_000,
	}
)

// Backlogged reports whether the base fee follows backlogs of gas, and not the last block alone.
func (r Rules) Backlogged() bool { return r.Denominator == 0 }

// Sized returns the rules with another limit, and the target in proportion.
func (r Rules) Sized(limit uint64) Rules {
	high, low := bits.Mul64(r.Target, limit)
	r.Target, _ = bits.Div64(high, low, r.Limit)
	r.Limit = limit
	return r
}

// backlogs are Arbitrum One's targets, in gas a second, and their windows in seconds.
var backlogs = [...]struct{ rate, window float64 }{
	{60e6, 9}, {41e6, 52}, {29e6, 329}, {20e6, 2105}, {14e6, 13485}, {10e6, 86400},
}

// price is all that the fee rule remembers.
type price struct {
	// BaseFee is that of the next block.
	BaseFee uint64
	backlog [len(backlogs)]float64
	unpaid  time.Duration // since the backlogs were last paid off
}

// after returns the price that follows a block which used this much gas.
func (p price) after(r *Rules, used uint64) price {
	if r.Floor == 0 {
		return p
	}
	if r.Backlogged() {
		return p.afterBacklogs(r, used)
	}
	step := func(gas uint64) uint64 {
		high, low := bits.Mul64(p.BaseFee, gas)
		change, _ := bits.Div64(high, low, r.Target)
		return change / r.Denominator
	}
	if used > r.Target {
		p.BaseFee = min(p.BaseFee+max(1, step(used-r.Target)), maxFee)
	} else {
		p.BaseFee = max(p.BaseFee-step(r.Target-used), r.Floor)
	}
	return p
}

// afterBacklogs is Arbitrum's rule. It pays backlogs off in whole seconds, and its exponential is a polynomial of
// degree four.
func (p price) afterBacklogs(r *Rules, used uint64) price {
	p.unpaid += r.BlockTime
	seconds, x := float64(p.unpaid/time.Second), 0.0
	p.unpaid %= time.Second
	for i, b := range backlogs {
		p.backlog[i] = max(0, p.backlog[i]+float64(used)-seconds*b.rate)
		x += p.backlog[i] / (b.rate * b.window)
	}
	p.BaseFee = uint64(min(float64(r.Floor)*(1+x*(1+x/2*(1+x/3*(1+x/4)))), maxFee))
	return p
}
