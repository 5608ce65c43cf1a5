package simchain_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"reflect"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/pelletier/go-toml/v2"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOrderTakesEffectEachTimeItIsSent(t *testing.T) {
	r := newRig(t, gethLike)
	sell := data(perps.Execute(perps.KeyHash("k"), alice.address, 0, -3, 0))
	first, second := r.send(alice, 0, sell), r.send(alice, 1, sell)
	r.mine(1)
	same(t, "position", r.position(alice), -6)
	same(t, "fills", must.Get(r.callAt("latest", perps.Fills(alice.address, 0))), 2)
	same(t, "collateral", must.Get(r.callAt("latest", perps.Collateral(alice.address))), 2*(7500-3))

	log := r.receipt(second).Logs[0]
	event, _ := perps.DecodeExecuted(log.Address, log.Topics, log.Data)
	same(t, "event", event, perps.Executed{KeyHash: perps.KeyHash("k"), Trader: alice.address, SizeDelta: -3, Price: 2500, Position: -6})
	key, _ := perps.KeyHashOf(first.Data())
	same(t, "key in calldata", key, event.KeyHash)

	block := must.Get(r.eth.BlockByNumber(t.Context(), nil))
	receipts := must.Get(r.eth.BlockReceipts(t.Context(), rpc.BlockNumberOrHashWithHash(block.Hash(), true)))
	same(t, "second transaction", block.Transactions()[1].Hash(), second.Hash())
	same(t, "cumulative gas", receipts[1].CumulativeGasUsed, block.GasUsed())
	same(t, "receipt bloom", receipts[1].Bloom, types.CreateBloom(receipts[1]))
	same(t, "block bloom", block.Bloom(), types.MergeBloom(receipts))
	logs := must.Get(r.eth.FilterLogs(t.Context(), ethereum.FilterQuery{Topics: [][]common.Hash{nil, {event.KeyHash}}}))
	same(t, "logs", len(logs), 2)
	same(t, "log index", logs[1].Index, 1)
}

func TestContractReverts(t *testing.T) {
	r := newRig(t, gethLike)
	_, err := r.callAt("latest", perps.Execute(common.Hash{}, alice.address, 0, 1, 2499))
	r.refused(err, "execution reverted: price beyond limit")
	must.Get(r.ctl.MineOutside(t.Context(), simchain.Outside{To: perps.Address, Data: perps.SetPrices(perps.Markets-1, []uint64{7, 8})}))
	same(t, "new price", must.Get(r.callAt("latest", perps.Price(perps.Markets))), 8)

	for nonce, burn := range []bool{false, true} {
		trap := perps.Trap(common.Hash{}, burn)
		must.Get(r.eth.EstimateGas(t.Context(), ethereum.CallMsg{To: &perps.Address, Data: trap}))
		tx := r.send(alice, uint64(nonce), data(trap))
		r.mine(1)
		same(t, "status", r.receipt(tx).Status, types.ReceiptStatusFailed)
		same(t, "used all its gas", r.receipt(tx).GasUsed == tx.Gas(), burn)
	}
}

func TestBlockHashOpcode(t *testing.T) {
	r := newRig(t, gethLike)
	r.mine(2)
	// Deploys, as its code, a zero byte and the hash of the block two before. Code may not begin with 0xef, and a hash may.
	initCode := common.FromHex("600243034060015260215ff3")
	hashOf := func(number int64) string {
		return must.Get(r.eth.HeaderByNumber(t.Context(), big.NewInt(number))).Hash().Hex()
	}
	same(t, "in a call", hexutil.Encode(must.Get(r.eth.CallContract(t.Context(), ethereum.CallMsg{Data: initCode}, nil))), "0x00"+hashOf(0)[2:])
	// Stores it instead.
	tx := r.send(alice, 0, to(nil), data(common.FromHex("60024303405f55")))
	r.mine(1)
	r.reorg(simchain.Reorg{Depth: 3})
	stored := must.Get(r.eth.StorageAt(t.Context(), r.receipt(tx).ContractAddress, common.Hash{}, nil))
	same(t, "in a new branch", hexutil.Encode(stored), hashOf(1))
}

