package ethrpc

import (
	"math/big"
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
