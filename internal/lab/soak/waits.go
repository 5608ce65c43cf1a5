package soak

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
)

// waitLimit is how long an order that nothing holds back may stay unsigned. A gap in its lane may take as long.
const waitLimit = gapLimit

// judgeWaits requires each such order to be signed in time, during trading and in the drain after it.
func (c *court) judgeWaits() {
	free := c.freeTime()
	freeBy := func(t int64) time.Duration {
		n, _ := slices.BinarySearchFunc(c.canonical, t, func(b *block, t int64) int { return cmp.Compare(b.Time, t) })
		return free[min(n, len(free)-1)]
	}
	for _, o := range c.Orders {
		if o.ChainID != c.ID || o.Accepted == 0 || !slices.Contains([]kind{plain, estimated, repeated, flood, urgent}, o.Kind) {
			continue
		}
		until := o.CancelSent
		for _, t := range c.stories[o.N].calls {
			until = min(cmp.Or(until, c.signedAt(t)), c.signedAt(t))
		}
		if until <= o.Accepted {
			continue
		}
		waited := freeBy(until) - freeBy(o.Accepted)
		if c.measure(fmt.Sprint("longest wait unsigned on ", c.ID), waited); waited > waitLimit {
			c.fails(o, "left_waiting", "it was unsigned until %s, for %s of which the chain had room", clock(until), waited)
		}
	}
}

// freeTime adds up, to each block, the time that counts against Kestrel.
func (c *court) freeTime() []time.Duration {
	free := make([]time.Duration, len(c.canonical))
	for n := 1; n < len(free); n++ {
		b := c.canonical[n]
		free[n] = free[n-1] + time.Duration(float64(c.owed(c.canonical[n-1].Time, b))*c.unused(b))
	}
	return free
}

// unused returns the part of a block's time that counts. The full chain has less room than orders, so its queue may be long.
// But a quarter of each block's target is always Kestrel's, and what it leaves of that counts.
func (c *court) unused(b *block) float64 {
	if c.ID != fullChain {
		return 1
	}
	ours, share := 0.0, float64(market.Base.Sized(fullChainGas).Target)/4
	for _, r := range b.mined {
		if r.tx.order != notOurs {
			ours += heavyGas
		}
	}
	return max(1-ours/share, 0)
}
