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

func TestOpenBug245NoCarrierHasMoreThanMaxGas(t *testing.T) {
	knownbug.Expect(t, 245, `it is signed with \d+ gas`)
	r := newGuardRig(t)
	r.cfg.Policy.MaxGas = 2_000_000
	if r.expectSigned(r.carry(r.spec(r.cfg.Policy.MaxGas, "idle")), 1); r.signed[0].Fees.Gas > r.cfg.Policy.MaxGas {
		t.Errorf("it is signed with %d gas", r.signed[0].Fees.Gas)
	}
}

func TestOpenBug222AMemberWhoseOwnLimitIsAboveTheNodesCapIsSigned(t *testing.T) {
	knownbug.Expect(t, 222, `it waits: a carrier has too little gas`)
	r := newGuardRig(t)
	if r.gasCap = 2_500_000; len(r.carry(r.spec(3_000_000, "idle"))) == 0 {
		t.Errorf("it waits: %s", r.verdicts[1].Failure.Detail)
	}
}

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

func TestOpenBug269ACallWithoutATrialStaysUnderTheChainsCap(t *testing.T) {
	knownbug.Expect(t, 269, `it gets 30000000 gas`)
	gas := check.Gas{Head: &chain.Head{GasLimit: 60_000_000}, Most: 30_000_000}
	if limit, _ := gas.Limit(check.Trial{Data: []byte{1}, Estimate: 100_000}); limit > params.MaxTxGas {
		t.Errorf("it gets %d gas", limit)
	}
}
