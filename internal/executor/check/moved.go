package check

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// movedCheck reads the conditions of a member that was accepted as a plain order, as a plain check would. The guard reads them
// as views and behind update calls, which can give other values. Such a member runs only if both readings hold.
type movedCheck struct{ plain Check }

// moved adds those reads, or returns nil if the member needs none.
func (p *Plan) moved(spec *order.Spec, signer common.Address) *movedCheck {
	if spec.Guarded || spec.NeedsGuard() || spec.Trigger == nil && len(spec.Preconditions) == 0 {
		return nil
	}
	const anyGas = 1 // Its call is not run.
	conditions := &order.Spec{Trigger: spec.Trigger, Preconditions: spec.Preconditions, MinBlock: spec.MinBlock}
	return &movedCheck{p.order(conditions, signer, anyGas, nil, false)}
}

// amend returns the member's result, given the guard's. isOwn means that no other member can have caused that. m may be nil.
func (m *movedCheck) amend(carried Result, isOwn bool, answers []chain.Answer) Result {
	if m == nil || !carried.Passed && carried.Failure.Reason != order.PreconditionFailed {
		return carried
	}
	plain := m.plain.Result(answers)
	switch {
	case !plain.Passed:
		return plain
	case !carried.Passed && isOwn:
		carried = unknown("it was accepted as a plain order, and its conditions hold as such, but not as the guard reads them: %s", carried.Failure.Detail)
		carried.Support = wire.Confirmed
	}
	carried.Alone = carried.Alone || plain.Alone
	return carried
}
