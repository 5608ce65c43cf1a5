package ethrpc

import (
	"math/big"
	"net/http"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// value reads the first word of a witness, as a condition does.
func (n *witnessNode) value(t *testing.T, contract int) common.Hash {
	t.Helper()
	answers := n.Read(t.Context(), n.head, []chain.Query{probeOf(contract)})
	requireAnswered(t, answers)
	return common.BytesToHash(answers[0].Data[:common.HashLength])
}

func TestOpenBug29AConditionSeesItsBlocksBaseFee(t *testing.T) {
	knownbug.Expect(t, 29)
	n := newWitnessNode(t, startGeth(t))
	want := must.Get(n.direct.HeaderByHash(t.Context(), n.head.Hash)).BaseFee
	if got := n.value(t, baseFee).Big(); want.Sign() == 0 || got.Cmp(want) != 0 {
		t.Errorf("a condition sees a base fee of %d, and its block has %d", got, want)
	}
}

func TestAConditionNeedsNoStateOverride(t *testing.T) {
	n := newWitnessNode(t, startGeth(t))
	n.refusal.Store(http.StatusBadRequest)
	if sender := n.value(t, whoCalls); sender != (common.Hash{}) {
		t.Errorf("it is called from %s", sender)
	}
}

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
