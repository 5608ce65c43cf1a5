package policy

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// HasGuard reports whether the chain names a guard. It may do so while no entry uses it.
func (r *Rules) HasGuard() bool { return r.Guard != common.Address{} }

// Guards reports whether a call goes through the guard, which it does if any entry for its function says so.
// An order that names its signer goes plain all the same.
func (r *Rules) Guards(call order.Call) bool {
	return r.HasGuard() && slices.ContainsFunc(r.Allow, func(allow Allow) bool {
		return allow.Guarded && allow.To == call.To && allow.selects(call.Data)
	})
}
