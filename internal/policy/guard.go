package policy

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// HasGuard reports whether the chain names a guard. It may do so while no entry uses it.
func (r *Rules) HasGuard() bool { return r.Guard != common.Address{} }

// Guards reports whether a call goes through the guard, which it does if any entry for its function says so.
func (r *Rules) Guards(call order.Call) bool {
	return r.HasGuard() && slices.ContainsFunc(r.Allow, func(allow Allow) bool {
		return allow.Guarded && allow.To == call.To && allow.selects(call.Data)
	})
}

// Through returns the same rules, but with every allowed call going through this guard.
func (r *Rules) Through(guard common.Address) *Rules {
	routed := *r
	routed.Guard, routed.Allow = guard, slices.Clone(r.Allow)
	for i := range routed.Allow {
		routed.Allow[i].Guarded = true
	}
	return &routed
}

// Batches reports whether a guarded call may share a carrier.
func (r *Rules) Batches(call order.Call) bool {
	return r.allSay(call, func(allow *Allow) bool { return allow.Batched })
}

// RevertsWithoutGas reports whether a batched call is declared to revert if it lacks gas.
func (r *Rules) RevertsWithoutGas(call order.Call) bool {
	return r.allSay(call, func(allow *Allow) bool { return allow.RevertsWithoutGas })
}

// allSay takes the word of every entry that names a call's function. If none does, it takes that of every entry for any data.
func (r *Rules) allSay(call order.Call, says func(*Allow) bool) bool {
	var found, named, said bool
	for i := range r.Allow {
		allow := &r.Allow[i]
		switch names := len(allow.Selectors) > 0; {
		case allow.To != call.To || !allow.selects(call.Data):
		case !found || names && !named:
			found, named, said = true, names, says(allow)
		case names == named:
			said = said && says(allow)
		}
	}
	return said
}

// Functions returns a call for each function that an entry names. For any data, it returns one without data.
func (a *Allow) Functions() []order.Call {
	if len(a.Selectors) == 0 {
		return []order.Call{{To: a.To}}
	}
	calls := make([]order.Call, len(a.Selectors))
	for i, selector := range a.Selectors {
		calls[i] = order.Call{To: a.To, Data: selector[:]}
	}
	return calls
}

// Carries reports whether an order's tries go through the guard.
func (r *Rules) Carries(spec *order.Spec) bool { return spec.Signer == nil && r.Guards(spec.Call) }

// Updated returns the Spec.Updated of an order that is accepted under these rules.
func (r *Rules) Updated(spec *order.Spec) *order.FeedSet {
	var updated []bool
	for feed := range spec.Feeds() {
		updated = append(updated, r.hasUpdate(feed))
	}
	if !slices.Contains(updated, true) || !r.Carries(spec) {
		return nil
	}
	return &order.FeedSet{Has: updated}
}

func (r *Rules) hasUpdate(feed order.Feed) bool { return r.Update(feed) != nil }

// Route returns the *Violation that keeps an order from going the way that the rules give it, or nil.
func (r *Rules) Route(spec *order.Spec) error {
	carried, checksAfter := r.Carries(spec), len(spec.Postconditions) > 0
	switch lost := spec.LostUpdate(r.hasUpdate); {
	case checksAfter && spec.Signer != nil:
		return &Violation{"postconditions", "only the guard checks them, and an order that names its signer does not go through it"}
	case checksAfter && !carried:
		return &Violation{"postconditions", "only the guard checks them, and no allow entry for this function has guarded = true"}
	case spec.NeedsGuard() && !carried:
		return &Violation{"append", "it was accepted for the guard, which alone makes a source's update call; set guarded = true again, or revise it"}
	case lost != nil:
		return &Violation{"append", lost.Error()}
	case carried && spec.GasLimit > r.memberGas():
		return &Violation{"gas_limit", fmt.Sprintf("%d is above the limit of %d for a guarded order", spec.GasLimit, r.memberGas())}
	case carried && carriedSize(spec) > maxCarriedSize:
		return &Violation{"data", fmt.Sprintf("a guarded order's conditions travel with its call, and together they take %d bytes, over the limit of %d", carriedSize(spec), maxCarriedSize)}
	}
	return nil
}

// memberGas leaves a carrier the 64th that a call keeps back, and as much again for its own work.
func (r *Rules) memberGas() uint64 { return r.CarrierGas() - r.CarrierGas()/32 }

// maxCarriedSize leaves room for the rest of a carrier in the 128 KiB that nodes accept.
const maxCarriedSize = 120 << 10

func carriedSize(spec *order.Spec) int {
	size := len(spec.Call.Data)
	for c := range spec.Conditions() {
		size += contracts.ConditionBytes + len(c.Probe.Data)
	}
	return size
}
