package check

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug34SmallCallsWhoseRunsShowNothingShareABlock(t *testing.T) {
	knownbug.Expect(t, 34)
	const block, need = 10_000_000, 80_000
	gas, run := Gas{Head: &chain.Head{GasLimit: block}, Most: 1 << 24}, &chain.Run{Succeeded: true, GasUsed: need}
	for name, trial := range map[string]Trial{
		"nothing was simulated": {Estimate: need},
		"one endpoint ran it":   {Estimate: need, Ample: run, Lone: true},
		"it is at the floor":    {Estimate: need, Ample: run, Floored: true},
	} {
		if limit, sign := gas.Limit(trial); sign && limit > block-need {
			t.Errorf("%s: it is signed with %d gas, so it does not fit behind another", name, limit)
		}
	}
}
