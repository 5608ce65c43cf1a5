package policy

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// GasLimit returns the highest gas limit that the entries for a call's function give, or zero.
func (r *Rules) GasLimit(call order.Call) (limit uint64) {
	for i := range r.Allow {
		if allow := &r.Allow[i]; allow.To == call.To && allow.selects(call.Data) {
			limit = max(limit, allow.GasLimit)
		}
	}
	return limit
}

// NoCode reports whether an address is meant to have no code.
func (r *Rules) NoCode(address common.Address) bool {
	return slices.ContainsFunc(r.Allow, func(allow Allow) bool { return allow.To == address && allow.NoCode })
}

// Contracts returns each allowed address that is meant to have code, once.
func (r *Rules) Contracts() (contracts []common.Address) {
	for _, allow := range r.Allow {
		if !r.NoCode(allow.To) && !slices.Contains(contracts, allow.To) {
			contracts = append(contracts, allow.To)
		}
	}
	return contracts
}
