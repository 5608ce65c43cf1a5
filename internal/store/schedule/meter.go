package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// lead is the most that is signed beyond the next block, to cover the time from seeing one block to
	// having new transactions in the pool.
	lead = 750 * time.Millisecond
	// A slow block leaves time for that. Only a spareBlock is then signed beyond it, in place of what a builder passes
	// over, since what a block leaves out must be signed again if tips rise.
	spareBlock = 1.0 / 16
	// Where others bid, tips move, and what is signed ahead passes later orders or is signed again. So the lead is then
	// under a block, or leadCycles times what a batch takes, if endpoints are far away.
	leadCycles = 4
	// deadlineBlocks and deadlineSlack are what an order needs from its turn to a block, with room to spare.
	deadlineBlocks = 3
	deadlineSlack  = time.Second
)

// meter spends a shard's part of the market's budget.
type meter struct {
	// share is the part that is this shard's. It follows from what it and the others used of the last block.
	share, ownGas, otherShardsGas float64
	// allowance is the gas that each priority may still be handed before another block is seen.
	allowance [order.Priorities]float64
	// pressedUntil, unless zero, is the latest deadline that the budget would make an order miss.
	pressedUntil order.Time
}

// refill grants one block's budget. Shards need no messages: each takes an equal part, or all that the others left.
func (t *meter) refill(m *market) {
	t.share = 1
	t.otherShardsGas = 0
	if m.last.OtherShards > 0 {
		t.otherShardsGas = max(float64(m.last.OurGas)-t.ownGas, 0)
		t.share = max(1/float64(m.last.OtherShards+1), 1-t.otherShardsGas/m.budget(order.Normal))
	}
	for _, p := range serviceOrder {
		// What was overspent or left over counts for one more block.
		budget := t.share * m.budget(p)
		t.allowance[p] = budget + min(max(t.allowance[p], -budget), budget)
	}
}

func (t *meter) spend(gas float64) {
	for p := range t.allowance {
		t.allowance[p] -= gas
	}
}

// usage is what a chain's lanes have in hand, and signed but not yet seen mined.
type usage struct {
	// gas leaves out the lanes that are blocked, since none of theirs is about to be mined, unless a pool is only being refilled.
	gas, urgentGas float64
	// orders counts a carrier as one. blocked are those of them whose gas is left out.
	orders, blocked int
	// working counts lanes, and faltering those that soon will again.
	working, faltering int
}

func (u *usage) add(gas float64, urgent bool) {
	u.gas += gas
	if urgent {
		u.urgentGas += gas
	}
}

func (c *Chain) survey() usage {
	u := usage{orders: c.out}
	for _, ln := range c.lanes {
		u.orders += ln.state.Unmined()
		if all, urgent := ln.unminedGas(); (ln.Health != wire.Stuck || ln.flowing && ln.falters()) && ln.Health != wire.FeesTooHigh && ln.Health != wire.Unfunded {
			u.gas, u.urgentGas = u.gas+all, u.urgentGas+urgent
		} else {
			u.blocked += ln.state.Unmined()
		}
		if ln.batch != nil {
			u.add(ln.batch.gas, !ln.batch.slow)
			u.orders -= ln.batch.sharing()
		}
		for _, b := range ln.aside {
			u.add(b.gas, !b.slow)
			u.orders -= b.sharing()
		}
		if ln.batch != nil || ln.working() {
			u.working++
		} else if ln.falters() {
			u.faltering++
		}
	}
	return u
}

// depth is the most gas that may be signed and unmined, when a block may have this much.
func (c *Chain) depth(perBlock float64) float64 {
	if c.profile.SlowBlocks() {
		return c.meter.share * perBlock * (1 + spareBlock)
	}
	beyond := lead
	if len(c.market.last.Bids) > 0 {
		beyond = min(max(c.profile.BlockTime*3/4, leadCycles*c.cycle), lead)
	}
	return c.meter.share * perBlock * (1 + float64(beyond)/float64(max(c.profile.BlockTime, time.Millisecond)))
}

