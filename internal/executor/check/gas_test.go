package check

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestGasLimits(t *testing.T) {
	const ample = 10_000_000
	used := func(gas uint64) *chain.Run { return &chain.Run{Succeeded: true, GasUsed: gas} }
	usual := used(80_000) // With its margin, 140,000.
	for name, c := range map[string]struct {
		Trial
		limit uint64
		sign  bool
	}{
		"nothing was tried":             {Trial{Ample: usual, Limited: usual}, 140_000, false},
		"the last limit fits":           {Trial{Tried: 200_000, Ample: usual, Limited: usual}, 200_000, true},
		"it leaves too little margin":   {Trial{Tried: 100_000, Ample: usual, Limited: usual}, 140_000, false},
		"it is far too high":            {Trial{Tried: 300_000, Ample: usual, Limited: usual}, 140_000, false},
		"it would dilute max_fee":       {Trial{Tried: 200_000, HasMaxFee: true, Ample: usual, Limited: usual}, 140_000, false},
		"the next block costs more":     {Trial{Tried: 140_000, Ample: used(400_000), Limited: &chain.Run{GasUsed: 140_000}}, 540_000, false},
		"the call skips work":           {Trial{Tried: 140_000, Own: true, Ample: usual, Limited: used(30_000)}, 560_000, false},
		"and no longer does":            {Trial{Tried: 560_000, Own: true, Ample: usual, Limited: usual}, 560_000, true},
		"no limit does the same":        {Trial{Tried: ample, Own: true, Ample: usual, Limited: used(30_000)}, ample, true},
		"nothing could be simulated":    {Trial{}, 340_000, true},
		"the same, with a max_fee":      {Trial{HasMaxFee: true}, 140_000, true},
		"it failed among others":        {Trial{Tried: 200_000, Ample: &chain.Run{}, Limited: &chain.Run{}}, 140_000, false},
		"it failed alone":               {Trial{Tried: 140_000, Own: true, Ample: &chain.Run{}, Limited: &chain.Run{}}, 340_000, true},
		"the chain charges the limit":   {Trial{Tried: 140_000, Ample: used(ample), Limited: used(140_000)}, 340_000, true},
		"the tried limit was not shown": {Trial{Tried: 560_000, Own: true, Unanswered: true}, 560_000, false},
	} {
		c.Data, c.Estimate = []byte{1}, 80_000
		if limit, sign := (Gas{Head: &chain.Head{GasLimit: 3 * ample}, Most: ample}).Limit(c.Trial); limit != c.limit || sign != c.sign {
			t.Errorf("%s: %d and %v, want %d and %v", name, limit, sign, c.limit, c.sign)
		}
	}
}

func TestNoCallIsSignedOnASimulationThatAnotherSpoilt(t *testing.T) {
	const ample, guess = 16_000_000, 140_000
	usual, burner := chain.Run{Succeeded: true, GasUsed: 80_000}, chain.Run{GasUsed: ample}
	for name, c := range map[string]struct {
		answer chain.Answer
		sign   bool
	}{
		"nothing spoilt it":        {chain.Answer{Runs: []chain.Run{burner, burner, usual, usual}}, true},
		"it was refused":           {chain.Answer{Limit: chain.BadSeries}, false},
		"it was not answered":      {chain.Answer{}, false},
		"others used up the gas":   {chain.Answer{Runs: []chain.Run{burner, burner, burner, usual}}, false},
		"no endpoint can simulate": {chain.Answer{Limit: chain.NoMethod}, true},
	} {
		var plan Plan
		sizing, last := Sizing{Gas: Gas{Head: &chain.Head{GasLimit: ample}, Most: ample}}, 0
		for range 4 {
			last = sizing.Add(&plan, common.Address{1}, &wire.Item{Spec: &order.Spec{}, Gas: guess}, 0)
		}
		trial := Trial{Data: []byte{1}, Estimate: usual.GasUsed, Tried: guess}
		sizing.Fill(&trial, last, []chain.Answer{c.answer, c.answer})
		if _, sign := sizing.Limit(trial); sign != c.sign {
			t.Errorf("%s: signing it is %v", name, sign)
		}
	}
}

func TestACallThatComesBackIsSimulatedAlone(t *testing.T) {
	var plan Plan
	sizing := Sizing{Gas: Gas{Head: &chain.Head{}}}
	for _, own := range []bool{false, true, false} {
		sizing.Add(&plan, common.Address{1}, &wire.Item{Spec: &order.Spec{}, OwnGas: own}, 0)
	}
	if q := plan.Queries; len(q) != 4 || len(q[0].Series.Calls) != 2 || len(q[2].Series.Calls) != 1 {
		t.Errorf("%+v", q)
	}
}

func TestOneEndpointPutsNoCallPastMaxGas(t *testing.T) {
	gas := Gas{Head: &chain.Head{GasLimit: 30_000_000}, Most: 1_000_000}
	for least, want := range map[uint64]uint64{600_000: gas.Most, 1_200_000: 1_200_000} {
		if got := gas.Estimate(&Result{Gas: 1_500_000, LeastGas: least}); got != want {
			t.Errorf("with a lower estimate of %d, it needs %d", least, got)
		}
	}
	if limit, _ := gas.Limit(Trial{Estimate: 600_000, Ample: &chain.Run{Succeeded: true, GasUsed: 2 * gas.Most}}); limit != gas.Most {
		t.Errorf("after a run that used more than it was given, the limit is %d", limit)
	}
}
