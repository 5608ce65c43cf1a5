package ethrpc

import (
	"bufio"
	"errors"
	"io"
	"math/big"
	"os"
	"os/exec"
	"reflect"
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

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Contracts of a few instructions each.
var (
	echo, reverter, invalid, spinner = common.Address{1, 1}, common.Address{1, 2}, common.Address{1, 3}, common.Address{1, 4}
	register                         = common.Address{1, 5}

	tinyContracts = types.GenesisAlloc{
		echo:     {Code: common.FromHex("365f5f37365ff3")},                               // Returns its calldata.
		reverter: {Code: common.FromHex("365f5f37365ffd")},                               // Reverts with its calldata.
		register: {Code: common.FromHex("34600c575f545f5260205ff35b5f3534015f54015f55")}, // Adds its first word and any value to a sum. Without value it returns that.
		invalid:  {Code: common.FromHex("fe")},
		spinner:  {Code: common.FromHex("5b5f56")},
	}
	ours = map[common.Address]bool{testSigner: true}
)

func errorData(reason string) []byte {
	word := func(n int) []byte { return common.BigToHash(big.NewInt(int64(n))).Bytes() }
	return slices.Concat(common.FromHex("08c379a0"), word(32), word(len(reason)), common.RightPadBytes([]byte(reason), (len(reason)+31)/32*32))
}

func signed(chainID uint64, tx types.DynamicFeeTx) []byte {
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(chainID))
	return must.Get(types.MustSignNewTx(testKey, signer, &tx).MarshalBinary())
}

func priced(nonce uint64, to common.Address, data []byte) types.DynamicFeeTx {
	return types.DynamicFeeTx{
		Nonce: nonce, To: &to, Data: data, Gas: 100_000, GasTipCap: big.NewInt(params.GWei), GasFeeCap: big.NewInt(10 * params.GWei),
	}
}

// realNode is a node that mines only when told, and holds contracts and a funded testSigner.
type realNode struct {
	url     string
	chainID uint64
	mine    func()
	// reorg replaces the head, whose parent is given, with another block.
	reorg func(parent common.Hash)
}

func startGeth(t testing.TB) realNode {
	node := gethtest.Start(t, gethtest.Options{Funded: []common.Address{testSigner}, Contracts: tinyContracts})
	return realNode{node.URL, gethtest.ChainID, func() { node.Mine() }, func(parent common.Hash) {
		node.Fork(parent)
		node.Mine()
	}}
}

func startAnvil(t testing.TB) realNode { return startAnvilWith(t, "--no-mining") }

func startAnvilWith(t testing.TB, flags ...string) realNode {
	path := os.Getenv("KESTREL_ANVIL")
	if path == "" {
		t.Skip("set KESTREL_ANVIL to the anvil binary")
	}
	anvil := exec.CommandContext(t.Context(), path, append(flags, "--host", "127.0.0.1", "--port", "0")...)
	output := must.Get(anvil.StdoutPipe())
	if err := anvil.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = anvil.Wait() })
	var address string
	for lines, found := bufio.NewScanner(output), false; !found && lines.Scan(); {
		address, found = strings.CutPrefix(lines.Text(), "Listening on ")
	}
	go func() { _, _ = io.Copy(io.Discard, output) }()
	control := must.Get(rpc.Dial("http://" + address))
	call := func(method string, args ...any) {
		if err := control.Call(nil, method, args...); err != nil {
			t.Fatal(err)
		}
	}
	call("anvil_setBalance", testSigner, "0x3635c9adc5dea00000")
	for address, account := range tinyContracts {
		call("anvil_setCode", address, hexutil.Bytes(account.Code))
	}
	return realNode{"http://" + address, 31337, func() { call("evm_mine") }, func(common.Hash) { call("anvil_reorg", 1, []any{}) }}
}

func onRealNodes(t *testing.T, test func(*testing.T, realNode, *running)) {
	for name, startNode := range map[string]func(testing.TB) realNode{
		"geth":  startGeth,
		"anvil": startAnvil,
		"geth by ws URL": func(t testing.TB) realNode {
			node := startGeth(t)
			node.url = "ws" + strings.TrimPrefix(node.url, "http")
			return node
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t)
			node.mine()
			c := start(t, profileOf(node.chainID), node.url)
			c.headAt(t, 1)
			test(t, node, c)
		})
	}
}

