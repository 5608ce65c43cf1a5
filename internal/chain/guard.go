package chain

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
)

// LowCapAt says what follows from an endpoint's cap on a simulation's gas being under what a carrier's check needs.
func LowCapAt(endpoint int, needs uint64) string {
	return fmt.Sprintf("RPC endpoint %d gives a simulation less than the %d gas that the guard needs, so it checks no guarded order. "+
		"Raise its cap on gas, which in geth is --rpc.gascap, or replace it", endpoint, needs)
}

// RefusesRefund says what follows from a keeper's refusing what the guard returns to it.
func RefusesRefund(keeper common.Address) string {
	return keeper.Hex() + " has an EIP-7702 delegate that refuses the guard's refunds, so it sends no carrier. Remove the delegation once its lane is drained, or retire the key"
}
