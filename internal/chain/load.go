package chain

import (
	"cmp"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxBids is how many steps others' tips are merged into. A tip read from them at some depth
// of gas is then one that was paid at most a step deeper.
const maxBids = 32

// Payment is the gas that a mined transaction used, and the wei that it paid for each.
type Payment struct {
	From       common.Address
	Gas, Price uint64
}

// LoadOf measures a block. signers are this shard's keys, and shardOf has those of the other shards.
func LoadOf(block Head, payments []Payment, signers map[common.Address]bool, shardOf map[common.Address]int) *wire.Load {
	load := &wire.Load{Block: block.Number, Time: block.Time, BaseFee: block.BaseFee, GasLimit: block.GasLimit, GasUsed: block.GasUsed}
	var bids []wire.Bid
	var shards []int
	var ownGas uint64
	for _, p := range payments {
		tip := p.Price - min(p.Price, block.BaseFee)
		switch shard, ours := shardOf[p.From]; {
		case signers[p.From]:
			load.OurGas, ownGas = load.OurGas+p.Gas, ownGas+p.Gas
		case ours:
			if len(shards) == 0 || tip < load.ShardsTip {
				load.ShardsTip = tip
			}
			load.ShardsTop = max(load.ShardsTop, tip)
			load.OurGas += p.Gas
			if !slices.Contains(shards, shard) {
				shards = append(shards, shard)
			}
		case p.Gas > 0:
			bids = append(bids, wire.Bid{Tip: tip, Gas: p.Gas})
		}
	}
	if ownGas > load.OurGas/2 { // They got in only what they had raised past this shard's tip. To match that would be to bid against ourselves.
		load.ShardsTip = 0
	}
	// Under some forks, receipts add up to more than the header shows.
	load.OurGas, load.OtherShards, load.Bids = min(load.OurGas, load.GasUsed), len(shards), merged(bids)
	return load
}

// Cheaper reports whether one account of a block has its gas cost less than another does. Either may be nil.
// One that has no prices for others' gas is never the cheaper, since some nodes' receipts lack them.
func Cheaper(a, b *wire.Load) bool {
	if a == nil || b == nil {
		return false
	}
	tips := func(l *wire.Load) (sum float64) {
		for _, bid := range l.Bids {
			sum += float64(bid.Tip) * float64(bid.Gas)
		}
		return sum
	}
	return cmp.Or(cmp.Compare(a.BaseFee, b.BaseFee), cmp.Compare(cmp.Or(tips(a), math.Inf(1)), cmp.Or(tips(b), math.Inf(1)))) < 0
}

// merged sorts bids, the highest first, and joins neighbours under their lowest tip.
func merged(bids []wire.Bid) (steps []wire.Bid) {
	slices.SortFunc(bids, func(a, b wire.Bid) int { return cmp.Compare(b.Tip, a.Tip) })
	var total uint64
	for _, bid := range bids {
		total += bid.Gas
	}
	for _, bid := range bids {
		if last := len(steps) - 1; last >= 0 && (steps[last].Tip == bid.Tip || steps[last].Gas <= total/maxBids) {
			steps[last] = wire.Bid{Tip: bid.Tip, Gas: steps[last].Gas + bid.Gas}
		} else {
			steps = append(steps, bid)
		}
	}
	return steps
}