// quickDepth is depth, or twice that while full blocks come early. As much time must then be covered at twice the rate.
func (c *Chain) quickDepth(perBlock float64) float64 {
	if c.timer.hurries() {
		return 2 * c.depth(perBlock)
	}
	return c.depth(perBlock)
}

// admits reports whether the budget lets a priority have another order, if it may go over by loan.
func (c *Chain) admits(p order.Priority, u usage, loan float64) bool {
	if c.OnlyUrgent && p != order.Urgent || !c.takesInTime(p, u) {
		return false
	}
	if !c.market.known() {
		return true
	}
	budget, limit := c.market.budget(p), c.market.Limit
	switch {
	case p == order.Urgent: // Half of this is theirs, however much the rest have turned out to need.
		return min(u.gas, u.urgentGas+c.quickDepth(limit)) < 2*c.quickDepth(limit)
	case c.market.underCeiling(p, c.meter.share, c.shards) <= u.gas-u.urgentGas:
		return false
	case budget < limit && c.meter.allowance[p] <= -loan && (c.profile.EmptyBlocks || u.gas > 0):
		return false // It waits for the next block's budget, unless only a transaction would bring that block.
	case c.meter.pressedUntil != 0: // Orders that skip the budget must not use up the depth of those that keep to it.
		budget = limit
	}
	// Urgent orders that wait for a better lane have the first claim on the depth.
	return u.gas+float64(c.lines[order.Urgent].ready)*c.functions.typical() < c.quickDepth(budget)+loan
}

// exception returns an order that goes although the budget is spent, or nil, and whether it is charged to the next block's.
func (c *Chain) exception(u usage) (t *Ticket, charged bool) {
	if c.OnlyUrgent {
		return nil, false
	}
	// A flood takes each block's budget at once. Whoever comes later may borrow, and so need not wait a block for a turn.
	loan := ownShare * c.market.Target * c.meter.share
	if t := c.lines[order.Normal].newcomer(); t != nil && c.admits(order.Normal, u, loan) {
		return t, true
	}
	if first, ok := c.deadlines.Min(); ok && first.at <= c.meter.pressedUntil && u.gas < c.quickDepth(c.market.Limit) && c.takesInTime(order.Normal, u) {
		return first.ticket, false
	}
	return nil, false
}

// reviewDeadlines finds the orders that the budget would not reach in time, and that full blocks soon
// would not either. It looks at every doubling of the queue, so it allows each twice the time.
func (c *Chain) reviewDeadlines(now order.Time) {
	c.meter.pressedUntil = 0
	slowest := order.Normal
	if c.lines[order.Low].ready > 0 {
		slowest = order.Low
	}
	slack := deadlineBlocks*c.profile.BlockTime + deadlineSlack
	metered := c.timeFor(c.ready(), slowest)
	for count := 1; c.market.known() && count < 2*c.deadlines.Len(); count *= 2 {
		d, _ := c.deadlines.GetAt(min(count, c.deadlines.Len()) - 1)
		if d.at.Sub(now) < slack+min(metered, c.timeFor(2*count, order.Urgent)) {
			c.meter.pressedUntil = d.at
		}
	}
}

// leastWait is how soon a block can take an order that is signed now. A block is seen some time after it was made, so
// the last one's timestamp counts if it is earlier.
func (c *Chain) leastWait(now Clock) time.Duration {
	if !c.profile.EmptyBlocks {
		return c.cycle
	}
	age := max(now.Monotonic-c.pricedAt, now.Wall.Std().Sub(time.Unix(int64(c.market.last.Time), 0)))
	return max(c.profile.BlockTime-age, c.cycle)
}

// queueWait is how much longer than leastWait an order may need in a backlog, behind what is signed already, with a margin. The first in line
// is then always about to expire, so an estimate that is too short turns much of each block into no-ops.
func (c *Chain) queueWait(p order.Priority, u usage) time.Duration {
	if !c.backlog || !c.market.known() || p == order.Urgent {
		return 0
	}
	// Only whole blocks count, since all of the first budget lands in the block that leastWait waits for.
	return lead + time.Duration(u.gas/(c.meter.share*c.market.budget(order.Normal)))*c.profile.BlockTime
}
