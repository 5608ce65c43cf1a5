package endpoint

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Of 100 calls a second, following blocks takes about 12, and 40 orders take 20 for sends, since two endpoints share those.
func TestOpenBug107FortyOrdersWithoutAGasLimitFitASmallQuota(t *testing.T) {
	knownbug.Expect(t, 107, `their checks take \d+ calls`)
	if calls := firstChecks(40); calls > 100-12-20 {
		t.Errorf("their checks take %d calls", calls)
	}
}

// Of 60 calls a second, about 30 are spare. Sound orders wait behind the first checks of a burst, which version 4 made in about 100 calls.
func TestOpenBug107ABurstOfRevertsHoldsSoundOrdersOnlyForSeconds(t *testing.T) {
	knownbug.Expect(t, 107, `their first checks take \d+ calls`)
	if calls := firstChecks(100); calls > 5*30 {
		t.Errorf("their first checks take %d calls", calls)
	}
}

// firstChecks returns the calls that an endpoint gets for so many orders without a gas limit.
func firstChecks(orders int) int {
	var plan check.Plan
	sizing := check.Sizing{Gas: check.Gas{Head: &chain.Head{GasLimit: 1 << 24}, Most: 1 << 24}}
	for range orders {
		item := &wire.Item{Spec: new(order.Spec), Gas: 100_000}
		plan.Order(item.Spec, common.Address{1}, 0, nil)
		sizing.Add(&plan, common.Address{1}, item)
	}
	return len(plan.Queries)
}
