package lane

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const wideGas = 3_000_000

// quietTrade hides a lack of gas. If it is wary, it looks at its gas first, and otherwise it runs dry.
func (r *guardRig) quietTrade(wary int64) *order.Spec {
	return r.spec(0, "tradeQuietly", cellOfLast, 1, cellNeverSet, cellNeverSet, wary, 0)
}

// expectTradeInAMix has the first member make work due, and the second clear it. So the third meets none in company, and none alone.
func (r *guardRig) expectTradeInAMix(work, wary int64) {
	r.t.Helper()
	r.expectTradeOrNoSignature(r.spec(0, "trade", 0, work/55), r.waiverOf(0), r.quietTrade(wary))
}

// Bug 751.
func TestAMemberTradesWhereOneAheadMakesWorkAndTheOneThatClearsItIsSkipped(t *testing.T) {
	for wary := range int64(2) {
		newGuardRig(t).expectTradeInAMix(1_500_000, wary)
		newGuardRig(t).expectTradeInAMix(2_500_000, wary)
	}
}

func TestOpenBug751AMemberTradesWhereTheWorkThatNoCheckSawPassesItsWideLimit(t *testing.T) {
	knownbug.Expect(t, 751, "the last member is signed, and does not trade")
	newGuardRig(t).expectTradeInAMix(3_500_000, 0)
}

func TestALoneMemberTradesAfterAStrangerHasMadeWorkForIt(t *testing.T) {
	for wary := range int64(2) {
		r := newGuardRig(t)
		r.expectSigned(r.carry(r.quietTrade(wary)), 1)
		r.setCell(r.evm, 0, 2_500_000/55)
		r.evm.Finalise(params.Rules{IsEIP158: true})
		tx := r.signed[0]
		_, _, err := runtime.Call(r.guard, tx.Call.Data, &runtime.Config{State: r.evm, Origin: r.keeper, Time: r.head.Time, GasLimit: tx.Fees.Gas - chain.IntrinsicGas(tx.Call.Data)})
		if must.Do(t, err); r.evm.GetState(r.puppet, cellOfPuppet(cellOfLast)) == (common.Hash{}) {
			t.Errorf("with a limit of %d it does not trade", tx.Manifest.Members[0].Gas)
		}
	}
}

func TestAWideLimitKeepsNoOrderFromBeingSigned(t *testing.T) {
	var wide wire.Unsigned
	if r := newGuardRig(t); len(r.carry(r.quietTrade(0))) == 1 {
		wide = r.signed[0]
	}
	if wide.Manifest == nil || wide.Manifest.Members[0].Gas != wideGas {
		t.Fatalf("with nothing in its way it is signed as %+v", wide.Manifest)
	}
	cost := wide.Fees.Gas * wide.Fees.Cap
	for name, hamper := range map[string]func(*guardRig, *order.Spec, *wire.Work){
		"its own limit":    func(_ *guardRig, s *order.Spec, _ *wire.Work) { s.GasLimit = 200_000 },
		"its max_fee":      func(_ *guardRig, s *order.Spec, _ *wire.Work) { payingAtMost(cost / 4)(s) },
		"its chain":        func(_ *guardRig, _ *order.Spec, w *wire.Work) { w.Widest = wideGas },
		"an unknown chain": func(r *guardRig, _ *order.Spec, _ *wire.Work) { r.cfg.Profile.TakesLarge = false },
		"small blocks": func(r *guardRig, _ *order.Spec, _ *wire.Work) {
			r.head.GasLimit = 20_000_000
			r.run(time.Second)
		},
		"max_gas": func(r *guardRig, _ *order.Spec, _ *wire.Work) { r.cfg.Policy.MaxGas = wideGas },
		"its key's balance": func(r *guardRig, _ *order.Spec, _ *wire.Work) {
			r.state.Lane.Balance.SetUint64(r.view.Reserve() + cost/8)
			r.tell()
		},
	} {
		r := newGuardRig(t)
		spec, work := r.quietTrade(0), wire.Work{Carriers: []int{1}}
		hamper(r, spec, &work)
		if len(r.hand(new(work), []*order.Spec{spec})) == 0 {
			r.hand(new(work), []*order.Spec{spec}) // It has asked for a tight limit.
		}
		if len(r.signed) != 1 || r.signed[0].Manifest.Members[0].Gas >= wideGas {
			t.Errorf("%s: %d are signed, and the verdicts are %+v", name, len(r.signed), r.verdicts)
		}
	}
}

// A carrier's gas is fixed once it is signed, so its limit bounds every bump.
func TestAWideLimitTakesFromACarrierNeitherAMemberNorAPriceThatItMayNeed(t *testing.T) {
	carry := func(baseFee, balance uint64, count int) *wire.Unsigned {
		r := newGuardRig(t)
		r.head.BaseFee = baseFee
		r.state.Lane.Balance.SetUint64(balance)
		r.tell()
		r.run(time.Second)
		specs := make([]*order.Spec, count)
		for i := range specs {
			specs[i] = r.spec(0, "tradeQuietly", int64(1000+i), 0, cellNeverSet, cellNeverSet, 0, 0)
		}
		if signed := r.carry(specs...); len(signed) != count {
			t.Fatalf("at a base fee of %d, %d of %d are signed", baseFee, len(signed), count)
		}
		return &r.signed[0]
	}
	for name, c := range map[string]struct {
		baseFee, balance uint64
		count            int
		wide             bool
	}{
		"cheap gas":                            {params.GWei, 10 * params.Ether, 1, true},
		"nodes let it offer only one coin":     {230 * params.GWei, 10 * params.Ether, 1, false},
		"its key could pay for only 20 times":  {params.GWei, params.Ether / 10, 1, false},
		"its company would be too dear if all": {255 * params.GWei, 10 * params.Ether, 20, false},
	} {
		if gas := carry(c.baseFee, c.balance, c.count).Manifest.Members[0].Gas; gas >= wideGas != c.wide {
			t.Errorf("%s: its limit is %d", name, gas)
		}
	}
}
