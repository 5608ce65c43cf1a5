package simchain_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

type object = map[string]any

// twins are go-ethereum and the simulator, which must answer alike.
type twins struct {
	*rig
	geth    *gethtest.Node
	clients [2]*rpc.Client
}

// highCap covers the base fee of both.
var highCap = fees(params.GWei, 10*params.GWei)

func newTwins(t *testing.T) *twins { return newTwinsWith(t, false) }

func newTwinsWith(t *testing.T, noLocals bool) *twins {
	geth := gethtest.Start(t, gethtest.Options{
		NoLocals:  noLocals,
		Funded:    []common.Address{alice.address, bob.address},
		Contracts: types.GenesisAlloc{perps.Address: {Nonce: 1, Code: perps.Code(), Storage: perps.Storage(), Balance: common.Big0}},
	})
	r := newRig(t, gethtest.ChainID, func(c *simchain.Config) { c.FundCoins = 1000 })
	w := &twins{rig: r, geth: geth, clients: [2]*rpc.Client{r.dial(geth.URL).Client(), r.eth.Client()}}
	w.mine()
	r.eventually("geth's index", func() bool { return w.answer(0, "eth_getTransactionReceipt", common.Hash{}) == "null" })
	return w
}

func (w *twins) mine() {
	w.geth.Mine()
	w.rig.mine(1)
}

// answer returns a node's result, or its error's code, text and data.
func (w *twins) answer(node int, method string, args ...any) string {
	var result json.RawMessage
	return describe(w.clients[node].CallContext(w.Context(), &result, method, args...), &result)
}

func describe(err error, result *json.RawMessage) string {
	if coded, ok := errors.AsType[rpc.Error](err); ok {
		return fmt.Sprint(coded.ErrorCode(), " ", coded.Error(), " ", coded.(rpc.DataError).ErrorData())
	}
	return string(must.Get(*result, err))
}

func (w *twins) compare(what string, ask func(node int) string) {
	w.Helper()
	if geth, simulated := ask(0), ask(1); geth != simulated {
		w.Errorf("%s:\n     geth: %.1500s\nsimulator: %.1500s", what, geth, simulated)
	}
}

func (w *twins) agree(what, method string, args ...any) {
	w.Helper()
	w.compare(what, func(node int) string { return w.answer(node, method, args...) })
}

func (w *twins) agreeOnSend(what string, tx *types.Transaction) {
	w.Helper()
	w.agree(what, "eth_sendRawTransaction", hexutil.Bytes(must.Get(tx.MarshalBinary())))
}

// agreeOnNonce waits for geth, whose pool sorts itself in the background.
func (w *twins) agreeOnNonce(who wallet, tag string, want uint64) {
	w.Helper()
	for node := range w.clients {
		w.eventually(fmt.Sprintf("node %d's %s nonce to be %d", node, tag, want), func() bool {
			return w.answer(node, "eth_getTransactionCount", who.address, tag) == fmt.Sprintf(`"%#x"`, want)
		})
	}
}

// blockBound matches the fields that differ because the two chains have their own blocks and base fees.
var blockBound = regexp.MustCompile(`"(blockHash|blockTimestamp|effectiveGasPrice|gasPrice)":("\w*"|null),`)

func (w *twins) agreeOnObject(what, method string, args ...any) {
	w.Helper()
	w.compare(what, func(node int) string {
		var value any
		w.ok(w.clients[node].CallContext(w.Context(), &value, method, args...))
		return blockBound.ReplaceAllString(string(must.Get(json.Marshal(value))), "")
	})
}

func coins(n int64) *big.Int { return new(big.Int).Mul(big.NewInt(n), big.NewInt(params.Ether)) }

