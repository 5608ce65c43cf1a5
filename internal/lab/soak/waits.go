package soak

import (
	"cmp"
	"fmt"
	"slices"
	"time"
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

// freeTime adds up, to each block, the time that counts against Kestrel. The full chain has less room than orders, so its queue
// may be long. Only its blocks without any of them count.
func (c *court) freeTime() []time.Duration {
	free := make([]time.Duration, len(c.canonical))
	for n := 1; n < len(free); n++ {
		b := c.canonical[n]
		if free[n] = free[n-1]; c.ID != fullChain || !slices.ContainsFunc(b.mined, func(r receipt) bool { return r.tx.order != notOurs }) {
			free[n] += c.owed(c.canonical[n-1].Time, b)
		}
	}
	return free
}
