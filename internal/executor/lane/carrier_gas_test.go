package lane

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// catchUp is code that pays for as many bytes of memory as its argument is over the last call's, as a trade accrues the funding that is due.
const catchUp = "5f5460043503516004355f55"

// The members ahead may be skipped on chain. A venue that catches the failure would then leave the next confirmed with no trade.
func TestAMembersLimitCoversTheWorkThatThoseAheadHaveDoneForIt(t *testing.T) {
	for _, maxFee := range []uint64{0, params.Ether / 2} {
		r := newGuardRig(t)
		r.evm.SetCode(r.puppet, common.FromHex(catchUp), tracing.CodeChangeUnspecified)
		last := with(r.spec(0, "spew", 900_000), func(s *order.Spec) { s.MaxFee = uint256.Int{maxFee} })
		specs := []*order.Spec{r.spec(400_000, "spew", 300_000), r.spec(400_000, "spew", 600_000), r.spec(400_000, "spew", 900_000), last}
		if len(r.carry(specs...)) < len(specs) {
			r.expectSigned(r.carry(specs...), 1, 2, 3, 4)
		}
		limit := r.signed[0].Manifest.Members[3].Gas
		if _, err := r.call(r.keeper, last.Call, limit); err != nil {
			t.Errorf("with a max_fee of %d it has %d gas, and alone that ends in: %v", maxFee, limit, err)
		}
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
	spec := r.spec(0, "idle")
	for i := range int64(4) { // Equal calls would be made once.
		spec.Preconditions = append(spec.Preconditions, order.Condition{Probe: order.Probe{To: r.puppet, Data: r.data("spew", 600_000+i)}, Op: order.Eq, Value: uint256.Int{7}})
	}
	if len(r.carry(spec)) == 0 {
		r.expectSigned(r.carry(spec), 1)
	}
}

// To undo a call the guard calls itself, with the calls of every member's conditions.
func TestACarrierReachesAMemberWithPostconditionsWhateverOthersShare(t *testing.T) {
	r := newGuardRig(t)
	var specs []*order.Spec
	for i := range 40 {
		long := r.cellIs(0)
		long.Probe.ViewGas, long.Probe.Data = 30_000, append(long.Probe.Data, bytes.Repeat([]byte{byte(i + 1)}, 1500)...)
		specs = append(specs, with(r.spec(120_000, "spew", 200_000), func(s *order.Spec) { s.Preconditions = []order.Condition{long} }))
	}
	traded := r.cellIs(1)
	traded.Probe.ViewGas = 30_000
	specs = append(specs, with(r.trade(), func(s *order.Spec) { s.Postconditions = []order.Condition{traded} }))
	if signed := r.carry(specs...); len(signed) != len(specs) {
		t.Errorf("it signed only %v", signed)
	}
}

// Bug 222. A plain call then gets all the gas too, and fails if it reverts. A second check comes with that limit, as does the function's next order.
func TestANodesCapOnGasChangesNoMembersEnd(t *testing.T) {
	r := newGuardRig(t)
	r.gasCap = 10_000_000
	noticed := with(r.spec(0, "tradeWithGas", 1, 2_000_000), func(s *order.Spec) { s.Postconditions = []order.Condition{r.cellIs(1)} })
	for _, spec := range []*order.Spec{r.spec(0, "tradeWithGas", 2, 11_000_000), r.spec(0, "spew", 900_000), noticed} {
		r.expectSigned(r.carry(spec))
		r.expectSigned(r.carry(spec), 1)
		if limit := r.signed[0].Manifest.Members[0].Gas; limit < 12_000_000 {
			t.Errorf("it is signed with %d gas, which no trial has shown to be enough", limit)
		}
	}
	hopeless := r.spec(0, "fail", 3, 4)
	for range 3 {
		r.expectSigned(r.carry(hopeless))
	}
	r.expect(1, order.SimulationReverted, wire.OneView, "0xffffffff")
	r.hand(&wire.Work{CrossCheck: true}, []*order.Spec{hopeless})
	r.expect(1, order.SimulationReverted, wire.Confirmed, "0xffffffff")
	unread := with(r.spec(0, "idle"), func(s *order.Spec) {
		s.Postconditions = []order.Condition{{Probe: order.Probe{To: r.puppet, Data: []byte("none")}, Op: order.Eq}}
	})
	for range 2 {
		r.verdicts[1] = wire.Verdict{Gas: params.MaxTxGas, Unread: 1} // The leader keeps both from its earlier checks.
		r.expectSigned(r.carry(unread))
	}
	r.expect(1, order.PreconditionFailed, wire.Confirmed, "postconditions[0]: its call reverted")
}