func TestConformanceOfSends(t *testing.T) {
	w := newTwins(t)
	legacy := &types.LegacyTx{To: &bob.address, Gas: params.TxGas, GasPrice: big.NewInt(10 * params.GWei)}
	for what, tx := range map[string]*types.Transaction{
		"intrinsic gas":     w.tx(alice, 0, gas(20_999), data(nil)),
		"calldata floor":    w.tx(alice, 0, gas(23_000), data(slices.Repeat([]byte{1}, 100))),
		"gas cap":           w.tx(alice, 0, gas(params.MaxTxGas+1)),
		"fee cap":           w.tx(alice, 0, gas(21_000_000), fees(tip, 100*params.GWei)),
		"tip above cap":     w.tx(alice, 0, fees(2, 1)),
		"no tip":            w.tx(alice, 0, fees(0, feeCap)),
		"oversized":         w.tx(alice, 0, gas(5_000_000), data(make([]byte, 128<<10))),
		"init code":         w.tx(alice, 0, gas(5_000_000), to(nil), data(make([]byte, 50_000))),
		"another chain":     alice.sign(5, 0),
		"unprotected":       types.MustSignNewTx(alice.key, types.HomesteadSigner{}, legacy),
		"no funds":          w.tx(pauper, 0),
		"too much value":    w.tx(alice, 0, value(coins(1000))),
		"the highest nonce": w.tx(alice, ^uint64(0)),
	} {
		w.agreeOnSend(what, tx)
	}
	w.agree("not RLP", "eth_sendRawTransaction", "0x02ff")
	w.agree("empty", "eth_sendRawTransaction", "0x")

	rich := []tweak{data(nil), to(&bob.address), value(coins(600))}
	first := w.tx(alice, 0, append(rich, highCap)...)
	w.agreeOnSend("first", first)
	w.agreeOnNonce(alice, "pending", 1)
	w.agreeOnSend("repeat", first)
	w.agreeOnObject("waiting", "eth_getTransactionByHash", first.Hash())
	w.agreeOnSend("pending costs", w.tx(alice, 1, rich...))
	w.agreeOnSend("only the tip raised", w.tx(alice, 0, fees(2*params.GWei, 10*params.GWei)))
	w.agreeOnSend("only the cap raised", w.tx(alice, 0, fees(params.GWei, 20*params.GWei)))
	w.agreeOnSend("a wei short of 10%", w.tx(alice, 0, fees(1.1*params.GWei-1, 11*params.GWei)))
	w.agreeOnSend("10%", w.tx(alice, 0, fees(1.1*params.GWei, 11*params.GWei)))
	w.agreeOnSend("gap", w.tx(alice, 2, highCap))
	w.agreeOnSend("cheap replacement behind a gap", w.tx(alice, 2, highCap, gas(90_000)))
	w.agreeOnSend("cap under the base fee", w.tx(bob, 0, fees(tip, tip)))
	w.mine()
	w.agreeOnNonce(alice, "latest", 1)
	w.agreeOnNonce(bob, "latest", 0)
	w.eventually("geth's pool to see the block", func() bool {
		return !strings.Contains(w.answer(0, "txpool_contentFrom", alice.address), `"nonce":"0x0"`)
	})
	w.agreeOnSend("replaced and mined", first)
	w.agreeOnSend("gap filled", w.tx(alice, 1, highCap))
	w.agreeOnSend("a tip under the floor", w.tx(alice, 3, fees(1, 10*params.GWei)))
	w.agreeOnNonce(alice, "pending", 4)
	w.mine()
	w.agreeOnNonce(alice, "latest", 3)
}

func TestConformanceOfPoolLimits(t *testing.T) {
	w := newTwinsWith(t, true)
	send := func(txs []*types.Transaction, pending, gapped int) {
		for _, client := range w.clients {
			for batch := range slices.Chunk(sends(txs), 1000) {
				w.ok(client.BatchCallContext(t.Context(), batch))
				for _, call := range batch {
					w.ok(call.Error)
				}
			}
		}
		w.eventually("geth's pool to settle", func() bool {
			return w.answer(0, "txpool_status") == fmt.Sprintf(`{"pending":"%#x","queued":"%#x"}`, pending, gapped)
		})
		same(t, "pool", [2]int{w.status().Pending, w.status().Gapped}, [2]int{pending, gapped})
	}
	send(w.run(alice, 1, 201), 0, 64)
	send(w.run(alice, 0, 1), 65, 0)
	send(w.run(alice, 65, 5120), 5120, 0)
	send(w.run(alice, 5120, 5121), 5120, 0)
	send(w.run(alice, 5121, 5300), 5120, 64)

	w.compare("batch limit", func(node int) string {
		batch := make([]rpc.BatchElem, 1001)
		for i := range batch {
			batch[i] = rpc.BatchElem{Method: "eth_chainId", Result: new(string)}
		}
		w.ok(w.clients[node].BatchCallContext(t.Context(), batch))
		return fmt.Sprint(describe(batch[0].Error, new(json.RawMessage)), batch[1].Error)
	})
}