func TestRealNodeReads(t *testing.T) {
	onRealNodes(t, func(t *testing.T, _ realNode, c *running) {
		call := func(kind chain.QueryKind, to common.Address, data []byte, gas uint64) chain.Query {
			return chain.Query{Kind: kind, From: testSigner, Call: order.Call{To: to, Data: data}, Gas: gas}
		}
		unaffordable := call(chain.Call, echo, nil, 0)
		unaffordable.Call.Value.Lsh(uint256.NewInt(1), 200)
		cases := []struct {
			query  chain.Query
			status chain.Status
			detail string
		}{
			{call(chain.Call, echo, []byte("hello"), 0), chain.Answered, ""},
			{call(chain.Estimate, testSigner, nil, 0), chain.Answered, ""},
			{chain.Query{Kind: chain.Balance, From: testSigner}, chain.Answered, ""},
			{chain.Query{Kind: chain.Nonce, From: testSigner}, chain.Answered, ""},
			{chain.Query{Kind: chain.Tip}, chain.Answered, ""},
			{chain.Query{Kind: chain.Call, Call: order.Call{To: echo}}, chain.Answered, ""},
			{call(chain.Call, reverter, errorData("rate limit: batch too large"), 0), chain.Reverted, "rate limit: batch too large"},
			{call(chain.Estimate, reverter, errorData("closed"), 0), chain.Reverted, "closed"},
			{call(chain.Call, reverter, append(common.FromHex("4e487b71"), common.Hash{31: 0x12}.Bytes()...), 0), chain.Reverted, "panic: division or modulo by zero"},
			{call(chain.Call, reverter, common.FromHex("deadbeef01"), 0), chain.Reverted, "0xdeadbeef"},
			{call(chain.Call, reverter, nil, 0), chain.Reverted, ""},
			{call(chain.Call, invalid, nil, 0), chain.Reverted, ""},
			{call(chain.Estimate, invalid, nil, 0), chain.Reverted, ""},
			{call(chain.Call, spinner, nil, 50_000), chain.Unknown, ""},
			{call(chain.Estimate, spinner, nil, 50_000), chain.Reverted, ""},
			{call(chain.Call, echo, nil, 1000), chain.Unknown, ""},
			{unaffordable, chain.Unknown, ""},
		}
		var queries []chain.Query
		for _, tc := range cases {
			queries = append(queries, tc.query)
		}
		answers := c.Read(t.Context(), c.headAt(t, 1).BlockRef, queries)
		for i, tc := range cases {
			if a := answers[i]; a.Status != tc.status || tc.detail != "" && a.Detail != tc.detail {
				t.Errorf("query %d: status %d, %q; want %d, %q", i, a.Status, a.Detail, tc.status, tc.detail)
			}
		}
		if string(answers[0].Data) != "hello" || answers[1].Number.Uint64() != params.TxGas || answers[2].Number.Dec() != "1000000000000000000000" {
			t.Errorf("wrong values: %v", answers[:3])
		}
		if c.remotes[0].estimatesByNumber.Load() {
			t.Error("the node refused a block hash in eth_estimateGas")
		}
	})
}

func TestRealNodeSends(t *testing.T) {
	onRealNodes(t, func(t *testing.T, node realNode, c *running) {
		tx := func(nonce uint64, change func(*types.DynamicFeeTx)) []byte {
			tx := priced(nonce, echo, nil)
			change(&tx)
			return signed(node.chainID, tx)
		}
		first := signed(node.chainID, priced(0, echo, nil))
		sent := c.Send(t.Context(), testSigner, [][]byte{
			first,
			first,
			tx(0, func(tx *types.DynamicFeeTx) { tx.Gas++ }),
			tx(1, func(tx *types.DynamicFeeTx) { tx.Gas = 20_000 }),
			tx(1, func(tx *types.DynamicFeeTx) { tx.Gas, tx.GasFeeCap = 100_000_000, big.NewInt(2*params.GWei) }),
			tx(1, func(tx *types.DynamicFeeTx) { tx.Value = new(big.Int).Lsh(big.NewInt(1), 100) }),
			[]byte("not a transaction"),
		}, false)
		if want := []chain.Class{chain.Acknowledged, chain.Acknowledged, chain.SlotHeld, chain.BadGas, chain.BadGas, chain.NoFunds, chain.Unanswered}; !slices.Equal(sent.Classes, want) {
			t.Errorf("classes %v, want %v", sent.Classes, want)
		}
		eventually(t, "the pool counts the transaction", func() bool {
			probe := c.Send(t.Context(), testSigner, nil, false)
			return probe.HasPending && probe.Pending == 1
		})
		if nonces := must.Get(c.Nonces(t.Context(), []common.Address{testSigner, echo}, true)).Highest; !slices.Equal(nonces, []order.Nonce{1, 0}) {
			t.Errorf("nonces %v", nonces)
		}
		node.mine()
		eventually(t, "a mined nonce is too low", func() bool {
			return c.Send(t.Context(), testSigner, [][]byte{first}, true).Classes[0] == chain.NonceLow
		})
	})
}

