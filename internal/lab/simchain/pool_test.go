package simchain_test

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestIncludableNeedsAllAheadOfIt(t *testing.T) {
	r := newRig(t, gethLike)
	behind := r.send(alice, 1)
	r.wantWitness(behind, "pooled", false)
	cheap := r.send(alice, 0, fees(tip-1, feeCap))
	r.mine(1)
	r.wantWitness(cheap, "pooled", false)
	r.wantWitness(behind, "pooled", false)

	before := time.Now().UnixNano()
	r.send(alice, 0, fees(2*tip, 2*feeCap))
	r.refused(r.try(behind), "already known")
	r.refused(r.try(cheap), "replacement transaction underpriced")
	r.wantWitness(cheap, "pooled refused", false)
	r.wantWitness(behind, "pooled known", true)
	r.ok(history.ReadWitness(r.dir, func(a *history.Arrival) error {
		same(t, "sender", a.From, alice.address)
		same(t, "includable before the gap closed", a.IncludableAt != 0 && a.IncludableAt < before, false)
		return nil
	}))
}

func TestFullPoolDropsSilently(t *testing.T) {
	r := newRig(t, gethLike, func(c *simchain.Config) { c.Pool.Size = 100 })
	txs := r.run(alice, 0, 200)
	r.sendAll(txs)
	same(t, "pending", r.status().Pending, 100)
	same(t, "gapped", r.status().Gapped, 64)
	r.wantWitness(txs[100], "dropped", false)
	r.wantWitness(txs[199], "dropped", false)
	r.send(bob, 0)
	same(t, "the busy sender made room", r.pendingNonce(alice), 99)
	same(t, "emptied", must.Get(r.ctl.EmptyPool(t.Context())), 164)
	r.mine(1)
	same(t, "mined", r.nonce(alice)+r.nonce(bob), 0)
}

func TestSlowInclusion(t *testing.T) {
	r := newRig(t, slow)
	waits := map[uint64]int{}
	for nonce := range uint64(30) {
		head, tx := r.status().Head, r.send(alice, nonce)
		r.mine(3)
		waits[r.receipt(tx).BlockNumber.Uint64()-head]++
	}
	same(t, "waits of 1, 2 and 3 blocks all occur", min(waits[1], waits[2], waits[3]) > 0, true)
}

func TestSequencer(t *testing.T) {
	r := newRig(t, sequencer, func(c *simchain.Config) { c.Pool.GapWait = simchain.Duration(50 * time.Millisecond) })
	r.refused(r.try(r.tx(alice, 0, fees(tip, params.GWei/20))), "max fee per gas less than block base fee")
	r.refused(r.try(r.tx(alice, 0, data(nil), to(&alice.address), gas(params.TxGas))), "intrinsic gas too low")
	start := time.Now()
	r.refused(r.try(r.tx(alice, 1)), "nonce too high")
	same(t, "waited for the gap", time.Since(start) >= 50*time.Millisecond, true)

	needed := must.Get(r.eth.EstimateGas(t.Context(), ethereum.CallMsg{From: alice.address, To: &alice.address}))
	noop := r.tx(alice, 0, data(nil), to(&alice.address), gas(needed))
	r.sendAll([]*types.Transaction{r.tx(alice, 1), noop})
	r.refused(r.try(r.tx(alice, 1, fees(2*tip, 2*feeCap))), "nonce too low")
	r.refused(r.try(noop), "nonce too low")
	r.mine(1)
	same(t, "a no-op's gas", r.receipt(noop).GasUsed, params.TxGas+r.cfg.ExtraGas)
	same(t, "a first order fits OrderGas", r.position(alice), 1)
}

