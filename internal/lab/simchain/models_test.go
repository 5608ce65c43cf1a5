package simchain_test

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// newModel is a model chain that makes blocks only on request.
func newModel(t *testing.T, name string, spec market.Spec) *rig {
	return newRig(t, 0, func(cfg *simchain.Config) {
		model := must.Get(simchain.Model(name))
		model.BlockTime, model.Fund, model.Market = cfg.BlockTime, cfg.Fund, spec
		*cfg = model
	})
}

func (r *rig) heavy(w wallet, nonce uint64, tipCap int64) *types.Transaction {
	return r.tx(w, nonce, gas(310_000), fees(tipCap, 1000*params.GWei), data(perps.Heavy(perps.Execute(perps.KeyHash("key"), w.address, 0, 1, 0), 300_000)))
}

func (r *rig) receipts() []*types.Receipt {
	return must.Get(r.eth.BlockReceipts(r.Context(), rpc.BlockNumberOrHashWithNumber(rpc.LatestBlockNumber)))
}

func TestAHeavyOrderUsesItsGas(t *testing.T) {
	r := newRig(t, gethLike)
	for nonce := range uint64(2) { // A trader's first order does more of its own work.
		tx := r.heavy(alice, nonce, tip)
		estimate := must.Get(r.eth.EstimateGas(r.Context(), ethereum.CallMsg{From: alice.address, To: tx.To(), Data: tx.Data()}))
		r.ok(r.try(tx))
		r.mine(1)
		if used := r.receipt(tx).GasUsed; used < 299_900 || used > 300_100 || estimate < used || estimate > 312_000 {
			t.Errorf("order %d used %d gas, and its estimate was %d", nonce, used, estimate)
		}
	}
	same(t, "position", r.position(alice), 2)
}

func TestAModelChainPlaysItsMarket(t *testing.T) {
	for _, name := range simchain.Models {
		t.Run(name, func(t *testing.T) {
			r := newModel(t, name, market.Spec{})
			spec := market.Spec{Seed: 5, Shape: market.Rival, Lead: 2}
			same(t, "slot", must.Get(r.ctl.SetMarket(r.Context(), spec)).Slot, -2)
			for w := market.New(r.cfg.Rules(), spec); w.Slot < 40; {
				if !w.Open() {
					continue
				}
				r.mine(1)
				head := r.head()
				same(t, "base fee", head.BaseFee.Uint64(), w.BaseFee)
				same(t, "gas", head.GasUsed, w.Seal(0))
				var gas uint64
				for _, receipt := range r.receipts() {
					gas += receipt.GasUsed
				}
				same(t, "the receipts' gas", gas, head.GasUsed)
			}
			must.Get(r.eth.BlockByNumber(r.Context(), nil))
		})
	}
}

func TestTheFeeFollowsFromTheHeadersThroughReorgsAndExtraBlocks(t *testing.T) {
	r := newModel(t, "ethereum", market.Spec{Seed: 2})
	r.sendAll([]*types.Transaction{r.heavy(alice, 0, params.GWei), r.heavy(bob, 0, params.GWei)})
	r.mine(3)
	r.reorg(simchain.Reorg{Depth: 3, Orphans: simchain.OrphansForgotten})
	must.Get(r.ctl.MineOutside(r.Context(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(0, 1)}))
	must.Get(r.ctl.SetBalance(r.Context(), pauper.address, common.Big1))
	r.mine(2)
	r.ok(r.Close())
	r.start()
	r.mine(1)
	for child := r.head(); child.Number.Sign() > 0; {
		parent := must.Get(r.eth.HeaderByHash(r.Context(), child.ParentHash))
		same(t, "base fee of block "+child.Number.String(), child.BaseFee.Uint64(), eip1559.CalcBaseFee(params.MergedTestChainConfig, parent).Uint64())
		child = parent
	}
}

func TestAFullBlockGoesToTheHighestTips(t *testing.T) {
	r := newModel(t, "base", market.Spec{Seed: 1, Spike: true})
	r.mine(1)
	history := must.Get(r.eth.FeeHistory(r.Context(), 1, nil, []float64{0, 50}))
	lowest, middle := history.Reward[0][0].Int64(), history.Reward[0][1].Int64()
	same(t, "share of the block in use", history.GasUsedRatio[0], 1)
	if suggested := must.Get(r.eth.SuggestGasTipCap(r.Context())).Int64(); suggested < lowest || suggested > middle {
		t.Errorf("the suggested tip is %d, want %d to %d", suggested, lowest, middle)
	}

	cheap, dear := r.heavy(alice, 0, lowest/2), r.heavy(bob, 0, 2*middle)
	r.sendAll([]*types.Transaction{cheap, dear})
	r.mine(1)
	same(t, "the cheap one is left out", r.receipt(cheap) == nil, true)
	same(t, "the dear one is mined", r.receipt(dear) != nil, true)
	receipts := r.receipts()
	ours := slices.IndexFunc(receipts, func(receipt *types.Receipt) bool { return receipt.TxHash == dear.Hash() })
	same(t, "it has higher and lower bids on either side", ours > 0 && ours < len(receipts)/2 &&
		receipts[ours-1].EffectiveGasPrice.Cmp(receipts[ours].EffectiveGasPrice) >= 0 &&
		receipts[ours+2].EffectiveGasPrice.Cmp(receipts[ours].EffectiveGasPrice) <= 0, true)
}

