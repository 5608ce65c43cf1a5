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
	gas := max(cmp.Or(spec.GasLimit, chain.Policy.GasLimit(spec.Call)), leastGas)
	leastFee := new(uint256.Int).Mul(uint256.NewInt(gas), uint256.NewInt(chain.LeastPrice()))
	if !spec.MaxFee.IsZero() && spec.MaxFee.Lt(leastFee) {
		return fieldProblem(client.CodeInvalidField, "max_fee",
			"is the wei for the whole transaction, not for each gas, and %d gas cost at least %s wei on this chain", gas, leastFee.Dec())
	}
	return nil
}
