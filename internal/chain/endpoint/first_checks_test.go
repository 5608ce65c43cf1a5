package endpoint

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// docs/chains.md states this figure.
func TestAnOrderWithoutAGasLimitTakesThreeCallsOfAnEndpoint(t *testing.T) {
	if calls := firstChecks(100); calls > 300 {
		t.Errorf("the first checks of 100 take %d calls", calls)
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
