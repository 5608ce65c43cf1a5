package dst

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// feeDenominator is EIP-1559's: a full block lifts the base fee by an eighth, and an empty one lowers it by as much.
	feeDenominator = 8
	// bidsPerBlock is how many outside transactions would fill a block.
	bidsPerBlock = 10
)

// crowd is everyone else who uses a chain. Only a chain with a crowd has a base fee that follows its blocks' gas.
type crowd struct {
	// demand is the share of a block's target that they use at the lowest base fee. Each doubling of
	// the fee divides it by 2 to the power of elasticity.
	demand, elasticity float64
	// tip is their median.
	tip uint64
	// rush multiplies both demand and tip.
	rush float64
}

// bid is an outside transaction. One that a block leaves out is withdrawn.
type bid struct {
	tip, gas uint64
	arrived  time.Duration
}

// crowded gives a chain small blocks, of so many trades, and a crowd that bids for them.
func (c *modelChain) crowded(trades uint64, demand, elasticity float64) {
	c.capacity = trades * tradeGas
	c.gasLimit, c.crowd = c.capacity, &crowd{demand: demand, elasticity: elasticity, tip: 2 * usualTip, rush: 1}
}

// liftAfter is how many times the lowest base fee the block after parent costs.
func (c *modelChain) liftAfter(parent *block) float64 {
	if c.crowd == nil || parent == nil {
		return 1
	}
	target := float64(parent.GasLimit) / 2
	return min(max(parent.lift*(1+(float64(parent.GasUsed)-target)/target/feeDenominator), 1), 1e6)
}

func (c *modelChain) feeAfter(parent *block) uint64 {
	return uint64(float64(c.baseFee) * c.liftAfter(parent))
}

// drawBids returns what the crowd offers a block, in the order in which miners take it.
func (c *modelChain) drawBids(b *block) (bids []bid) {
	if c.crowd == nil {
		return nil
	}
	w, size := c.w, b.GasLimit/bidsPerBlock
	wanted := c.crowd.demand * c.crowd.rush * (0.5 + w.rand.Float64()) * math.Pow(b.lift, -c.crowd.elasticity)
	for range min(int(wanted*bidsPerBlock/2+w.rand.Float64()), 3*bidsPerBlock) {
		tip := float64(c.crowd.tip) * c.crowd.rush * math.Exp2(4*w.rand.Float64()-2)
		bids = append(bids, bid{tip: max(uint64(tip), c.tipFloor), gas: size, arrived: w.now - w.upTo(c.BlockTime)})
	}
	slices.SortFunc(bids, c.compareBids)
	return bids
}

// compareBids puts first what miners take first: the earliest on a sequencer, and elsewhere the highest tip.
func (c *modelChain) compareBids(a, b bid) int {
	if c.sequencer {
		return cmp.Compare(a.arrived, b.arrived)
	}
	return cmp.Or(cmp.Compare(b.tip, a.tip), cmp.Compare(a.arrived, b.arrived))
}

// fill gives a block the best bids that fit. A key's transactions bid one after another, and the first
// that does not fit ends its turn.
func (c *modelChain) fill(b *block) {
	outside := c.drawBids(b)
	var next []*transaction
	for key := range c.w.keys {
		if tx := c.choose(b, key); tx != nil {
			next = append(next, tx)
		}
	}
	bidOf := func(tx *transaction) bid { return bid{b.tip(tx), tx.fees.Gas, tx.arrived} }
	for len(next)+len(outside) > 0 && (c.mostMined == 0 || len(b.receipts) < c.mostMined) {
		slices.SortStableFunc(next, func(x, y *transaction) int { return c.compareBids(bidOf(x), bidOf(y)) })
		if len(next) == 0 || len(outside) > 0 && c.compareBids(outside[0], bidOf(next[0])) <= 0 {
			if b.GasUsed+outside[0].gas <= b.GasLimit {
				b.bids, b.GasUsed = append(b.bids, outside[0]), b.GasUsed+outside[0].gas
			}
			outside = outside[1:]
			continue
		}
		tx := next[0]
		if next = next[1:]; b.GasUsed+tx.fees.Gas > b.GasLimit {
			c.w.counts["transactions left out of a full block"]++
			continue
		}
		b.include(tx)
		if tx = c.choose(b, keyOf(tx.from)); tx != nil {
			next = append(next, tx)
		}
	}
}

// rushIn has the crowd want several times what blocks hold, at as many times its usual tips.
func rushIn(w *world, c *modelChain) {
	if c.crowd != nil {
		change(w, &c.crowd.rush, pick[float64](w, 4, 10, 50), 1)
	}
}
