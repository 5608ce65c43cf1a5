package ethrpc

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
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

// These contracts show how they are called.
var witnesses = []string{
	`CALLER 0 MSTORE ORIGIN 32 MSTORE CALLVALUE 64 MSTORE 96 0 RETURN`,
	`CALLER EXTCODESIZE 0 MSTORE 0 EXTCODESIZE 32 MSTORE 64 0 RETURN`,
	`GAS 0 MSTORE 32 0 RETURN`,
	`GASPRICE 0 MSTORE 32 0 RETURN`,
	`BASEFEE 0 MSTORE 32 0 RETURN`,
	`200 200 MUL 5 MUL GAS GT @yes JUMPI 0 0 REVERT yes: ; reverts with under 200,000 gas, as when an inner call runs out`,
	`1 34 SHL GASPRICE LT @yes JUMPI 0 0 REVERT yes: ; reverts at a price of 2^34 wei`,
	`0 BALANCE 0 MSTORE 32 0 RETURN`,
	`CALLER ISZERO @yes JUMPI 0 0 REVERT yes: 32 0 RETURN ; serves only address zero`,
	`200 200 MUL 40 MUL GAS LT @skip JUMPI 1 BALANCE 200 200 MUL MLOAD skip: ; does a little work, if it has 1,600,000 gas`,
	`BASEFEE GASPRICE ADD 0 MSTORE 32 0 RETURN`,
	`CALLER EXTCODESIZE ISZERO @yes JUMPI 0 0 REVERT yes: ; refuses a sender with code`,
	`CALLDATASIZE 1 EQ @inner JUMPI 32 0 1 0 0 ADDRESS GAS CALL 0 MLOAD AND @yes JUMPI 0 0 REVERT inner: 1 0 MSTORE 32 0 RETURN yes: ; passes if a call to itself gives 1`,
	`0 CALLDATALOAD NUMBER EQ @done JUMPI 200 200 MUL 32 MUL MLOAD done: ; takes over 3,000,000 gas, except in the block that it is given`,
	`GASPRICE DUP1 BASEFEE LT @price JUMPI POP BASEFEE price: 0 MSTORE 32 0 RETURN ; gives the higher of the two`,
	`GASPRICE ISZERO @yes JUMPI 0 0 REVERT yes: 7 0 MSTORE 32 0 RETURN ; refuses any price`,
	`CALLER ISZERO BASEFEE MUL 0 MSTORE 32 0 RETURN ; gives the base fee to address zero, and 0 to any other sender`,
	`0 CALLDATALOAD GAS LT @skip JUMPI 1 BALANCE 200 200 MUL MLOAD skip: ; does a little work, if it has the gas that it is given`,
	`GASPRICE BASEFEE OR ISZERO 0 CALLDATALOAD NUMBER GT OR 0 MSTORE 32 0 RETURN ; gives 1 if gas is free, or after the block that it is given`,
	`GASPRICE ISZERO @work JUMPI 200 200 MUL 40 MUL GAS LT @skip JUMPI work: 1 BALANCE 200 200 MUL MLOAD skip: ; is gated, unless gas is free`,
	`BASEFEE ISZERO @work JUMPI 200 200 MUL 40 MUL GAS LT @skip JUMPI work: 1 BALANCE 200 200 MUL MLOAD skip: ; is gated, unless there is no base fee`,
	`CALLDATASIZE @inner JUMPI 0 0 1 0 ADDRESS GAS DELEGATECALL @yes JUMPI 0 0 REVERT inner: 1 0 SSTORE yes: ; writes, as from behind a proxy`,
	`0 CALLDATALOAD TIMESTAMP LT @yes JUMPI 0 0 REVERT yes: ; reverts from the time that it is given`,
	`CALLER 0 MSTORE ORIGIN 32 MSTORE CALLVALUE 64 MSTORE 96 0 REVERT`,
}

const (
	whoCalls = iota
	codeSizes
	gasLeft
	pricer
	baseFee
	hungry
	thrifty
	burnt
	oracle
	gated
	bothFees
	noCode
	reentrant
	accruing
	higherFee
	unpriced
	shyFee
	gatedAt
	freeOrLate
	gatedIfPaid
	gatedIfBaseFee
	proxiedWriter
	expiring
	whoIsRefused
)

func witness(i int) common.Address { return crypto.CreateAddress(testSigner, uint64(i)) }

// witnessNode is a node that holds the witnesses, behind a gateway.
type witnessNode struct {
	*running
	direct *ethclient.Client
	head   order.BlockRef
	// refusal, if set, is the HTTP status for a request with a state override.
	refusal atomic.Int64
	// resets, unless nil, picks the requests at which the connection is cut.
	resets atomic.Pointer[func(body []byte) bool]
}

func onEveryClient(t *testing.T, test func(*testing.T, *witnessNode)) {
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
		t.Run(name, func(t *testing.T) { test(t, newWitnessNode(t, startNode(t))) })
	}
}

func newWitnessNode(t *testing.T, node realNode) *witnessNode {
	n := &witnessNode{direct: must.Get(ethclient.Dial(node.url))}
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
		if resets := n.resets.Load(); resets != nil && (*resets)(body) {
			panic(http.ErrAbortHandler)
		}
		if status := n.refusal.Load(); status != 0 && bytes.Contains(body, []byte(`"balance"`)) {
			w.WriteHeader(int(status))
			return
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

func simulation(contract int, gas, value uint64) chain.Query {
	q := chain.Query{Kind: chain.Call, From: testSigner, Call: order.Call{To: witness(contract), Data: make([]byte, 4)}, Gas: gas}
	q.Call.Value.SetUint64(value)
	return q
}

func probeOf(contract int) chain.Query {
	return chain.Query{Kind: chain.Call, Call: order.Call{To: witness(contract), Data: []byte{0}}}
}

func TestEachCallOfABatchSeesWhatAPlainCallDoes(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		queries := []chain.Query{probeOf(whoCalls), probeOf(pricer), probeOf(codeSizes), probeOf(gasLeft), probeOf(burnt), probeOf(oracle)}
		for _, contract := range []int{whoCalls, codeSizes, gasLeft} {
			queries = append(queries, simulation(contract, 300_000, 0), simulation(contract, 300_000, 7))
		}
		for i, got := range n.Read(t.Context(), n.head, queries) {
			var want hexutil.Bytes
			must.Do(t, n.direct.Client().Call(&want, "eth_call", json.RawMessage(new(request).call(&queries[i]).buf), "latest"))
			if got.Status != chain.Answered || !bytes.Equal(got.Data, want) {
				t.Errorf("query %d gives %x (%s), and a plain call %s", i, got.Data, got.Detail, want)
			}
		}
	})
}

func TestASimulationSeesItsPriceOrIsAskedWithoutOne(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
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
	})
}
