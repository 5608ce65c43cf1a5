package lane

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 224. The rig runs each carrier that is signed, and fails unless all its members succeed.
func TestThoseBehindAMemberThatRanAndIsLeftOutAreCheckedAgain(t *testing.T) {
	r := newGuardRig(t)
	for name, dropped := range map[string]*order.Spec{
		"priced out": with(r.trade(), func(s *order.Spec) { s.MaxFee = uint256.Int{params.GWei} }),
		"untried":    with(r.trade(), func(s *order.Spec) { s.MaxFee, s.GasLimit = uint256.Int{params.Ether / 10}, 0 }),
	} {
		r.verdicts = nil
		reliant := with(r.trade(), func(s *order.Spec) { s.Preconditions = []order.Condition{r.cellIs(1)} })
		if r.expectSigned(r.carry(r.spec(100_000, "idle"), dropped, reliant), 1); !r.verdicts[3].Displaced {
			t.Errorf("behind one that is %s, the verdict is %+v", name, r.verdicts[3])
		}
	}
}

// Bug 225.
func TestAViewThatRevertsIsAnAnswerAndOneThatLacksGasIsNot(t *testing.T) {
	r := newGuardRig(t)
	for name, c := range map[string]struct {
		view []byte
		want order.Reason
	}{
		"reverts":            {[]byte("none"), order.PreconditionFailed},
		"runs out of gas":    {r.data("spew", 1<<30), order.Undecided},
		"writes":             {r.data("trade", 2, 1), order.Undecided},
		"returns too little": {r.data("idle"), order.Undecided},
	} {
		view := order.Condition{Probe: order.Probe{To: r.puppet, Data: c.view}, Op: order.Eq}
		for place, give := range map[string]func(*order.Spec){
			"trigger": func(s *order.Spec) { s.Trigger = &view },
			"preconditions[1]": func(s *order.Spec) {
				s.Trigger, s.Preconditions = new(r.cellIs(0)), []order.Condition{r.cellIs(0), view}
			},
			"postconditions[0]": func(s *order.Spec) { s.Trigger, s.Postconditions = new(r.cellIs(0)), []order.Condition{view} },
		} {
			t.Run(name+"/"+place, func(t *testing.T) {
				r.t, r.verdicts = t, nil
				spec := with(r.trade(), give)
				r.expectSigned(r.carry(spec))
				r.expectSigned(r.carry(spec))
				r.expect(1, c.want, wire.Confirmed, place)
			})
		}
	}
}

func TestAPostconditionThatRevertsOnlyAfterItsCallIsAnAnswer(t *testing.T) {
	const closesOnce = "5f54600e573660041460125700005b5f5ffd5b60015f55" // It reverts once it has had a call of four bytes.
	r := newGuardRig(t)
	r.evm.SetCode(r.puppet, common.FromHex(closesOnce), tracing.CodeChangeUnspecified)
	spec := with(r.spec(0, "idle"), func(s *order.Spec) { s.Postconditions = []order.Condition{r.cellIs(0)} })
	r.expectSigned(r.carry(spec))
	r.expectSigned(r.carry(spec))
	r.expect(1, order.PreconditionFailed, wire.Confirmed, "postconditions[0]: its call reverted")
}
