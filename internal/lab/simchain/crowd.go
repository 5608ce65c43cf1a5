package simchain

import (
	"encoding/binary"
	"errors"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/pool"
)

// This file plays a model chain's market: its other users' transactions, and the room that they leave.

// Crowd is the address that a model chain's other users call. Their transactions use gas and pay for it, but are not
// run, change no state, and are not in the witness log.
var Crowd = common.HexToAddress("0x00000000000000000000000000000000000c203d")

const (
	// crowdTxs is how many of their transactions fill a block.
	crowdTxs = 128
	// geth suggests this percentile of the few lowest tips in each of the last blocks.
	oracleBlocks, oracleTips, oraclePercentile = 20, 3, 60
)

var errNoMarket = errors.New("only a model chain has a market")

func (m *miner) setMarket(spec market.Spec) (*MarketStatus, error) {
	if m.world == nil {
		return nil, errNoMarket
	}
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	*m.world = market.New(m.cfg.Rules(), spec)
	return m.marketStatus(), m.movePool(nil, nil, nil)
}

func (m *miner) marketStatus() *MarketStatus {
	if m.world == nil {
		return nil
	}
	zeroAt := m.nextSlot.Add(-time.Duration(m.world.Slot) * time.Duration(m.cfg.BlockTime))
	return &MarketStatus{Spec: m.world.Spec, Slot: m.world.Slot, ZeroAt: zeroAt.UnixNano()}
}

// openSlot lets a slot's outside demand arrive, and reports whether the slot has a block.
func (m *miner) openSlot() bool {
	if m.world == nil {
		return true
	}
	// Faults may have changed the room or the price.
	terms := m.terms.Load()
	m.world.Rules, m.world.BaseFee = m.cfg.Rules().Sized(terms.GasLimit), terms.BaseFee
	return m.world.Open()
}

// auction takes transactions from the queue by tip, with the crowd's that tip more. It reports whether the block will be full.
func (b *branch) auction(queue *pool.Queue) (full bool) {
	w := b.m.world
	bytes := 0
	queue.Drain(func(tx *pool.Tx) bool {
		ours := min(b.block.GasUsed-b.crowdGas, w.Limit)
		ahead := min(w.Bids.Ahead(tx.EffectiveTip(b.terms.BaseFee)), w.Limit-ours)
		b.addCrowd(ahead - ahead%b.crowdTxGas())
		hasGas := ours+min(b.roomFor(tx), w.OrderGas) <= w.Limit-max(ahead, b.crowdGas)
		hasBytes := w.Bytes == 0 || bytes+len(tx.Raw) <= w.Bytes
		taken := hasGas && hasBytes && b.m.rand.Float64() >= w.PassOver && b.include(tx) == nil
		if full = full || !hasBytes; taken {
			bytes += len(tx.Raw)
		}
		return taken
	})
	return full || b.block.GasUsed-b.crowdGas+w.Bids.Gas+params.TxGas > w.Limit
}

// closeAuction fills the rest of the block from the crowd, and moves the market past it.
func (b *branch) closeAuction() {
	b.addCrowd(b.m.world.Seal(b.block.GasUsed - b.crowdGas))
	b.m.suggestFrom(b.block)
}

// roomFor is the gas that a block must have left to admit a transaction.
func (b *branch) roomFor(tx *pool.Tx) uint64 {
	if w := b.m.world; w != nil && w.Eager {
		return params.TxGas
	}
	return tx.Gas
}

// padTo adds outside gas until a model chain's block holds this much.
func (b *branch) padTo(gas uint64) {
	if b.m.world != nil && gas >= b.block.GasUsed+params.TxGas {
		b.addCrowd(b.crowdGas + gas - b.block.GasUsed)
	}
}

// steady gives a model chain's block that has no slot the gas which leaves the base fee as it is. The fee then still
// follows from the headers, and the market from its seed.
func (b *branch) steady() {
	if w := b.m.world; w != nil && !w.Backlogged() && b.terms.BaseFee > w.Floor {
		b.padTo(b.m.cfg.Rules().Sized(b.terms.GasLimit).Target)
	}
}

func (b *branch) crowdTxGas() uint64 { return max(b.block.GasLimit/crowdTxs, params.TxGas) }

// addCrowd adds the crowd's next highest bids, until the block holds this much of their gas.
func (b *branch) addCrowd(total uint64) {
	w, wei := b.m.world, func(n uint64) *big.Int { return new(big.Int).SetUint64(n) }
	for b.crowdGas < total {
		gas := total - b.crowdGas
		if gas >= b.crowdTxGas()+params.TxGas {
			gas = b.crowdTxGas()
		}
		tip := max(w.Bids.TipAt(b.crowdGas+gas/2), b.terms.TipFloor)
		from := crypto.Keccak256Hash(b.block.Parent[:], binary.BigEndian.AppendUint64(nil, b.crowdGas))
		tx := history.Tx{From: common.BytesToAddress(from[:]), To: Crowd, Gas: gas, TipCap: tip, FeeCap: 2*b.terms.BaseFee + tip}
		tx.Raw, _ = types.NewTx(&types.DynamicFeeTx{ // It has nothing that can fail to encode.
			ChainID: wei(b.m.cfg.ChainID), To: &Crowd, Gas: gas, GasTipCap: wei(tx.TipCap), GasFeeCap: wei(tx.FeeCap),
			V: common.Big0, R: from.Big(), S: common.Big1,
		}).MarshalBinary()
		tx.Hash = crypto.Keccak256Hash(tx.Raw)
		b.block.Txs = append(b.block.Txs, history.Receipt{Tx: tx, Succeeded: true, Outside: true, GasUsed: gas, Price: b.terms.BaseFee + tip})
		b.block.GasUsed, b.crowdGas = b.block.GasUsed+gas, b.crowdGas+gas
	}
}

func fromCrowd(r *history.Receipt) bool { return r.Outside && r.To == Crowd }

// suggestFrom moves the suggested tip past a block, as geth's oracle does.
func (m *miner) suggestFrom(block *history.Block) {
	tips := make([]uint64, len(block.Txs))
	for i := range block.Txs {
		tips[i] = block.Txs[i].Price - block.BaseFee
	}
	slices.Sort(tips)
	m.lowTips = append(m.lowTips[max(0, len(m.lowTips)+1-oracleBlocks):], tips[:min(len(tips), oracleTips)])
	var suggested uint64
	if all := slices.Sorted(slices.Values(slices.Concat(m.lowTips...))); len(all) > 0 {
		suggested = all[(len(all)-1)*oraclePercentile/100]
	}
	m.usualTip.Store(suggested)
}
