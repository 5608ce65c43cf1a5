package soak

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
)

// waitLimit is how long an order that nothing holds back may stay unsigned. A gap in its lane may take as long.
const waitLimit = gapLimit

// judgeWaits requires each such order to be signed in time, during trading and in the drain after it.
func (c *court) judgeWaits() {
	freeBy := c.freeBy()
	for _, o := range c.Orders {
		if o.ChainID != c.ID || o.Accepted == 0 || !slices.Contains([]kind{plain, estimated, repeated, flood, urgent, blocked}, o.Kind) {
			continue
		}
		until := o.CancelSent
		for _, t := range c.stories[o.N].calls {
			until = min(cmp.Or(until, c.signedAt(t)), c.signedAt(t))
		}
		from := o.Accepted
		if o.Kind == blocked {
			from = max(from, c.waveLowSince(until))
		}
		if until <= from {
			continue
		}
		waited := unsuspended(freeBy, c.suspensionsOf(o), from, until)
		if c.measure(fmt.Sprint("longest wait unsigned on ", c.ID), waited); waited > waitLimit {
			c.fails(o, "left_waiting", "it was unsigned until %s, for %s of which the chain had room", clock(until), waited)
		}
	}
}

// waveLowSince returns since when the wave had been low at a time.
func (c *court) waveLowSince(at int64) (since int64) {
	since = at
	for n := c.firstAfter(at) - 1; n >= 0 && c.canonical[n].fired; n-- {
		since = c.canonical[n].Time
	}
	return since
}

// firstAfter returns the number of the first canonical block that was made at a time or later.
func (c *court) firstAfter(at int64) int {
	n, _ := slices.BinarySearchFunc(c.canonical, at, func(b *block, at int64) int { return cmp.Compare(b.Time, at) })
	return n
}

// freeBy returns a function that gives the freeTime up to a time.
func (c *court) freeBy() func(int64) time.Duration {
	free := c.freeTime()
	return func(at int64) time.Duration { return free[min(c.firstAfter(at), len(free)-1)] }
}

// freeTime adds up, to each block, the time that counts against Kestrel.
func (c *court) freeTime() []time.Duration {
	free, budget := make([]time.Duration, len(c.canonical)), budget{Rules: fullChainRules, lowestFee: math.Inf(1)}
	for n := 1; n < len(free); n++ {
		b, unused := c.canonical[n], 1.0
		if c.ID == fullChain {
			unused = budget.unused(b, c.Ceiling)
		}
		free[n] = free[n-1] + time.Duration(float64(c.owed(c.canonical[n-1].Time, b))*unused)
	}
	return free
}

// maxFeeLift is how many times Kestrel's own gas may lift the full chain's base fee.
const maxFeeLift = 64

// blocksInFlight is over how many blocks the gas may be spread that is signed and not yet seen mined. All of it must fit under the ceiling.
const blocksInFlight = 10

// budget follows the gas that Kestrel is to put into each block of the full chain, whose queue may rightly be long.
type budget struct {
	market.Rules
	// added is at least the gas with which Kestrel has lifted the fee. No lift is from under lowestFee.
	added, lowestFee float64
}

// unused returns the part of its budget that Kestrel has left in the next block. That is whole blocks until it has lifted the fee as far as
// it may, and never less than a quarter of the target. It spends half of what is left in a block, and slows down in the last 5% before liftsTo.
func (g *budget) unused(b *block, ceiling uint64) float64 {
	ours, target, fee := 0.0, float64(g.Target), float64(max(b.BaseFee, 1))
	for _, r := range b.mined {
		if r.tx.order != notOurs {
			ours += heavyGas
		}
	}
	fold, share := target*float64(g.Denominator), target/4
	g.lowestFee = min(g.lowestFee, fee)
	g.added = min(g.added, fold*math.Log(fee/g.lowestFee))
	room := float64(g.Limit) - max(float64(b.GasUsed)-ours, 0)
	share = max(share, min((fold*math.Log(maxFeeLift)-g.added+target)/2, gasUnderCeiling(b.BaseFee, ceiling)/blocksInFlight, room))
	g.added = max(g.added+ours-target/4, 0)
	return max(1-ours/share, 0)
}
