package lane

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// accrueOnce gives the puppet code whose first call pays for so many bytes of memory, as a market's first trade accrues its funding.
func (r *guardRig) accrueOnce(bytes int) {
	r.evm.SetCode(r.puppet, common.FromHex(fmt.Sprintf("5f54600e5762%06x5160015f555b00", bytes)), tracing.CodeChangeUnspecified)
}

// The member ahead may be skipped on chain. A venue that catches the failure would then leave the next confirmed with no trade.
func TestAMembersLimitCoversTheWorkThatOneAheadHasDoneForIt(t *testing.T) {
	for name, c := range map[string]struct {
		bytes  int
		maxFee uint64
	}{"heavy": {900_000, 0}, "light, with a max_fee": {400_000, params.Ether / 10}, "heavy, with a max_fee": {900_000, params.Ether / 10}} {
		t.Run(name, func(t *testing.T) {
			r := newGuardRig(t)
			r.accrueOnce(c.bytes)
			specs := []*order.Spec{r.spec(2_500_000, "idle"), with(r.spec(0, "idle"), func(s *order.Spec) { s.MaxFee = uint256.Int{c.maxFee} })}
			if len(r.carry(specs...)) < 2 {
				r.expectSigned(r.carry(specs...), 1, 2)
			}
			if members := r.signed[0].Manifest.Members; members[1].Gas < members[0].Uses {
				t.Errorf("it has %d gas, and alone would need %d", members[1].Gas, members[0].Uses)
			}
		})
	}
}

func TestAHeavyMemberRaisesNoLimitThatAMaxFeeMustCover(t *testing.T) {
	r := newGuardRig(t)
	specs := []*order.Spec{r.spec(2_500_000, "spew", 900_000), with(r.spec(0, "idle"), func(s *order.Spec) { s.MaxFee = uint256.Int{params.Ether / 10} })}
	r.carry(specs...)
	if r.expectSigned(r.carry(specs...), 1, 2); r.signed[0].Manifest.Members[1].Gas > 200_000 {
		t.Errorf("it is signed with %d gas", r.signed[0].Manifest.Members[1].Gas)
	}
}

func TestAMembersTrialLeavesGasForAllItsConditions(t *testing.T) {
	r := newGuardRig(t)
	dear := order.Condition{Probe: order.Probe{To: r.puppet, Data: r.data("spew", 600_000)}, Op: order.Eq, Value: uint256.Int{7}}
	spec := with(r.spec(0, "idle"), func(s *order.Spec) { s.Preconditions = slices.Repeat([]order.Condition{dear}, 4) })
	if len(r.carry(spec)) == 0 {
		r.expectSigned(r.carry(spec), 1)
	}
}