func TestRealNodeBlocksAndReorg(t *testing.T) {
	onRealNodes(t, func(t *testing.T, node realNode, c *running) {
		ctx := t.Context()
		raws := [][]byte{signed(node.chainID, priced(0, echo, []byte{7})), signed(node.chainID, priced(1, reverter, errorData("too late")))}
		eventually(t, "the node has pooled both", func() bool { return c.Send(ctx, testSigner, raws, false).Pending == 2 })
		node.mine()
		head := c.headAt(t, 2)
		blocks := must.Get(c.Blocks(ctx, 1, 10, ours, nil))
		if len(blocks) != 2 || blocks[1].Ref != head.BlockRef || blocks[1].Parent != blocks[0].Ref.Hash || len(blocks[1].Receipts) != 2 {
			t.Fatalf("blocks %+v", blocks)
		}
		for i, r := range blocks[1].Receipts {
			if r.Hash != crypto.Keccak256Hash(raws[i]) || r.Reverted != (i == 1) || r.Fee.Uint64() != r.GasUsed*(head.BaseFee+params.GWei) {
				t.Errorf("receipt %d: %+v", i, r)
			}
		}
		eventually(t, "the revert is explained", func() bool { return must.Get(c.Blocks(ctx, 2, 1, ours, nil))[0].Receipts[1].Revert == "too late" })
		if block := must.Get(c.Blocks(ctx, 2, 1, nil, nil))[0]; len(block.Receipts) != 0 {
			t.Errorf("receipts of strangers: %+v", block)
		}
		hashes := []common.Hash{crypto.Keccak256Hash(raws[1]), crypto.Keccak256Hash(raws[0])}
		txs := must.Get(c.OutsideTxs(ctx, head.BlockRef, hashes))
		if txs[0].Nonce != 1 || !txs[1].Call.Equal(order.Call{To: echo, Data: []byte{7}}) {
			t.Errorf("transactions %+v", txs)
		}
		if byIndex, err := c.outsideTxsByIndex(ctx, c.remotes[0], head.BlockRef, hashes); err != nil || !reflect.DeepEqual(txs, byIndex) {
			t.Errorf("by index: %+v, %v", byIndex, err)
		}
		if _, err := c.OutsideTxs(ctx, head.BlockRef, []common.Hash{{1}}); err == nil {
			t.Error("a transaction that is not in the block was found")
		}
		eventually(t, "a transaction is found by its hash, and an unknown one is not", func() bool {
			from, tx, err := c.Transaction(ctx, hashes[1])
			_, _, unknown := c.Transaction(ctx, common.Hash{1})
			return err == nil && from == testSigner && tx.Call.Equal(txs[1].Call) && errors.Is(unknown, chain.ErrNotFound)
		})
		if _, err := c.Blocks(ctx, 3, 1, ours, nil); !errors.Is(err, chain.ErrNotFound) {
			t.Errorf("a block past the head: %v", err)
		}
		if final, err := c.Finalized(ctx); err != nil || final.Number != 0 {
			t.Errorf("finalized %v %v", final, err)
		}

		node.reorg(head.Parent)
		eventually(t, "the head is replaced", func() bool { return c.headAt(t, 2).Hash != head.Hash })
		node.mine()
		c.headAt(t, 3)
		orphaned := []chain.Query{{Kind: chain.Nonce, From: testSigner}, {Kind: chain.Call, Call: order.Call{To: reverter}}, {Kind: chain.Estimate, Call: order.Call{To: invalid}}}
		for i, a := range c.Read(ctx, head.BlockRef, orphaned) {
			if a.Status != chain.Unknown {
				t.Errorf("query %d was answered from an orphan: %+v", i, a)
			}
		}
	})
}

func TestGethBatchLimitIsLearnt(t *testing.T) {
	node := startGeth(t)
	profile := profileOf(node.chainID)
	profile.MaxBatch = 1500
	c := start(t, profile, node.url)
	for _, a := range c.Read(t.Context(), c.headAt(t, 0).BlockRef, slices.Repeat([]chain.Query{{Kind: chain.Nonce}}, 2000)) {
		if a.Status != chain.Answered {
			t.Fatalf("%+v", a)
		}
	}
}