func TestConformanceOfCalls(t *testing.T) {
	w := newTwins(t)
	call := func(input []byte, extra object) object {
		fields := object{"from": alice.address, "to": perps.Address, "input": hexutil.Bytes(input)}
		maps.Copy(fields, extra)
		return fields
	}
	order := perps.Execute(common.Hash{1}, alice.address, 0, 1, 0)
	for what, args := range map[string]object{
		"read":             call(perps.Price(7), nil),
		"order":            call(order, nil),
		"transfer":         call(nil, object{"to": pauper.address, "value": "0x1"}),
		"revert":           call(perps.Execute(common.Hash{}, alice.address, 0, 0, 0), nil),
		"bare revert":      call([]byte{1, 2, 3, 4}, nil),
		"invalid opcode":   call(perps.Trap(common.Hash{}, true), object{"gasPrice": "0x77359400"}),
		"out of gas":       call(order, object{"gas": "0x7530"}),
		"intrinsic gas":    call(order, object{"gas": "0x5208"}),
		"no funds for gas": call(order, object{"from": pauper.address, "gas": "0x20000", "maxFeePerGas": "0x77359400"}),
		"no funds to send": call(nil, object{"from": pauper.address, "value": "0x1", "gas": "0x20000"}),
		"two kinds of fee": call(order, object{"gasPrice": "0x1", "maxFeePerGas": "0x1"}),
		"access list":      call(order, object{"accessList": types.AccessList{{Address: perps.Address, StorageKeys: []common.Hash{{}}}}}),
		"precompile":       call([]byte("abc"), object{"to": common.Address{19: 2}}),
	} {
		w.agree("call: "+what, "eth_call", args, "latest")
		w.agree("estimate: "+what, "eth_estimateGas", args, "latest")
	}
	w.agree("code", "eth_getCode", perps.Address, "latest")
	w.agree("storage", "eth_getStorageAt", perps.Address, slices.Collect(maps.Keys(perps.Storage()))[0], "latest")
	w.agree("short slot", "eth_getStorageAt", perps.Address, "0x0", "latest")
	w.agree("balance", "eth_getBalance", alice.address, "earliest")
	w.agree("no method", "eth_nope")
	w.agree("too few", "eth_getBalance")
	w.agree("too many", "eth_chainId", 1)
}

func TestConformanceOfBlockNames(t *testing.T) {
	w := newTwins(t)
	head := func(node int) common.Hash {
		var block struct{ Hash common.Hash }
		w.ok(w.clients[node].CallContext(t.Context(), &block, "eth_getBlockByNumber", "latest", false))
		return block.Hash
	}
	fork := head(0)
	w.agreeOnSend("order", w.tx(alice, 0, highCap))
	w.agreeOnNonce(alice, "pending", 1)
	w.mine()
	orphans := [2]common.Hash{head(0), head(1)}
	w.geth.Fork(fork)
	w.eventually("geth to take back the orphan", func() bool { return w.answer(0, "txpool_status") == `{"pending":"0x1","queued":"0x0"}` })
	w.geth.EmptyPool()
	w.geth.Mine()
	w.geth.Mine()
	w.reorg(simchain.Reorg{Depth: 1, Orphans: simchain.OrphansForgotten})

	read := object{"to": perps.Address, "data": hexutil.Bytes(perps.Position(alice.address, 0))}
	for what, name := range map[string]func(node int) any{
		"orphan":           func(node int) any { return object{"blockHash": orphans[node]} },
		"canonical orphan": func(node int) any { return object{"blockHash": orphans[node], "requireCanonical": true} },
		"canonical head":   func(node int) any { return object{"blockHash": head(node), "requireCanonical": true} },
		"bare hash":        func(node int) any { return orphans[node] },
		"number":           func(int) any { return object{"blockNumber": "0x2"} },
		"unknown hash":     func(int) any { return object{"blockHash": common.Hash{1}} },
		"future":           func(int) any { return "0x99" },
	} {
		w.compare("call at "+what, func(node int) string { return w.answer(node, "eth_call", read, name(node)) })
		w.compare("nonce at "+what, func(node int) string { return w.answer(node, "eth_getTransactionCount", alice.address, name(node)) })
		w.compare("receipts of "+what, func(node int) string {
			var receipts []any
			err := w.clients[node].CallContext(t.Context(), &receipts, "eth_getBlockReceipts", name(node))
			return fmt.Sprint(receipts == nil, len(receipts), err)
		})
	}
	w.agree("future block", "eth_getBlockByNumber", "0x99", false)
	w.agree("unknown block", "eth_getBlockByHash", common.Hash{1}, false)
	w.agree("future logs", "eth_getLogs", object{"fromBlock": "0x1", "toBlock": "0x99"})
	w.agree("backward logs", "eth_getLogs", object{"fromBlock": "0x2", "toBlock": "0x1"})
	w.agree("future fees", "eth_feeHistory", "0x1", "0x99", []int{})
}

