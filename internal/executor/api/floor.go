package api

import (
	"cmp"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// underFloor refuses a gas limit that nodes would refuse, at the cost of a nonce that others wait behind, and a max_fee that
// no market could meet. These are not rules of parsing, since orders that break them were once accepted.
func underFloor(cluster *config.Cluster, spec *order.Spec) *client.Problem {
	chain := cluster.Chain(spec.ChainID)
	if chain == nil {
		return nil
	}
	leastGas := chain.GasPrices().Floor(spec.Call.Data)
	if spec.GasLimit != 0 && spec.GasLimit < leastGas {
		return fieldProblem(client.CodeInvalidField, "gas_limit", "is below the %d gas that nodes ask of any transaction with this data", leastGas)
	}
	gas := gasToCover(chain, spec)
	leastFee := new(uint256.Int).Mul(uint256.NewInt(gas), uint256.NewInt(chain.LeastPrice()))
	if !spec.MaxFee.IsZero() && spec.MaxFee.Lt(leastFee) {
		return fieldProblem(client.CodeInvalidField, "max_fee",
			"is the wei for the whole transaction, not for each gas, and %d gas cost at least %s wei on this chain", gas, leastFee.Dec())
	}
	return nil
}

// gasToCover returns the least gas limit that an order's call can be signed with.
func gasToCover(chain *config.Chain, spec *order.Spec) uint64 {
	return max(cmp.Or(spec.GasLimit, chain.Policy.GasLimit(spec.Call)), chain.GasPrices().Floor(spec.Call.Data))
}

// shortOfOverhead refuses a guarded order whose max_fee no market could meet with the guard's overhead. Only the store knows whether its key counts that.
func shortOfOverhead(cluster *config.Cluster, spec *order.Spec) *client.Problem {
	chain := cluster.Chain(spec.ChainID)
	if chain == nil || spec.MaxFee.IsZero() {
		return nil
	}
	overhead, gas := chain.Policy.LeastOverhead(spec), gasToCover(chain, spec)
	least := overhead.CostAt(chain.LeastPrice(), gas)
	if overhead == nil || !spec.MaxFee.Lt(least) {
		return nil
	}
	return fieldProblem(client.CodeInvalidField, "max_fee", "must cover %d gas for the call, at least %d for the guard, and %s wei for its sources' update calls; "+
		"that comes to %s wei even at this chain's least price", gas, overhead.Gas, overhead.Fee.Dec(), least.Dec())
}
