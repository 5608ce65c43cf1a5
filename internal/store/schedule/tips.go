package schedule

import (
	"math/bits"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The market's tip comes from what others paid in the last block, and never from our own tips, so that we cannot
// bid against ourselves. journal/tips.md compares this with the endpoints' suggestion. offer.go adds what blocks with room need.

const (
	// leftToOthers of a block goes to the highest outside bids, which are not worth beating.
	leftToOthers = 0.08
	// worthARise is how much more of a block a higher tip must win, since a rise has every waiting transaction signed again.
	worthARise = 0.03
	// outbid is the margin over the bid that must be passed.
	outbid = 1.25
	// fade lowers a tip after a block that we filled, which hides what those left out had offered.
	fade = 0.9
	// baseFeeOverTip is the most times that the base fee may exceed a tip.
	baseFeeOverTip = 64
	// maxClimb bounds what one wild block is taken to say of the next.
	maxClimb = 2
)

// full reports whether the newest block had no gas to spare.
func (m *market) full() bool {
	return m.last.Block != 0 && !m.idle && m.profile.Spare(m.last.GasUsed, m.last.GasLimit) == 0
}

// leastTip is the least that is offered for a block that has room.
// Miners want more as fees rise, and finding that out costs blocks. So it keeps up with a small part of the base fee that two more
// blocks like the last would bring, in doublings, since every rise has waiting transactions signed again.
func (m *market) leastTip() uint64 {
	least := m.profile.MinTip
	if part := times(m.BaseFee, (1+m.climb)*(1+m.climb)/baseFeeOverTip); part > least {
		return 1 << bits.Len64(part)
	}
	return least
}

// tipFor returns the tip that wins this much gas in a block like the last. former was offered for that block.
func (m *market) tipFor(gas float64, former uint64) uint64 {
	if m.idle {
		return m.leastTip()
	}
	if m.last.Block == 0 { // The term has seen no block, so the last one's price stands.
		return max(former, m.leastTip())
	}
	depth := max(m.Limit-gas, leftToOthers*m.Limit)
	if bid, found := m.bidAt(depth); found {
		tip := times(bid, outbid)
		if lower, _ := m.bidAt(depth + worthARise*m.Limit); former > lower && float64(m.last.OurGas) > worthARise*m.Limit {
			tip = min(tip, former)
		}
		return max(tip, m.leastTip())
	}
	if m.full() { // Another shard may have filled it, at a tip that this one never had to offer.
		return max(times(max(former, m.last.ShardsTip), fade), m.leastTip())
	}
	return m.leastTip()
}

// bidAt returns the tip of the outside bid that had so much gas ahead of it in the last block.
func (m *market) bidAt(depth float64) (tip uint64, found bool) {
	for _, bid := range m.last.Bids {
		if depth -= float64(bid.Gas); depth <= 0 {
			return bid.Tip, true
		}
	}
	return 0, false
}

// prices returns the tips when this much gas is waiting. They are for twice as much, since a later order with
// a higher tip would be held up by the earlier ones of its lane.
func (m *market) prices(gas float64) wire.Prices {
	tip := m.tipFor(min(2*gas, m.budget(order.Normal)), m.Tip)
	urgent := max(times(tip, wire.UrgentMargin), m.tipFor(m.Limit, m.UrgentTip))
	prices := wire.Prices{Block: m.last.Block, Tip: [order.Priorities]uint64{order.Urgent: urgent, order.Normal: tip, order.Low: tip}}
	prices.Foreseen, prices.Shared, prices.SharedTop = m.foreseen(gas, tip), m.last.OtherShards > 0, m.last.ShardsTop
	if floor := m.profile.MinTip; !m.full() && tip == m.leastTip() && tip > floor {
		prices.Enough = max(floor, m.BaseFee/baseFeeOverTip)
	}
	return prices
}

// under lowers tips to what the ceiling leaves above the base fee, if it is known. Winning part of a dear block is
// better than signing nothing. Urgent orders keep a margin over the rest.
func (m *market) under(prices wire.Prices) wire.Prices {
	room := m.ceiling - min(max(m.BaseFee, m.last.BaseFee), m.ceiling)
	for p, tip := range prices.Tip {
		most := room - room/10
		if order.Priority(p) == order.Urgent {
			most = room
		}
		if m.ceiling != 0 {
			prices.Tip[p] = min(tip, max(most, m.profile.MinTip))
		}
	}
	return prices
}

// maxPrice is far above any ceiling, and keeps an endpoint's wild figure from overflowing.
const maxPrice = 1 << 60

// times multiplies a price.
func times(price uint64, by float64) uint64 { return uint64(min(float64(price)*by, maxPrice)) }