func TestConformanceOfExecution(t *testing.T) {
	w := newTwins(t)
	signer := types.LatestSignerForChainID(big.NewInt(gethtest.ChainID))
	deploy := func(nonce uint64, initCode string) *types.Transaction {
		return w.tx(alice, nonce, highCap, gas(500_000), to(nil), value(common.Big3), data(common.FromHex(initCode)))
	}
	toggle := crypto.CreateAddress(alice.address, 0)
	txs := []*types.Transaction{
		// A contract that flips slot 0 by way of transient storage, and logs with no topic.
		deploy(0, "6c"+"5f54155f5d5f5c5f555f5fa000"+"5f52600d6013f3"),
		w.tx(alice, 1, highCap, to(&toggle)),
		w.tx(alice, 2, highCap, to(&toggle)), // earns a refund
		deploy(3, "60015f5561beefff"),        // stores, then destroys itself
		deploy(4, "60015f555f5fa05f5ffd"),    // stores and logs, then reverts
		w.tx(alice, 5, highCap),
		w.tx(alice, 6, highCap),
		w.tx(alice, 7, highCap, data(perps.Trap(common.Hash{}, false))),
		w.tx(alice, 8, highCap, data(perps.Trap(common.Hash{}, true))),
		types.MustSignNewTx(alice.key, signer, &types.LegacyTx{Nonce: 9, To: &pauper.address, Gas: params.TxGas, GasPrice: big.NewInt(10 * params.GWei), Value: common.Big1}),
		types.MustSignNewTx(alice.key, signer, &types.SetCodeTx{
			ChainID: uint256.NewInt(gethtest.ChainID), Nonce: 10, To: bob.address, Gas: 200_000,
			GasTipCap: uint256.NewInt(params.GWei), GasFeeCap: uint256.NewInt(10 * params.GWei),
			AuthList: []types.SetCodeAuthorization{must.Get(types.SignSetCode(bob.key, types.SetCodeAuthorization{Address: toggle}))},
		}),
	}
	for nonce, tx := range txs {
		w.agreeOnSend("send", tx)
		w.agreeOnNonce(alice, "pending", uint64(nonce+1))
	}
	w.mine()
	w.agreeOnObject("block's receipts", "eth_getBlockReceipts", "latest")
	w.compare("tips", func(node int) string {
		var fees struct{ OldestBlock, Reward any }
		w.ok(w.clients[node].CallContext(t.Context(), &fees, "eth_feeHistory", 2, "latest", []int{0, 50}))
		return fmt.Sprint(fees)
	})
	w.agreeOnObject("logs", "eth_getLogs", object{"fromBlock": "0x0"})
	w.agreeOnObject("some logs", "eth_getLogs", object{"address": perps.Address, "topics": []any{perps.ExecutedTopic, nil, []common.Hash{{}, common.BytesToHash(alice.address[:])}}})
	for nonce, tx := range txs {
		w.agreeOnObject(fmt.Sprint("transaction ", nonce), "eth_getTransactionByHash", tx.Hash())
	}
	destroyed, reverted := crypto.CreateAddress(alice.address, 3), crypto.CreateAddress(alice.address, 4)
	for _, address := range []common.Address{toggle, destroyed, reverted, {18: 0xbe, 19: 0xef}, pauper.address, bob.address} {
		for _, method := range []string{"eth_getBalance", "eth_getCode", "eth_getTransactionCount"} {
			w.agree(fmt.Sprint(method, " ", address), method, address, "latest")
		}
		w.agree(fmt.Sprint("storage of ", address), "eth_getStorageAt", address, "0x0", "latest")
	}

	w.agreeOnSend("delegated, behind a gap", w.tx(bob, 2, highCap))
	w.agreeOnSend("delegated", w.tx(bob, 1, highCap))
	w.agreeOnNonce(bob, "pending", 2)
	w.agreeOnSend("delegated, second", w.tx(bob, 2, highCap))
	w.mine()
	w.agreeOnNonce(bob, "latest", 2)
}
