package soak

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// noopCeiling is the default noop_fee_ceiling. Base's is 50 gwei, where a call may pay 20.
func (c Chain) noopCeiling() uint64 {
	if c.ID == fullChain {
		return c.Ceiling * 5 / 2
	}
	return 2 * c.Ceiling
}

// judgeGaps requires each nonce to be used within gapLimit of its signing, however many stood before it.
func (c *court) judgeGaps() {
	reopenings, lastMined := c.reopenings(), map[common.Address]int64{}
	for _, b := range c.canonical {
		for _, r := range b.mined {
			from, since := r.tx.from, c.signed[r.tx.slot]
			// A reorg gives a line new time, but no nonce may stand first for longer than the limit.
			if earlier, _ := slices.BinarySearch(reopenings[from], b.Time); earlier > 0 {
				since = max(since, min(reopenings[from][earlier-1], lastMined[from]))
			}
			// The first of a block is its lane's oldest there.
			if lastMined[from] != b.Time && b.Time-since > int64(5*time.Second) {
				gap := c.counted(since, b)
				if c.measure("longest gap", gap); gap > gapLimit {
					c.breaks("long_gap", "nonce %d of %s on chain %d was open from %s to %s", r.tx.nonce, from, c.ID, clock(since), clock(b.Time))
				}
			}
			lastMined[from] = b.Time
		}
	}
}

// reopenings returns the times at which reorgs took each sender's transactions off the chain, in order.
func (c *court) reopenings() map[common.Address][]int64 {
	times := map[common.Address][]int64{}
	for _, b := range c.blocks {
		if b.Number < uint64(len(c.canonical)) && c.canonical[b.Number] != b {
			for _, r := range b.mined {
				times[r.tx.from] = append(times[r.tx.from], c.canonical[b.Number].Time)
			}
		}
	}
	for _, list := range times {
		slices.Sort(list)
	}
	return times
}

// counted returns how much of the time until a block counts towards gapLimit. A policy that forbids calls still allows no-ops.
func (c *court) counted(from int64, last *block) (counted time.Duration) {
	for n := last.Number; n > 0 && c.canonical[n].Time > from; n-- {
		b, start := c.canonical[n], max(from, c.canonical[n-1].Time)
		if b.BaseFee <= c.noopCeiling() && !c.faulted(start, b.Time, func(f Fault) bool { return f.Blocking && !f.Forbids }) {
			counted += time.Duration(b.Time - start)
		}
	}
	return counted
}