func TestCallSeesItsBlocksTimestamp(t *testing.T) {
	r := newRig(t, gethLike)
	r.mine(1)
	compare := func() {
		returnTimestamp := ethereum.CallMsg{Data: common.FromHex("425f5260205ff3")}
		seen := must.Get(r.eth.CallContract(t.Context(), returnTimestamp, nil))
		same(t, "timestamp", new(big.Int).SetBytes(seen).Uint64(), r.head().Time)
	}
	compare()
	r.ok(r.Close())
	r.start()
	compare()
}

func TestTagsAndPruning(t *testing.T) {
	r := newRig(t, gethLike)
	tx := r.send(alice, 0)
	r.mine(200)
	for tag, want := range map[rpc.BlockNumber]uint64{rpc.SafeBlockNumber: 196, rpc.FinalizedBlockNumber: 192} {
		same(t, tag.String(), must.Get(r.eth.HeaderByNumber(t.Context(), big.NewInt(tag.Int64()))).Number.Uint64(), want)
	}
	same(t, "oldest state", must.Get(r.eth.NonceAt(t.Context(), alice.address, big.NewInt(73))), 1)
	_, err := r.eth.NonceAt(t.Context(), alice.address, big.NewInt(72))
	r.refused(err, "is not available")
	same(t, "old receipt's block", r.receipt(tx).BlockNumber.Uint64(), 1)
}

func TestBaseFeeFollowsDemand(t *testing.T) {
	r := newRig(t, gethLike, func(c *simchain.Config) { c.GasLimit = 1_000_000 })
	r.sendAll(r.run(alice, 0, 60))
	r.mine(2)
	if head := r.head(); head.BaseFee.Uint64() <= r.cfg.BaseFee*11/10 || r.nonce(alice) == 60 {
		t.Fatalf("after a full block the base fee is %v, and %d are mined", head.BaseFee, r.nonce(alice))
	}
	r.mine(20)
	same(t, "base fee at rest", r.head().BaseFee.Uint64(), r.cfg.BaseFee)
}

func TestNoEmptyBlocks(t *testing.T) {
	r := newRig(t, gethLike, ticking, func(c *simchain.Config) { c.NoEmptyBlocks = true })
	time.Sleep(10 * time.Duration(r.cfg.BlockTime))
	tx := r.send(alice, 0)
	r.eventually("a block", func() bool { return r.receipt(tx) != nil })
	same(t, "head", r.status().Head, 1)
}

func TestRestartKeepsTheSurvivingBranch(t *testing.T) {
	r := newRig(t, gethLike)
	kept := r.send(alice, 0)
	r.mine(1)
	forgotten := r.send(alice, 1)
	r.mine(1)
	orphan := r.head().Hash()
	r.reorg(simchain.Reorg{Depth: 1, Orphans: simchain.OrphansForgotten})
	head := r.head().Hash()
	_, err := simchain.Start(r.cfg, r.dir)
	r.refused(err, "in use")
	r.ok(r.Close())

	_, err = simchain.Start(simchain.Default(slow), r.dir)
	r.refused(err, "holds chain 9001")
	r.start()
	same(t, "head", r.head().Hash(), head)
	same(t, "position", r.position(alice), 1)
	same(t, "receipts", r.receipt(kept) != nil && r.receipt(forgotten) == nil, true)
	same(t, "orphan's transactions", len(must.Get(r.eth.BlockByHash(t.Context(), orphan)).Transactions()), 1)

	var written []uint64
	var mined []common.Hash
	r.ok(history.ReadBlocks(r.dir, func(b *history.Block) error {
		same(t, "being the orphan", b.Hash == orphan, len(written) == 2)
		written = append(written, b.Number)
		for _, tx := range b.Txs {
			if b.Hash != orphan {
				mined = append(mined, tx.Hash)
				same(t, "calldata", string(tx.Data()), string(kept.Data()))
			}
		}
		return nil
	}))
	same(t, "blocks as written", fmt.Sprint(written), "[0 1 2 2 3]")
	same(t, "canonical transactions", fmt.Sprint(mined), fmt.Sprint([]common.Hash{kept.Hash()}))
}

