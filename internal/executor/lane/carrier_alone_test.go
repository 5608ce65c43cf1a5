package lane

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// In these tests the first member cheaply spares the last the work that is due in market 0, and is then refused on chain.
const cellOfWaiver, cellOfRefusal, cellOfLast, cellNeverSet = 10, 11, 12, 99

func (r *guardRig) waiverOf(due int64) *order.Spec {
	r.setCell(r.evm, 0, due/55)
	return r.spec(0, "waiveQuietly", cellOfWaiver, 0, cellOfRefusal)
}

// expectTradeOrNoSignature mines what is signed. The last member must have traded, if it is in that.
func (r *guardRig) expectTradeOrNoSignature(specs ...*order.Spec) {
	r.t.Helper()
	signed := r.carry(specs...)
	r.setCell(r.evm, cellOfRefusal, 1)
	r.evm.Finalise(params.Rules{IsEIP158: true})
	for _, tx := range r.signed {
		_, _, err := runtime.Call(r.guard, tx.Call.Data, &runtime.Config{State: r.evm, Origin: r.keeper, Time: r.head.Time, GasLimit: tx.Fees.Gas - chain.IntrinsicGas(tx.Call.Data)})
		must.Do(r.t, err)
	}
	if len(signed) < len(specs)-1 {
		r.t.Errorf("it signed only %v", signed)
	} else if len(signed) == len(specs) && r.evm.GetState(r.puppet, cellOfPuppet(cellOfLast)) == (common.Hash{}) {
		r.t.Error("the last member is signed, and does not trade")
	}
}

// Bug 732. Its run alone ends at its condition, and so shows nothing of the work.
func TestAMemberThatPassesOnlyInCompanyIsCheckedAgainAtTheHead(t *testing.T) {
	r := newGuardRig(t)
	last := r.spec(0, "tradeQuietly", cellOfLast, 1, cellNeverSet, cellNeverSet, 0, 0)
	last.Preconditions = []order.Condition{{Probe: order.Probe{To: r.puppet, Data: r.data("cells", 20)}, Op: order.Gt}}
	r.expectTradeOrNoSignature(r.waiverOf(1_500_000), r.spec(0, "trade", 20, 1), last)
	if verdict := r.verdicts[3]; !verdict.InCompany {
		t.Errorf("its verdict is %+v", verdict)
	}
}

func TestAMemberThatCannotPayForItsCompanyIsCheckedAgainAtTheHead(t *testing.T) {
	for maxFee := uint64(params.Ether / 1_000_000); maxFee < params.Ether; maxFee += maxFee / 8 {
		r := newGuardRig(t)
		tight := with(r.spec(0, "spew", 300_000), payingAtMost(maxFee))
		if r.carry(tight); len(r.carry(tight)) == 0 {
			continue
		}
		r.carry(r.trade(), tight)
		if r.expectSigned(r.carry(r.trade(), tight), 1); !r.verdicts[2].InCompany {
			t.Errorf("it has the verdict %+v", r.verdicts[2])
		}
		return
	}
	t.Error("it was never signed")
}

// Bug 733. The venue looks for the gas that the work may need, and then has little to do.
func TestAMemberTradesWhereSharedWorkWantsGasToSpare(t *testing.T) {
	const excused = 20
	r := newGuardRig(t)
	r.setCell(r.evm, excused, 1)
	specs := []*order.Spec{r.waiverOf(2_000_000), r.spec(0, "tradeQuietly", cellOfLast, 1, excused, cellNeverSet, 1, 0)}
	r.expectSigned(r.carry(specs...), 1)
	if r.expectTradeOrNoSignature(specs...); len(r.signed[0].Manifest.Members) != len(specs) {
		t.Errorf("at its second check it has the verdict %+v", r.verdicts[2])
	}
}

// Bug 734. The second member makes work due in market 1.
func TestAMemberTradesWhereOneAheadSparesItWorkAndAnotherAddsSome(t *testing.T) {
	r := newGuardRig(t)
	r.expectTradeOrNoSignature(r.waiverOf(650_000), r.spec(0, "trade", 1, 650_000/55), r.spec(0, "tradeQuietly", cellOfLast, 0b11, cellNeverSet, cellNeverSet, 0, 0))
}

func TestTheSameHoldsWithATightMaxFee(t *testing.T) {
	r := newGuardRig(t)
	last := with(r.spec(0, "tradeQuietly", cellOfLast, 0b11, cellNeverSet, cellNeverSet, 0, 0), payingAtMost(params.Ether/10_000))
	specs := []*order.Spec{r.waiverOf(650_000), r.spec(0, "trade", 1, 650_000/55), last}
	r.carry(specs...) // It asks for a tight limit.
	r.expectTradeOrNoSignature(specs...)
}

// The first member adds 1 to the cell. So the second is false only behind it, the third either way, and the fourth reverts either way.
func TestAConditionThatIsFalseAloneTooNeedsNoSecondCheck(t *testing.T) {
	r := newGuardRig(t)
	on := func(value uint64) *order.Spec {
		return with(r.spec(0, "trade", 2, 1), func(s *order.Spec) { s.Preconditions = []order.Condition{r.cellIs(value)} })
	}
	r.setCell(r.evm, cellOfRefusal, 1)
	r.expectSigned(r.carry(r.trade(), on(0), on(7), r.waiverOf(0)), 1)
	r.expect(3, order.PreconditionFailed, wire.Confirmed, "read 0, which is not eq 7")
	if !r.verdicts[2].InCompany || r.verdicts[3].InCompany || !r.verdicts[4].InCompany {
		t.Errorf("the verdicts are %+v", r.verdicts)
	}
}