func TestSequencerDropsWhatItsNewTermsRuleOut(t *testing.T) {
	r := newRig(t, sequencer)
	noop := r.send(alice, 0, data(nil), to(&alice.address), gas(params.TxGas+r.cfg.ExtraGas))
	r.send(alice, 1)
	r.faults(simchain.Faults{ExtraGas: 1})
	r.refused(r.try(noop), "intrinsic gas too low")
	cheap := r.send(alice, 0)
	r.faults(simchain.Faults{FeeSpike: simchain.FeeSpike{TipFloorFactor: 2}})
	r.refused(r.try(cheap), "gas price below minimum")
	r.send(alice, 0, fees(2*tip, feeCap))
	r.mine(1)
	same(t, "mined", r.nonce(alice), 1)
}

func TestSequencerAnswersWhenTheGapCloses(t *testing.T) {
	r := newRig(t, sequencer, func(c *simchain.Config) { c.Pool.GapWait = simchain.Duration(patience) })
	must.Get(r.ctl.Hold(t.Context(), simchain.Hold{Sender: alice.address}))
	r.send(alice, 0)
	answer := make(chan error)
	go func() { answer <- r.try(r.tx(alice, 1)) }()
	r.eventually("the send to park", func() bool { return r.status().Gapped == 1 })
	r.mine(1)
	r.ok(r.ctl.Release(t.Context(), alice.address))
	r.ok(<-answer)
	r.mine(1)
	same(t, "mined", r.nonce(alice), 2)
}

func TestHold(t *testing.T) {
	r := newRig(t, gethLike)
	r.send(alice, 0)
	same(t, "held nonce", must.Get(r.ctl.Hold(t.Context(), simchain.Hold{Sender: alice.address, OutbidPercent: 50})), 1)
	must.Get(r.ctl.Hold(t.Context(), simchain.Hold{Sender: bob.address}))
	held, behind := r.send(alice, 1), r.send(alice, 2)
	r.send(alice, 1, fees(tip*12/10, feeCap*12/10))
	r.send(bob, 0)
	generous := r.send(bob, 0, fees(100*tip, 100*feeCap))
	r.mine(2)
	same(t, "mined while held", r.nonce(alice)+r.nonce(bob), 1)
	r.wantWitness(held, "pooled", false)
	r.wantWitness(behind, "pooled", false)
	r.wantWitness(generous, "pooled", false)

	r.send(alice, 1, fees(tip*15/10, feeCap*15/10))
	r.wantWitness(behind, "pooled", true)
	r.ok(r.ctl.Release(t.Context(), bob.address))
	r.wantWitness(generous, "pooled", true)
	for _, hold := range r.status().Holds {
		same(t, "hold's times are in order", 0 < hold.StuckAt && hold.StuckAt < hold.EndedAt, true)
	}
}

func TestDrop(t *testing.T) {
	r := newRig(t, gethLike)
	must.Get(r.ctl.Drop(t.Context(), simchain.Drop{Sender: alice.address}))
	must.Get(r.ctl.Drop(t.Context(), simchain.Drop{Sender: bob.address, StillKnown: true}))
	dropped, ghost := r.send(alice, 0), r.send(bob, 0)
	r.ok(r.try(dropped))
	r.refused(r.try(ghost), "already known")
	r.wantWitness(dropped, "dropped pooled", true)
	r.wantWitness(ghost, "dropped dropped", false)
	r.ok(r.ctl.Heal(t.Context()))
	r.ok(r.try(ghost))
	same(t, "pending", r.status().Pending, 2)
}