func TestReceiptsByHashAreThoseOfTheBlock(t *testing.T) {
	r := newRig(t, gethLike)
	var txs []*types.Transaction
	for first := uint64(0); first < 6; first += 3 {
		txs = append(txs, r.run(alice, first, first+3)...)
		r.sendAll(txs[first:])
		r.mine(1)
	}
	compare := func() {
		var want []json.RawMessage
		for _, number := range []string{"0x1", "0x2"} {
			var receipts []json.RawMessage
			batch := []rpc.BatchElem{{Method: "eth_getBlockReceipts", Args: []any{number}, Result: &receipts}}
			r.ok(r.eth.Client().BatchCallContext(t.Context(), batch))
			want = append(want, receipts...)
		}
		same(t, "receipts of the blocks", len(want), len(txs))
		var batch []rpc.BatchElem
		got := make([]json.RawMessage, len(txs))
		for _, i := range []int{2, 0, 5, 1, 4, 3} {
			batch = append(batch, rpc.BatchElem{Method: "eth_getTransactionReceipt", Args: []any{txs[i].Hash()}, Result: &got[i]})
		}
		r.ok(r.eth.Client().BatchCallContext(t.Context(), batch))
		var before uint64
		for i, tx := range txs {
			same(t, "receipt", string(got[i]), string(want[i]))
			receipt := r.receipt(tx)
			if i%3 == 0 {
				before = 0
			}
			same(t, "cumulative gas", receipt.CumulativeGasUsed, before+receipt.GasUsed)
			same(t, "log index", receipt.Logs[0].Index, uint(i%3))
			before = receipt.CumulativeGasUsed
		}
	}
	compare()
	r.endpointFaults(simchain.EndpointFaults{ShuffleBatches: true})
	compare()
	r.ok(r.Close())
	r.start()
	compare()
}

const childDirVariable = "SIMCHAIN_TEST_CHILD_DIR"

// TestMain doubles as the process that TestKillLosesNothingServed kills.
func TestMain(m *testing.M) {
	if dir := os.Getenv(childDirVariable); dir != "" {
		cfg := simchain.Default(gethLike)
		cfg.BlockTime, cfg.Fund = simchain.Duration(time.Millisecond), []common.Address{alice.address}
		fmt.Println(must.Get(simchain.Start(cfg, dir)).URLs()[0])
		time.Sleep(patience)
		return
	}
	m.Run()
}

func TestKillLosesNothingServed(t *testing.T) {
	t.Parallel()
	r := &rig{T: t, cfg: simchain.Default(gethLike), dir: t.TempDir()}
	var served *types.Header
	for range 3 {
		child := exec.CommandContext(t.Context(), os.Args[0])
		child.Env = append(os.Environ(), childDirVariable+"="+r.dir)
		output := bufio.NewScanner(must.Get(child.StdoutPipe()))
		r.ok(child.Start())
		output.Scan()
		r.eth = r.dial(output.Text())
		if served != nil {
			same(t, "block served before the kill", must.Get(r.eth.HeaderByNumber(t.Context(), served.Number)).Hash(), served.Hash())
		}
		next := r.nonce(alice)
		same(t, "position", r.position(alice), int64(next))
		r.sendAll(r.run(alice, next, next+50))
		r.eventually("a block", func() bool { return r.nonce(alice) > next })
		served = r.head()
		last := r.send(alice, next+50, gas(perps.OrderGas+served.Number.Uint64()))
		r.ok(child.Process.Kill())
		r.refused(child.Wait(), "killed")
		r.wantWitness(last, "pooled", true)
	}
}

func TestConfigSurvivesTOML(t *testing.T) {
	want := simchain.Default(sequencer)
	want.Fund, want.Faults.Send.HangLost, want.Endpoints[1].Faults.Delay = []common.Address{alice.address}, 0.01, simchain.Duration(time.Second)
	var got simchain.Config
	if err := toml.Unmarshal(must.Get(toml.Marshal(want)), &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if (simchain.Config{}).Validate() == nil {
		t.Fatal("an empty configuration is valid")
	}
}
