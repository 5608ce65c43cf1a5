package ethrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// assemble takes mnemonics, numbers to push, "name:" for a place to jump to, and "@name" to push it.
func assemble(source string) []byte {
	places := map[string]byte{}
	var code []byte
	for range 2 {
		code = nil
		for line := range strings.Lines(source) {
			line, _, _ = strings.Cut(line, ";")
			for word := range strings.FieldsSeq(line) {
				var number byte
				if name, is := strings.CutSuffix(word, ":"); is {
					places[name], code = byte(len(code)), append(code, byte(vm.JUMPDEST))
				} else if name, is := strings.CutPrefix(word, "@"); is {
					code = append(code, byte(vm.PUSH1), places[name])
				} else if _, err := fmt.Sscan(word, &number); err == nil {
					code = append(code, byte(vm.PUSH1), number)
				} else {
					code = append(code, byte(vm.StringToOp(word)))
				}
			}
		}
	}
	return code
}

// The comments show the stack. The bundler calls itself for each entry, with the surcharge inverted as the first word.
const bundlerSource = `
	GAS CALLER ADDRESS EQ @own JUMPI STOP
own:	0 CALLDATALOAD DUP1 255 SHR @one JUMPI            ; gas, first word
	DUP2 DUP2 GT SWAP2 SWAP1 SUB MUL NOT 0 32         ; inverted surcharge, output's size, place in the input
loop:	DUP1 CALLDATASIZE GT @entry JUMPI POP 0 RETURN
entry:	DUP3 DUP3 MSTORE
	DUP1 CALLDATALOAD 224 SHR 64 ADD                  ; ..., the entry's size
	DUP1 DUP3 DUP5 32 ADD CALLDATACOPY
	0 0 DUP3 32 ADD DUP6 0 ADDRESS GAS CALL POP ADD
	RETURNDATASIZE 0 DUP4 RETURNDATACOPY
	SWAP1 RETURNDATASIZE ADD SWAP1 @loop JUMP

one:	NOT 96 CALLDATASIZE SUB DUP1 96 0 CALLDATACOPY    ; gas, surcharge, data's length
	32 CALLDATALOAD 32 SHL 192 SHR DUP3 DUP2 GT GAS   ; ..., the call's gas, whether it covers the surcharge, gas before
	0 0 DUP6 0 64 CALLDATALOAD 32 CALLDATALOAD DUP11 DUP10 SUB CALL
	SWAP1 GAS SWAP1 SUB SWAP2 AND MUL                 ; ..., gas used or zero
	128 SHL RETURNDATASIZE ADD 0 MSTORE
	RETURNDATASIZE 0 32 RETURNDATACOPY
	RETURNDATASIZE 32 ADD 0 REVERT
`

func TestTheBundlerMatchesItsSource(t *testing.T) {
	if want := assemble(bundlerSource); !bytes.Equal(bundler, want) {
		t.Errorf("bundler should be %x", want)
	}
}

// These contracts would show any way in which a bundled call differs from a plain one.
var witnesses = []string{
	`CALLER 0 MSTORE ORIGIN 32 MSTORE CALLVALUE 64 MSTORE SELFBALANCE 96 MSTORE 128 0 RETURN`,
	`0 SLOAD 1 ADD DUP1 0 SSTORE 0 MSTORE 32 0 RETURN ; counts its calls`,
	`0 0 0 0 CALLVALUE CALLER 0 CALL 0 MSTORE 32 0 RETURN ; pays its caller back`,
	`CALLER EXTCODESIZE @no JUMPI 32 0 RETURN no: 0 0 REVERT ; serves no contract`,
	`0 CALLDATALOAD 248 SHR @no JUMPI 32 0 RETURN no: 0 0 REVERT ; reverts unless its first byte is zero`,
	`200 200 MUL 10 MUL MLOAD 32 0 RETURN ; uses 340,000 gas`,
	`GASPRICE 0 MSTORE 32 0 RETURN`,
}

