package check

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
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
		"an earlier call made it fail":  {Trial{Tried: 140_000, Ample: &chain.Run{}, Limited: &chain.Run{}}, 340_000, true},
		"the chain charges the limit":   {Trial{Tried: 140_000, Ample: used(ample), Limited: used(140_000)}, 340_000, true},
		"the tried limit was not shown": {Trial{Tried: 560_000, Own: true, Ample: usual}, 560_000, true},
	} {
		c.Data, c.Estimate = []byte{1}, 80_000
		if limit, sign := (Gas{Head: &chain.Head{GasLimit: 3 * ample}, Most: ample}).Limit(c.Trial); limit != c.limit || sign != c.sign {
			t.Errorf("%s: %d and %v, want %d and %v", name, limit, sign, c.limit, c.sign)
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