func TestFeeSpike(t *testing.T) {
	r := newRig(t, gethLike)
	spike := simchain.FeeSpike{BaseFeeFactor: 100, TipFloorFactor: 10, Ramp: simchain.Duration(100 * time.Millisecond)}
	r.faults(simchain.Faults{FeeSpike: spike})
	r.eventually("the peak", func() bool { r.mine(1); return r.head().BaseFee.Uint64() == 100*r.cfg.BaseFee })
	same(t, "suggested tip", must.Get(r.eth.SuggestGasTipCap(t.Context())).Uint64(), 10*tip)
	lowCap, lowTip := r.send(alice, 0, fees(10*tip, feeCap)), r.send(bob, 0, fees(tip, 100*feeCap))
	r.mine(1)
	r.wantWitness(lowCap, "pooled", false)
	r.wantWitness(lowTip, "pooled", false)

	r.faults(simchain.Faults{SuggestedFeeFactor: 0.5})
	r.mine(1)
	same(t, "only the low tip is mined at once", r.receipt(lowTip) != nil && r.receipt(lowCap) == nil, true)
	same(t, "halved suggestion", must.Get(r.eth.SuggestGasTipCap(t.Context())).Uint64(), tip/2)
	r.mine(20)
	r.wantWitness(lowCap, "pooled", true)
}

func TestLessCapacityAndHalts(t *testing.T) {
	r := newRig(t, gethLike, ticking, func(c *simchain.Config) { c.Faults.Halt = true })
	big, behind := r.send(alice, 0, gas(1_000_000)), r.send(alice, 1)
	time.Sleep(5 * time.Duration(r.cfg.BlockTime))
	same(t, "head while halted", r.status().Head, 0)
	r.faults(simchain.Faults{HaltInclusion: true})
	r.eventually("empty blocks", func() bool { return r.status().Head > 3 })
	same(t, "mined", r.nonce(alice), 0)

	r.faults(simchain.Faults{GasLimit: 500_000})
	r.refused(r.try(big), "exceeds block gas limit")
	r.send(alice, 0)
	r.eventually("the rest", func() bool { return r.receipt(behind) != nil })
}

func TestOutsideTxsAtTheSignersKey(t *testing.T) {
	r := newRig(t, gethLike)
	ours := r.send(alice, 0)
	outside := r.tx(alice, 0, data(nil), to(&bob.address))
	must.Get(r.ctl.MineOutside(t.Context(), simchain.Outside{Raw: must.Get(outside.MarshalBinary())}))
	r.refused(r.try(ours), "nonce too low")
	r.wantWitness(outside, "outside", true)
	made := must.Get(r.ctl.MineOutside(t.Context(), simchain.Outside{From: alice.address}))
	var seen struct {
		From  common.Address
		Nonce hexutil.Uint64
	}
	r.ok(r.eth.Client().CallContext(t.Context(), &seen, "eth_getTransactionByHash", made))
	same(t, "made in alice's name at her next nonce", seen.From == alice.address && seen.Nonce == 1, true)

	same(t, "nonce used up", must.Get(r.ctl.Delegate(t.Context(), alice.address, perps.Address)), 2)
	same(t, "transactions in that block", r.head().TxHash, types.EmptyTxsHash)
	pooled := r.send(alice, 3)
	r.wantWitness(r.send(alice, 4), "dropped", false)

	had := must.Get(r.ctl.SetBalance(t.Context(), alice.address, big.NewInt(0)))
	r.refused(r.try(pooled), "insufficient funds")
	r.reorg(simchain.Reorg{Depth: 2})
	same(t, "nonce after a reorg", r.nonce(alice), 3)
	r.refused(r.try(pooled), "insufficient funds")
	must.Get(r.ctl.SetBalance(t.Context(), alice.address, had))
	r.ok(r.try(pooled))
}

func TestShunnedCallsGiveWayToNoops(t *testing.T) {
	r := newRig(t, gethLike)
	must.Get(r.ctl.Hold(r.Context(), simchain.Hold{Sender: alice.address, Calls: 2}))
	r.sendAll(r.run(alice, 0, 3))
	r.send(alice, 0, fees(10*tip, 10*feeCap))
	for nonce := range uint64(2) {
		r.mine(1)
		same(t, "nonce", r.nonce(alice), nonce)
		r.send(alice, nonce, to(&alice.address), data(nil), fees(20*tip, 20*feeCap))
	}
	r.mine(1)
	same(t, "nonce", r.nonce(alice), 3)
	same(t, "position", r.position(alice), 1)
}
