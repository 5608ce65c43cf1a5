package ethrpc

import (
	"bytes"
	"math/big"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func conditionOn(contract int) chain.Query {
	q := probeOf(contract)
	q.Words = 1
	return q
}

func (n *witnessNode) baseFee(t *testing.T) common.Hash {
	fee := must.Get(n.direct.HeaderByHash(t.Context(), n.head.Hash)).BaseFee
	if fee.Sign() == 0 {
		t.Fatal("the block has no base fee")
	}
	return common.BigToHash(fee)
}

// Bugs 29 and 136: these views had no value, or one that depended on how an endpoint let the call be paid for.
func TestADirectConditionIsOneCallFromAddressZeroAtItsBlocksBaseFee(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		fee := n.baseFee(t)
		for contract, want := range map[int]common.Hash{
			whoCalls: {}, oracle: {}, baseFee: fee, shyFee: fee, pricer: fee, higherFee: fee, bothFees: common.BigToHash(new(big.Int).Lsh(fee.Big(), 1)),
		} {
			queries := []chain.Query{conditionOn(contract)}
			for _, a := range slices.Concat(n.Read(t.Context(), n.head, queries), n.Confirm(t.Context(), n.head, queries)) {
				if a.Status != chain.Answered || !bytes.HasPrefix(a.Data, want[:]) {
					t.Errorf("witness %d gives %x (%s), want %x", contract, a.Data, a.Detail, want)
				}
			}
		}
		if a := n.Confirm(t.Context(), n.head, []chain.Query{conditionOn(unpriced)})[0]; a.Status != chain.Reverted {
			t.Errorf("a view that refuses any price gives %+v", a)
		}
	})
}

// Bugs 29 and 137.
func TestAnEndpointThatObeysNoOverridesGivesNoValueAndAnswersTheRest(t *testing.T) {
	refusing := func(status int64) func(*testing.T) *witnessNode {
		return func(t *testing.T) *witnessNode {
			n := newWitnessNode(t, startGeth(t))
			n.refusal.Store(status)
			return n
		}
	}
	const priceAndOverrides = `,"maxPriorityFeePerGas":"0x0","maxFeePerGas":"\w+"(\},\{"blockHash"[^}]*\}),\{"0x0{40}":[^\]]*`
	for name, startNode := range map[string]func(*testing.T) *witnessNode{
		"status 403":                       refusing(http.StatusForbidden),
		"status 500":                       refusing(http.StatusInternalServerError),
		"an error":                         func(t *testing.T) *witnessNode { return gethBehind(t, `"balance":"`, `"balance":"no`) },
		"they are dropped":                 func(t *testing.T) *witnessNode { return gethBehind(t, `,\{"0x0{40}":[^\]]*`, "") },
		"they are dropped with the prices": func(t *testing.T) *witnessNode { return gethBehind(t, priceAndOverrides, "$1") },
	} {
		t.Run(name, func(t *testing.T) {
			n := startNode(t)
			queries := []chain.Query{conditionOn(shyFee), simulation(whoCalls, 100_000, 0), conditionOn(codeSizes)}
			for _, answers := range [][]chain.Answer{n.Read(t.Context(), n.head, queries), n.Confirm(t.Context(), n.head, queries)} {
				if answers[1].Status != chain.Answered {
					t.Errorf("the simulation gives %+v", answers[1])
				}
				for _, a := range []chain.Answer{answers[0], answers[2]} {
					if a.Status != chain.Unknown || a.Detail != errNoOverrides.Error() {
						t.Errorf("a condition gives %+v", a)
					}
				}
			}
		})
	}
}

func TestTheOverridesCanaryMatchesItsSource(t *testing.T) {
	want := assemble(`CALLER BALANCE 127 SHR @funded JUMPI STOP funded: 0 CALLDATALOAD 0 MSTORE 32 0 KECCAK256 0 MSTORE 32 0 RETURN`)
	if !bytes.Equal(fundedHasher, want) {
		t.Errorf("it should be %x", want)
	}
}

func TestAnAddressWithoutCodeIsToldFromAContract(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		for want, to := range []common.Address{witness(oracle), testSigner} {
			if a := n.Confirm(t.Context(), n.head, []chain.Query{{Kind: chain.Codeless, Call: order.Call{To: to}}})[0]; a.Status != chain.Answered || a.Number.Uint64() != uint64(want) {
				t.Errorf("%s gives %+v", to, a)
			}
		}
	})
}

// gethThatResets cuts the connection at requests that hold some text, so many times.
func gethThatResets(t *testing.T, text string, times int64) *witnessNode {
	var left atomic.Int64
	left.Store(times)
	n := newWitnessNode(t, startGeth(t))
	n.resets.Store(new(func(body []byte) bool { return bytes.Contains(body, []byte(text)) && left.Add(-1) >= 0 }))
	return n
}

func TestAnEndpointThatResetsTheConnectionAtOverridesAnswersTheRest(t *testing.T) {
	const always = 1 << 30
	for name, c := range map[string]struct {
		text            string
		times           int64
		condition, runs chain.Limit
	}{
		"at each":          {`"balance"`, always, chain.NoMethod, chain.NoMethod},
		"at a condition's": {`"maxPriorityFeePerGas":"0x0"`, always, chain.NoMethod, 0},
		"once by chance":   {`"balance"`, 1, 0, 0},
	} {
		n := gethThatResets(t, c.text, c.times)
		call := simulation(whoCalls, 100_000, 0)
		runs := chain.Query{Kind: chain.Simulate, Series: &chain.Series{Calls: []chain.Query{call}, Start: n.headAt(t, n.head.Number).Time + 1}}
		answers := n.Read(t.Context(), n.head, []chain.Query{call, conditionOn(shyFee), runs})
		for i, lack := range []chain.Limit{0, c.condition, c.runs} {
			if a := answers[i]; a.Limit != lack || (a.Status == chain.Answered) != (lack == 0) {
				t.Errorf("%s: query %d gives %+v", name, i, a)
			}
		}
	}
}