const whoCalls, counter, refunder, snob, picky, heavy, pricer = 0, 1, 2, 3, 4, 5, 6

func witness(i int) common.Address { return crypto.CreateAddress(testSigner, uint64(i)) }

// countingNode is a node that holds the witnesses, behind a gateway that counts its eth_calls to them.
type countingNode struct {
	*running
	direct *ethclient.Client
	head   order.BlockRef
	calls  atomic.Int64
	// refusal, if set, is the HTTP status for a request with a state override.
	refusal atomic.Int64
}

func onEveryClient(t *testing.T, test func(*testing.T, *countingNode)) {
	for name, startNode := range map[string]func(testing.TB) realNode{
		"geth": startGeth, "anvil": startAnvil,
		"geth under Amsterdam": func(t testing.TB) realNode {
			geth := gethtest.Start(t, gethtest.Options{Funded: []common.Address{testSigner}, Amsterdam: true})
			return realNode{url: geth.URL, chainID: must.Get(geth.Client.ChainID(t.Context())).Uint64(), mine: func() { geth.Mine() }}
		},
		"a chain with a surcharge": func(t testing.TB) realNode {
			settings := simchain.Default(1338)
			settings.Fund, settings.Faults.Halt, settings.ExtraGas = []common.Address{testSigner}, true, 30_000
			simulated := must.Get(simchain.Start(settings, t.TempDir()))
			t.Cleanup(func() { must.Do(t, simulated.Close()) })
			control := must.Get(ethclient.Dial(simulated.URLs()[0])).Client()
			return realNode{url: simulated.URLs()[0], chainID: settings.ChainID, mine: func() { must.Do(t, control.Call(nil, "sim_mine", 1)) }}
		},
	} {
		t.Run(name, func(t *testing.T) { test(t, newCountingNode(t, startNode(t))) })
	}
}

func newCountingNode(t *testing.T, node realNode) *countingNode {
	n := &countingNode{direct: must.Get(ethclient.Dial(node.url))}
	for i, source := range witnesses {
		tx := priced(uint64(i), common.Address{}, program.New().ReturnViaCodeCopy(assemble(source)).Bytes())
		tx.To, tx.Gas = nil, 1_000_000
		must.Do(t, n.direct.Client().Call(nil, "eth_sendRawTransaction", hexutil.Bytes(signed(node.chainID, tx))))
	}
	eventually(t, "the witnesses are mined", func() bool {
		node.mine()
		return len(must.Get(n.direct.CodeAt(t.Context(), witness(len(witnesses)-1), nil))) > 0
	})
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // A broken request is the node's to refuse.
		if status := n.refusal.Load(); status != 0 && bytes.Contains(body, []byte(`"code"`)) {
			w.WriteHeader(int(status))
			return
		}
		if bytes.Contains(body, []byte(hexutil.Encode(testSigner[:]))) {
			n.calls.Add(int64(bytes.Count(body, []byte("eth_call"))))
		}
		if reply, err := http.Post(node.url, "application/json", bytes.NewReader(body)); err == nil {
			_, _ = io.Copy(w, reply.Body)
			_ = reply.Body.Close()
		}
	}))
	t.Cleanup(gateway.Close)
	n.running = start(t, profileOf(node.chainID), gateway.URL)
	n.head = n.headAt(t, must.Get(n.direct.BlockNumber(t.Context()))).BlockRef
	return n
}

// expectAsPlain reads queries together, holds each answer against a plain eth_call's, and returns the eth_calls that it took.
func (n *countingNode) expectAsPlain(t *testing.T, queries []chain.Query) int {
	t.Helper()
	n.calls.Store(0)
	for i, got := range n.Read(t.Context(), n.head, queries) {
		var want hexutil.Bytes
		err := n.direct.Client().CallContext(context.Background(), &want, "eth_call", json.RawMessage(new(request).call(&queries[i]).buf), "latest")
		if (got.Status == chain.Answered) != (err == nil) || !bytes.Equal(got.Data, want) {
			t.Errorf("query %d, %+v: %+v, and plainly %s, %v", i, queries[i], got, want, err)
		}
	}
	return int(n.calls.Load())
}

