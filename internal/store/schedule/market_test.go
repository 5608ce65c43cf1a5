package schedule

import (
	"math"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// blocks are some that are alike. Gas is in millions. A fee of zero follows Ethereum's rule.
type blocks struct {
	count        int
	ours, others uint64
	fee          uint64
}

func marketAfter(chainID uint64, firstFee uint64, history ...blocks) *market {
	profile, _, _ := chain.DefaultProfile(chainID)
	m, load := newMarket(&profile, order.Debt{}), wire.Load{GasLimit: blockGas, BaseFee: firstFee}
	for _, b := range history {
		for range b.count {
			if b.fee != 0 {
				load.BaseFee = b.fee
			}
			load.Block, load.Time, load.OurGas, load.GasUsed = load.Block+1, load.Time+12, b.ours*1e6, (b.ours+b.others)*1e6
			m.see(&load)
			load.BaseFee = load.BaseFee * (7*blockGas/2 + load.GasUsed) / (8 * blockGas / 2)
		}
	}
	return &m
}

func TestTheBudget(t *testing.T) {
	for _, c := range []struct {
		name     string
		chainID  uint64
		firstFee uint64
		history  []blocks
		// want is in millions of gas.
		want float64
	}{
		{"a calm chain", 1, baseFee, []blocks{{5, 0, 30, 0}}, 60},
		{"a lift within the bound", 1, baseFee, []blocks{{10, 60, 0, 0}}, 60},
		{"near the bound, half the headroom", 1, baseFee, []blocks{{22, 60, 0, 0}}, 36.8},
		{"past it, our share", 1, baseFee, []blocks{{30, 60, 0, 0}}, 7.5},
		{"others' lift is not ours", 1, baseFee, []blocks{{40, 7, 53, 0}}, 60},
		{"what the fee no longer shows is forgiven", 1, baseFee, []blocks{{30, 60, 0, 0}, {10, 0, 0, 0}}, 60},
		{"so is a debt of an hour", 1, baseFee, []blocks{{30, 60, 0, 0}, {272, 30, 0, 0}}, 60},
		{"a raised floor is no lift", 1, baseFee, []blocks{{1, 20, 0, 0}, {200, 20, 0, 100 * baseFee}}, 60},
		{"no base fee, and a reserved share", 56, 0, []blocks{{100, 60, 0, 0}}, 57},
		{"Arbitrum's limit is not its header's", 42161, baseFee, []blocks{{1, 0, 0, 0}}, 32},
		{"and its level fee is no floor", 42161, baseFee, []blocks{{1, 0, 0, 0}, {200, 14, 0, 100 * baseFee}}, 3.75},
	} {
		if got := marketAfter(c.chainID, c.firstFee, c.history...).budget(order.Normal) / 1e6; math.Abs(got-c.want) > 0.1 {
			t.Errorf("%s: the budget is %.1f, want %.1f", c.name, got, c.want)
		}
	}
}

func TestTheTips(t *testing.T) {
	const least, former = 10_000_000, 1e9
	others := []wire.Bid{{Tip: 8e9, Gas: 6e6}, {Tip: 4e9, Gas: 14e6}, {Tip: 2e9, Gas: 10e6}}
	for _, c := range []struct {
		name           string
		chainID        uint64
		bids           []wire.Bid
		ours           uint64
		wanted         float64
		normal, urgent uint64
	}{
		{"an empty chain", 1, nil, 0, 60e6, least, 2 * least},
		{"what fits beside others pays the least", 1, others, 0, 20e6, least, 10e9},
		{"the rest passes the bids in its way", 1, others, 0, 45e6, 5e9, 10e9},
		{"but never the highest tenth", 1, others, 0, 600e6, 10e9, 20e9},
		{"a block that we filled lowers the tip", 1, nil, 60e6, 60e6, 0.9e9, 1.8e9},
		{"Arbitrum goes by tip too", 42161, others, 0, 60e6, 10e9, 20e9},
	} {
		m, load := marketAfter(c.chainID, baseFee/2), wire.Load{Block: 1, BaseFee: baseFee / 2, GasLimit: blockGas, GasUsed: c.ours, OurGas: c.ours, Bids: c.bids}
		for _, bid := range c.bids {
			load.GasUsed += bid.Gas
		}
		m.see(&load)
		m.Tip = former
		if got := m.prices(c.wanted / 2).Tip; got != [...]uint64{order.Normal: c.normal, order.Urgent: c.urgent, order.Low: c.normal} {
			t.Errorf("%s: the tips are %v, want %d and %d", c.name, got, c.normal, c.urgent)
		}
	}
}

func TestAShardMatchesTheTipAtWhichAnotherFillsBlocks(t *testing.T) {
	m := marketAfter(1, baseFee/2)
	m.see(&wire.Load{Block: 1, BaseFee: baseFee / 2, GasLimit: blockGas, GasUsed: blockGas, OurGas: blockGas, OtherShards: 1, ShardsTip: 1e9})
	if got := m.prices(300_000).Tip; got[order.Normal] != 0.9e9 || got[order.Urgent] != 1.8e9 {
		t.Errorf("the tips are %v", got)
	}
}

func TestTheLeastTipKeepsUpWithTheBaseFeeInDoublings(t *testing.T) {
	for fee, want := range map[uint64]uint64{5e8: 1e7, 10e9: 1 << 28, 17e9: 1 << 28, 18e9: 1 << 29} {
		if got := marketAfter(1, fee, blocks{1, 0, 30, 0}).leastTip(); got != want {
			t.Errorf("at a base fee of %d it is %d, want %d", fee, got, want)
		}
	}
}

func TestShardsShareABudgetByNeed(t *testing.T) {
	for _, c := range []struct {
		own, others float64
		shards      int
		want        float64
	}{{60e6, 0, 0, 1}, {30e6, 30e6, 1, 0.5}, {0, 60e6, 1, 0.5}, {30e6, 6e6, 1, 0.9}, {15e6, 45e6, 3, 0.25}} {
		m, meter := marketAfter(1, baseFee), meter{ownGas: c.own}
		m.see(&wire.Load{Block: 1, BaseFee: baseFee, GasLimit: blockGas, GasUsed: blockGas, OurGas: uint64(c.own + c.others), OtherShards: c.shards})
		if meter.refill(m); math.Abs(meter.share-c.want) > 1e-9 {
			t.Errorf("%+v: the share is %v", c, meter.share)
		}
	}
}
