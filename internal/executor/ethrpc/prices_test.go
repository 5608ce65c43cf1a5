package ethrpc

import (
	"bytes"
	"math/big"
	"sync/atomic"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAPoorSendersEstimateIsNoRevert(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		// At this price its balance pays for 100,000 gas.
		balance := must.Get(n.direct.BalanceAt(t.Context(), testSigner, nil))
		estimate := simulation(hungry, 0, 0)
		estimate.Kind, estimate.Price = chain.Estimate, balance.Div(balance, big.NewInt(100_000)).Uint64()
		if a := n.Check(t.Context(), n.head, []chain.Query{estimate}, 0)[0]; a.Status != chain.Answered || !a.Number.GtUint64(200_000) {
			t.Errorf("%+v", a)
		}
		estimate.Call.To, estimate.Price = witness(thrifty), 1<<35
		if a := n.Confirm(t.Context(), n.head, []chain.Query{estimate})[0]; a.Status != chain.Reverted {
			t.Errorf("a call that reverts for its price gives %+v", a)
		}
	})
}

func TestABalanceIsReadOnlyOnceAnEstimateHasReverted(t *testing.T) {
	n := newWitnessNode(t, startGeth(t))
	var apart, beside atomic.Int32
	n.resets.Store(new(func(body []byte) bool {
		switch {
		case !bytes.Contains(body, []byte("eth_getBalance")):
		case bytes.Contains(body, []byte("eth_estimateGas")):
			beside.Add(1)
		default:
			apart.Add(1)
		}
		return false
	}))
	for i, step := range []struct {
		price         uint64
		want          chain.Status
		apart, beside int32
	}{{1 << 30, chain.Answered, 0, 0}, {1 << 35, chain.Reverted, 1, 0}, {1 << 35, chain.Reverted, 1, 1}} {
		estimate := simulation(thrifty, 0, 0)
		estimate.Kind, estimate.Price = chain.Estimate, step.price
		if a := n.Check(t.Context(), n.head, []chain.Query{estimate}, 0)[0]; a.Status != step.want || apart.Load() != step.apart || beside.Load() != step.beside {
			t.Fatalf("step %d gives %+v, after %d reads apart and %d beside an estimate", i, a, apart.Load(), beside.Load())
		}
	}
}
