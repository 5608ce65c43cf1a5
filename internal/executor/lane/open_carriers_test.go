package lane

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug226ARefusedRefundOnChainCostsNoOtherMemberItsTry(t *testing.T) {
	knownbug.Expect(t, 226, `the whole carrier fails: execution reverted`)
	r := newGuardRig(t)
	r.evm.SetCode(r.keeper, types.AddressToDelegation(r.puppet), tracing.CodeChangeUnspecified)
	paying := with(r.trade(), func(s *order.Spec) { s.Call.Value[0], s.Preconditions = 5, []order.Condition{r.cellIs(0)} })
	r.expectSigned(r.carry(paying, r.trade()), 1, 2)
	const returnsOne = "60015f5260205ff3"
	r.evm.SetCode(r.puppet, common.FromHex(returnsOne), tracing.CodeChangeUnspecified)
	if _, err := r.call(r.keeper, r.signed[0].Call, r.signed[0].Fees.Gas); err != nil {
		t.Errorf("the whole carrier fails: %v", err)
	}
}

func signsBehindACap(t *testing.T, demand int64) {
	t.Helper()
	r := newGuardRig(t)
	r.gasCap = 10_000_000
	spec := with(r.spec(0, "tradeWithGas", 1, demand), func(s *order.Spec) { s.Postconditions = []order.Condition{r.cellIs(1)} })
	for checks := 1; len(r.carry(spec)) == 0; checks++ {
		if checks == 3 || r.verdicts[1].Failure.Reason != order.Undecided {
			t.Fatalf("it fails: %s", r.verdicts[1].Failure.Detail)
		}
	}
}

// Bug 222.
func TestAMemberThatWantsMostOfTheNodesCapIsSigned(t *testing.T) {
	for demand := int64(7_000_000); demand <= 9_000_000; demand += 500_000 {
		signsBehindACap(t, demand)
	}
}

func TestOpenBug222AMemberThatWantsNearlyAllOfTheNodesCapIsSigned(t *testing.T) {
	knownbug.Expect(t, 222, `it fails: postconditions`)
	signsBehindACap(t, 9_700_000)
}

func TestOpenBug269ACallWithoutATrialStaysUnderTheChainsCap(t *testing.T) {
	knownbug.Expect(t, 269, `it gets 30000000 gas`)
	gas := check.Gas{Head: &chain.Head{GasLimit: 60_000_000}, Most: 30_000_000}
	if limit, _ := gas.Limit(check.Trial{Data: []byte{1}, Estimate: 100_000}); limit > params.MaxTxGas {
		t.Errorf("it gets %d gas", limit)
	}
}
