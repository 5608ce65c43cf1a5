package ethrpc

import (
	"math/big"
	"net/http"
	"testing"
	"time"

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

func (n *witnessNode) expectBaseFee(t *testing.T) {
	t.Helper()
	want := must.Get(n.direct.HeaderByHash(t.Context(), n.head.Hash)).BaseFee
	if got := n.value(t, baseFee).Big(); want.Sign() == 0 || got.Cmp(want) != 0 {
		t.Errorf("a condition sees a base fee of %d, and its block has %d", got, want)
	}
}

func TestAConditionSeesItsBlocksBaseFee(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		if n.expectBaseFee(t); n.value(t, pricer) != n.value(t, baseFee) {
			t.Errorf("it sees a gas price of %d", n.value(t, pricer).Big())
		}
	})
}

func TestAConditionThatRevertsIsNotPassedByHowItIsAsked(t *testing.T) {
	n := newWitnessNode(t, startGeth(t))
	for range 2 {
		answers := n.Read(t.Context(), n.head, []chain.Query{probeOf(needsNoBaseFee), probeOf(oracle), probeOf(needsBurnt)})
		if burns := n.value(t, burnt) != (common.Hash{}); answers[0].Status != chain.Reverted || answers[1].Status != chain.Answered || (answers[2].Status == chain.Answered) != burns {
			t.Errorf("%+v", answers)
		}
	}
}

func TestAGatewayThatRefusesStateOverridesIsAskedConditionsWithoutAPrice(t *testing.T) {
	n := newWitnessNode(t, startGeth(t))
	n.refusal.Store(http.StatusBadRequest)
	n.value(t, whoCalls)
}

func TestAPassingErrorDoesNotTakeAConditionsPriceAway(t *testing.T) {
	c := startScripted(t, &script{reply: func(call scriptedCall) string {
		if len(call.Params) > 2 {
			return `"error":{"code":-32603,"message":"internal error"}`
		}
		return `"result":"0x00"`
	}})
	read := func() chain.Status { return c.Read(t.Context(), genesis, []chain.Query{probeOf(baseFee)})[0].Status }
	first, facts := read(), &c.remotes[0].conditions
	facts.Lock()
	facts.refusedSince = facts.refusedSince.Add(-time.Hour)
	facts.Unlock()
	if second := read(); first != chain.Unknown || second != chain.Unknown {
		t.Errorf("two errors an hour apart give %d and %d", first, second)
	}
	eventually(t, "an error that lasts does", func() bool { return read() == chain.Answered })
}

func TestOpenBug29AConditionSeesTheBaseFeeWithoutStateOverrides(t *testing.T) {
	knownbug.Expect(t, 29)
	n := newWitnessNode(t, startGeth(t))
	n.refusal.Store(http.StatusBadRequest)
	n.expectBaseFee(t)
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
