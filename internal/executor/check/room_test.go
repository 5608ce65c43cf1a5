package check

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// The endpoints lack eth_simulateV1, and their estimates are the least gas that does not revert.
func TestOpenBug34SmallCallsWhoseRunsShowNothingShareABlock(t *testing.T) {
	knownbug.Expect(t, 34)
	const block, need = 10_000_000, 80_000
	gas := Gas{Head: &chain.Head{GasLimit: block}, Most: 1 << 24}
	if limit, sign := gas.Limit(Trial{Estimate: need, Estimated: true}); sign && limit > block-need {
		t.Errorf("it is signed with %d gas, so it does not fit behind another", limit)
	}
}