func TestEthereumKeepsSixteenFromASender(t *testing.T) {
	r := newModel(t, "ethereum", market.Spec{Shape: market.Empty})
	r.sendAll(r.run(alice, 0, 20))
	same(t, "pending nonce", r.pendingNonce(alice), 16)
}

func TestBaseHidesItsPoolAndChargesForData(t *testing.T) {
	r := newModel(t, "base", market.Spec{Shape: market.Empty})
	balance := func() *big.Int { return must.Get(r.eth.BalanceAt(r.Context(), alice.address, nil)) }
	before, tx := balance(), r.send(alice, 0)
	same(t, "pending nonce", r.pendingNonce(alice), 0)
	r.mine(1)
	var receipt struct{ GasUsed, EffectiveGasPrice, L1Fee hexutil.Uint64 }
	r.ok(r.eth.Client().CallContext(r.Context(), &receipt, "eth_getTransactionReceipt", tx.Hash()))
	same(t, "L1 fee", uint64(receipt.L1Fee), r.cfg.L1FeePerByte*tx.Size())
	same(t, "paid", before.Sub(before, balance()).Uint64(), uint64(receipt.GasUsed*receipt.EffectiveGasPrice+receipt.L1Fee))
}

func TestArbitrumAnswersEachSendOfABatchFromItsOwnBlock(t *testing.T) {
	r := newModel(t, "arbitrum", market.Spec{})
	txs := r.run(alice, 0, 3)
	batch, done := sends(txs), make(chan error)
	go func() { done <- r.eth.Client().BatchCallContext(r.Context(), batch) }()
	for mined := range uint64(3) {
		r.eventually("the next send", func() bool { return r.status().Pending == 1 })
		r.mine(1)
		same(t, "nonce", r.nonce(alice), mined+1)
	}
	r.ok(<-done)
	for _, call := range batch {
		r.ok(call.Error)
	}
	same(t, "price", r.receipt(txs[2]).EffectiveGasPrice.Uint64(), r.head().BaseFee.Uint64()+tip)
	same(t, "the header's gas limit", r.head().GasLimit, 1<<50)

	go func() { done <- r.try(r.tx(alice, 3)) }()
	r.eventually("the send", func() bool { return r.status().Pending == 1 })
	r.faults(simchain.Faults{FeeSpike: simchain.FeeSpike{BaseFeeFactor: 1000}})
	r.mine(1)
	r.refused(<-done, "max fee per gas less than block base fee")
}

func TestArbitrumGoesByTipTakesReplacementsAndCountsBytes(t *testing.T) {
	r := newModel(t, "arbitrum-async", market.Spec{Shape: market.Empty})
	large := func(w wallet, tipCap int64) *types.Transaction {
		return r.tx(w, 0, gas(3_000_000), fees(tipCap, tipCap+feeCap*tipCap/tip), data(make([]byte, 50_000)))
	}
	first, cheap, dear := large(alice, 2*tip), large(bob, tip), large(bob, 3*tip)
	r.ok(r.try(first))
	r.ok(r.try(cheap))
	r.refused(r.try(large(bob, tip+1)), "replacement transaction underpriced")
	r.ok(r.try(dear))
	r.mine(1)
	same(t, "the replacement is mined", r.receipt(dear) != nil, true)
	same(t, "the earlier one does not fit beside it", r.receipt(first) == nil, true)
}

func TestTheOtherArbitrumDropsSilently(t *testing.T) {
	r := newModel(t, "arbitrum-async", market.Spec{})
	cheap, early := r.send(alice, 0, fees(0, 1)), r.send(bob, 1)
	r.wantWitness(cheap, "dropped", false)
	r.eventually("the early one to go", func() bool { return r.status().Gapped == 0 })
	r.send(bob, 0)
	r.send(bob, 0, fees(2*tip, 2*feeCap))
	r.mine(2)
	same(t, "nonce", r.nonce(bob), 1)
	r.refused(r.try(r.tx(bob, 0)), "nonce too low")
	r.wantWitness(early, "pooled", false)
}

func TestACallInASlotOpensTheNextBlock(t *testing.T) {
	r := newRig(t, 0, func(cfg *simchain.Config) {
		*cfg = must.Get(simchain.Model("base"))
		cfg.BlockTime = simchain.Duration(20 * time.Millisecond)
	})
	hash := must.Get(r.ctl.MineOutside(r.Context(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(0, 7), InSlot: true}))
	same(t, "place", must.Get(r.eth.TransactionReceipt(r.Context(), hash)).TransactionIndex, 0)
	status := r.status()
	same(t, "blocks", status.Head, uint64(status.Market.Slot))
}

func TestBadModelsAndMarketsAreNamed(t *testing.T) {
	r := newRig(t, gethLike)
	_, err := simchain.Model("solana")
	r.refused(err, "use ethereum, base")
	_, err = r.ctl.SetMarket(r.Context(), market.Spec{})
	r.refused(err, "only a model chain")
	cfg := must.Get(simchain.Model("base"))
	cfg.Market.Shape = "calm"
	r.refused(cfg.Validate(), `shape is "calm"`)
}
