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
	floored := &chain.Run{Succeeded: true, GasUsed: 80_000, Floored: true}
	for name, c := range map[string]struct {
		Trial
		limit uint64
		sign  bool
	}{
		"nothing was tried":            {Trial{Ample: usual, Limited: usual}, 140_000, false},
		"the last limit fits":          {Trial{Tried: 200_000, Ample: usual, Limited: usual}, 200_000, true},
		"it leaves too little margin":  {Trial{Tried: 100_000, Ample: usual, Limited: usual}, 140_000, false},
		"it is far too high":           {Trial{Tried: 300_000, Ample: usual, Limited: usual}, 140_000, false},
		"it would dilute max_fee":      {Trial{Tried: 200_000, HasMaxFee: true, Ample: usual, Limited: usual}, 140_000, false},
		"the next block costs more":    {Trial{Tried: 140_000, Ample: used(400_000), Limited: &chain.Run{GasUsed: 140_000}}, 540_000, false},
		"the call skips work":          {Trial{Tried: 140_000, Own: true, Ample: usual, Limited: used(30_000)}, 560_000, false},
		"and no longer does":           {Trial{Tried: 560_000, Own: true, Ample: usual, Limited: usual}, 560_000, true},
		"no limit does the same":       {Trial{Tried: ample, Own: true, Ample: usual, Limited: used(30_000)}, ample, true},
		"nothing could be simulated":   {Trial{}, ample, true},
		"the same, with a max_fee":     {Trial{HasMaxFee: true}, ample, true},
		"it fails in the coming block": {Trial{Tried: 140_000, Ample: &chain.Run{}, Limited: &chain.Run{}}, ample, true},
		"it needs over half the gas":   {Trial{Tried: 140_000, Ample: used(6_000_000), Limited: usual}, 7_540_000, false},
		"the chain may charge it all":  {Trial{Ample: used(ample)}, 140_000, false},
		"one endpoint alone simulates": {Trial{Tried: 140_000, Lone: true, Ample: usual, Limited: usual}, ample, true},
		"and sees a dearer call":       {Trial{Tried: 340_000, Lone: true, Ample: used(400_000), Limited: usual}, ample, true},
		"its runs are at the floor":    {Trial{Tried: 140_000, Ample: floored, Limited: floored}, ample, true},
	} {
		c.Data, c.Estimate = []byte{1}, 80_000
		if limit, sign := (Gas{Head: &chain.Head{GasLimit: 3 * ample}, Most: ample}).Limit(c.Trial); limit != c.limit || sign != c.sign {
			t.Errorf("%s: %d and %v, want %d and %v", name, limit, sign, c.limit, c.sign)
		}
	}
}

func TestNoLimitIsChosenUntilTheRunsShowOne(t *testing.T) {
	const ample, guess = 16_000_000, 140_000
	ran := func(gas uint64) chain.Answer {
		return chain.Answer{Status: chain.Answered, Runs: []chain.Run{{Succeeded: true, GasUsed: gas}}}
	}
	for name, c := range map[string]struct {
		ample, limited chain.Answer
		waits          bool
	}{
		"both were made":              {ran(80_000), ran(80_000), false},
		"one was refused":             {ran(80_000), chain.Answer{Limit: chain.BadSeries}, true},
		"one was not answered":        {chain.Answer{}, ran(80_000), true},
		"the method has gone":         {chain.Answer{Limit: chain.NoMethod}, chain.Answer{Limit: chain.NoMethod}, true},
		"the chain charges the limit": {ran(ample), ran(guess), true},
	} {
		var plan Plan
		sizing, item := Sizing{Gas: Gas{Head: &chain.Head{GasLimit: ample}, Most: ample}}, &wire.Item{Spec: &order.Spec{}, Gas: guess}
		check := plan.Order(item.Spec, common.Address{1}, 0, nil)
		trial := Trial{Data: []byte{1}, Estimate: 80_000, Tried: guess}
		sizing.Fill(&trial, sizing.Add(&plan, common.Address{1}, item), &check, []chain.Answer{{}, c.ample, c.limited})
		if obstacle := sizing.Obstacle(trial); (obstacle != "") != c.waits {
			t.Errorf("%s: the obstacle is %q", name, obstacle)
		}
	}
}

func TestEachCallIsSimulatedAlone(t *testing.T) {
	var plan Plan
	sizing := Sizing{Gas: Gas{Head: &chain.Head{GasLimit: 1_000_000}, Most: 1_000_000}}
	for range 3 {
		sizing.Add(&plan, common.Address{1}, &wire.Item{Spec: &order.Spec{}, Gas: 100_000})
	}
	for _, q := range plan.Queries {
		if len(q.Series.Calls) != 1 {
			t.Errorf("a simulation has %d calls", len(q.Series.Calls))
		}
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
