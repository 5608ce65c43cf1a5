package schedule

import (
	"math"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Our own gas raises the base fee, so it is rationed. Nobody can know what the fee would be without
// us. So the market counts the gas that we have added as a debt, and forgives whatever the fee does
// not show. journal/own-lift.md has the rules that lost to this one.

const (
	// ownShare of a block's target is ours at any price, so that others' demand cannot starve us.
	ownShare = 0.25
	// debtLifetime lets a lasting load through.
	debtLifetime = time.Hour
	// liftsTo is the part of the ceiling to which orders that are not urgent may lift the base fee. They would otherwise lock the urgent ones out.
	liftsTo = 0.96
	// A signed order may wait so many blocks, or so long if that is more, through no fault of its own.
	foresightBlocks, foresight = 3, 3 * time.Second
)

// market is what a chain's blocks have shown of its room and prices. It is a value, so that a copy can
// look ahead of the log.
type market struct {
	profile *chain.Profile
	// Debt is the part that outlasts a term.
	order.Debt
	// last is the newest load, unless that was in an earlier term.
	last wire.Load
	// idle means that no block has followed it for long, so nobody is bidding.
	idle bool
	// ceiling is the one for calls, or zero if that is not known.
	ceiling uint64
	// climb is the factor by which the base fee rose in that block, less one.
	climb float64
	chain.Capacity
}

func newMarket(profile *chain.Profile, saved order.Debt) market {
	return market{profile: profile, Debt: saved, Capacity: profile.FeeRule().Capacity(saved.GasLimit)}
}

// known reports whether any block's load has been seen. Until then nothing is held back.
func (m *market) known() bool { return m.GasLimit != 0 }

// followsBacklogs reports whether the base fee depends on more than the last block.
func (m *market) followsBacklogs() bool { return m.profile.FeeRule().Backlog != nil }

// see takes the next block.
func (m *market) see(load *wire.Load) {
	// A fee that does not fall after a block under its target is at a floor, where we lift nothing.
	floored := !m.followsBacklogs() && m.last.Block+1 == load.Block && float64(m.last.GasUsed) < m.Target && load.BaseFee >= m.last.BaseFee
	if floored || m.Anchor == 0 {
		m.forgive(load.BaseFee, load.Time)
	}
	m.climb = 0
	if m.last.BaseFee != 0 && load.BaseFee > m.last.BaseFee && m.last.Block+1 == load.Block {
		m.climb = min(float64(load.BaseFee)/float64(m.last.BaseFee)-1, maxClimb)
	}
	m.last, m.idle, m.GasLimit, m.BaseFee = *load, false, load.GasLimit, load.BaseFee
	m.Capacity = m.profile.FeeRule().Capacity(load.GasLimit)
	if !m.followsBacklogs() && m.known() { // The next block's fee follows from this header.
		m.BaseFee = uint64(float64(load.BaseFee) * (1 + (min(float64(load.GasUsed), m.Limit)-m.Target)/m.Fold))
	}
	debt := min(float64(m.Gas)+float64(load.OurGas)-ownShare*m.Target, m.Fold*math.Log(float64(m.BaseFee)/float64(m.Anchor)))
	if debt > 0 && load.Time-m.Since <= uint64(debtLifetime.Seconds()) { // A chain without a base fee gives NaN, and so no debt.
		m.Gas = uint64(debt)
	} else {
		m.forgive(m.BaseFee, load.Time)
	}
}

// feeToMeet is the base fee that an order's limit must cover. Lanes go by the head's, and the next may not fall as predicted.
func (m *market) feeToMeet() uint64 { return max(m.BaseFee, m.last.BaseFee) }

func (m *market) forgive(fee, at uint64) { m.Gas, m.Anchor, m.Since = 0, fee, at }

// headroom is the gas above the target that a priority may still add before it has lifted the fee as far as it may.
func (m *market) headroom(p order.Priority) float64 {
	switch {
	case p == order.Urgent || m.BaseFee == 0:
		return math.Inf(1)
	case p == order.Low:
		return -float64(m.Gas)
	}
	return m.Fold*math.Log(m.mostLift()) - float64(m.Gas)
}

// mostLift is how many times normal orders may lift the base fee. One that is far under the least tip hardly shows in the
// price, so it may rise until it has lifted that as many times. See journal/full-blocks.md.
func (m *market) mostLift() float64 {
	lift := m.profile.MaxFeeLift
	return max(lift, (lift-1)*float64(m.profile.MinTip)/float64(max(m.Anchor, 1)))
}

// gasUntil is the gas above the target that lifts the base fee to a price.
func (m *market) gasUntil(price float64) float64 { return m.Fold * math.Log(price/float64(m.BaseFee)) }

// foreseen is the price that a signed order may meet while this much gas is waiting, or zero if one block takes it all.
// Those whom full blocks leave out raise their tips, so ours may double.
func (m *market) foreseen(gas float64, tip uint64) uint64 {
	budget := m.budget(order.Normal)
	if gas <= budget {
		return 0
	}
	blocks := min(math.Ceil(gas/budget), max(foresightBlocks, float64(foresight)/float64(m.profile.BlockTime)))
	used := min(budget+m.othersGas(), m.Limit)
	return times(m.BaseFee, math.Pow(1+(used-m.Target)/m.Fold, blocks-1)) + 2*tip
}

// budget is the gas that a priority may put in the next block, over all shards. It spends half of the
// headroom, since a block may be on its way that has not been seen.
func (m *market) budget(p order.Priority) float64 {
	budget := (m.headroom(p) + m.Target) / 2
	if m.Gas == 0 {
		budget = max(budget, m.level())
	}
	return min(max(budget, ownShare*m.Target), m.Limit, max(m.underCeiling(p, 1, 1), 1))
}

// underCeiling is the most gas that a priority may have signed and unmined: its share of what others leave of the target, and what
// would lift the fee to liftsTo. No shard sees what another has signed, so they divide the latter equally.
func (m *market) underCeiling(p order.Priority, share float64, shards int) float64 {
	if p == order.Urgent || m.ceiling == 0 || m.BaseFee == 0 || m.idle || m.followsBacklogs() {
		return math.Inf(1)
	}
	left, lift := max(m.Target-m.othersGas(), 0), max(m.gasUntil(liftsTo*float64(m.ceiling)), 0)
	return share*left + lift/float64(shards)
}

// level is the gas that we can go on using without moving the fee, or our share if that is more.
func (m *market) level() float64 { return max(m.Target-m.othersGas(), ownShare*m.Target) }

func (m *market) othersGas() float64 {
	return float64(m.last.GasUsed - min(m.last.OurGas, m.last.GasUsed))
}

// blocksFor estimates how many blocks this much gas needs: full ones while the headroom lasts, then level ones.
func (m *market) blocksFor(gas float64, p order.Priority) float64 {
	return max(gas/m.Limit, (gas-max(m.headroom(p), 0))/m.level())
}

// shownFee is the newest block's base fee. Until a term has seen a block, it is the one that the last term expected next.
func (m *market) shownFee() uint64 {
	if m.last.Block == 0 {
		return m.BaseFee
	}
	return m.last.BaseFee
}

// ownFee is the part of the newest block's base fee that our debt accounts for.
func (m *market) ownFee() uint64 {
	if m.Gas == 0 {
		return 0
	}
	return uint64(float64(m.shownFee()) * -math.Expm1(-float64(m.Gas)/m.Fold))
}