func simulation(contract int, gas, value uint64, data ...byte) chain.Query {
	q := chain.Query{Kind: chain.Call, From: testSigner, Call: order.Call{To: witness(contract), Data: append(data, 0, 0, 0, 0)}, Gas: gas}
	q.Call.Value.SetUint64(value)
	return q
}

func probeOf(contract int) chain.Query {
	return chain.Query{Kind: chain.Call, Call: order.Call{To: witness(contract), Data: []byte{0}}}
}

func TestABatchTakesTwoCallsAndEachKeepsItsSenderAndItsOwnState(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *countingNode) {
		var queries []chain.Query
		for value := range uint64(8) {
			queries = append(queries, simulation(whoCalls, 300_000, value), simulation(counter, 300_000, 0), simulation(refunder, 300_000, value+1), probeOf(whoCalls), probeOf(counter))
		}
		if calls := n.expectAsPlain(t, queries); calls != 2 {
			t.Errorf("it took %d calls", calls)
		}
	})
}

func TestASimulationSeesItsPriceOrIsAskedWithoutOne(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *countingNode) {
		const price = 50_000_000_000
		paid := simulation(pricer, 300_000, 0)
		paid.Price = price
		unpaid, estimate := paid, paid
		unpaid.From, estimate.From, estimate.Kind, estimate.Gas = common.Address{7}, common.Address{7}, chain.Estimate, 0
		for i, a := range n.Read(t.Context(), n.head, []chain.Query{paid, paid, unpaid, unpaid, estimate}) {
			if seen := common.BytesToHash(a.Data).Big().Uint64(); a.Status != chain.Answered || i < 2 && seen != price {
				t.Errorf("query %d: %+v", i, a)
			}
		}
		if calls := n.expectAsPlain(t, []chain.Query{paid, paid, paid}); calls != 1 {
			t.Errorf("after a sender that could not pay, a batch took %d calls", calls)
		}
	})
}

func TestABundledCallPassesWithNoLessGasThanAPlainOne(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *countingNode) {
		for _, q := range []chain.Query{simulation(counter, 0, 0), simulation(counter, 0, 1, bytes.Repeat([]byte{1}, 100)...), simulation(heavy, 0, 0)} {
			least := uint64(sort.Search(1_000_000, func(gas int) bool {
				q.Gas = uint64(gas + 1)
				return n.direct.Client().Call(nil, "eth_call", json.RawMessage(new(request).call(&q).buf), "latest") == nil
			})) + 1
			short, enough := q, q
			short.Gas, enough.Gas = least-1, least
			n.expectAsPlain(t, []chain.Query{short, enough})
		}
	})
}

func TestWhatFailsInABundleIsAskedPlainlyAndThenAtOnce(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *countingNode) {
		queries := []chain.Query{
			simulation(picky, 300_000, 0), simulation(picky, 300_000, 0, 1), simulation(picky, 300_000, 0, 0), simulation(snob, 300_000, 0),
			probeOf(heavy), probeOf(counter),
		}
		if calls := n.expectAsPlain(t, queries); calls != 6 {
			t.Errorf("two bundles, three misfits and their canary took %d calls", calls)
		}
		if _, plain := n.remotes[0].misfits.bundles([]*chain.Query{&queries[0], &queries[1], &queries[2], new(simulation(snob, 300_000, 0, 0))}, -1); !slices.Equal(plain, []int{1, 3}) {
			t.Errorf("%v are asked plainly", plain)
		}
	})
}

func TestAGatewayThatRefusesStateOverridesIsAskedPlainly(t *testing.T) {
	n := newCountingNode(t, startGeth(t))
	n.refusal.Store(http.StatusBadRequest)
	n.expectAsPlain(t, []chain.Query{simulation(whoCalls, 300_000, 1), simulation(counter, 300_000, 0), probeOf(whoCalls)})
}
