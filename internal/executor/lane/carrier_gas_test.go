package lane

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	guards "github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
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

// Bug 222. Between two tests of its cap, an endpoint may cut a run's gas unseen.
func TestARunThatANodeHasCutShortNeitherFailsNorSignsAMember(t *testing.T) {
	r := newGuardRig(t)
	for _, spec := range []*order.Spec{
		with(r.spec(0, "tradeWithGas", 1, 9_700_000), func(s *order.Spec) { s.Postconditions = []order.Condition{r.cellIs(1)} }),
		r.spec(0, "tradeWithGas", 2, 11_000_000),
		r.spec(12_000_000, "idle"),
	} {
		r.gasCap, r.verdicts = 10_000_000, nil
		for range 4 {
			r.expectSigned(r.carry(spec))
			r.expect(1, order.Undecided, wire.Confirmed, "too little gas")
		}
		r.gasCap = 0
		r.expectSigned(r.carryHeld(params.MaxTxGas, spec), 1)
	}
}

// An endpoint that passes the test of its cap must reach every first member that max_gas has room for.
func TestTheCapThatIsRequiredIsEnough(t *testing.T) {
	for maxGas, view := range map[uint64]int{params.MaxTxGas: 900_000, 4_000_000: 900_000, 600_000: 320_000} {
		r := newGuardRig(t)
		r.cfg.Policy.MaxGas = maxGas
		needs := r.cfg.Policy.NeedsCap(r.head.GasLimit)
		passes := func(gas uint64) bool {
			return guards.ProbeOutcome(must.Get(r.call(r.keeper, order.Call{To: r.guard, Data: guards.Probe(needs)}, gas))) == guards.NoCode
		}
		if !passes(needs) {
			t.Fatalf("a cap of %d fails its own test", needs)
		}
		for r.gasCap = needs; passes(r.gasCap - 1000); {
			r.gasCap -= 1000
		}
		r.expectSigned(r.carryHeld(maxGas, with(r.spec(0, "trade", 1, 1), func(s *order.Spec) { s.Trigger = r.dearView(view) })), 1)
	}
}
