package policy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

var errUnguarded error = &Violation{"to", "the allow entry for this call is not guarded"}

// MemberError is the rule that one member of a carrier breaks.
type MemberError struct {
	// Place counts from zero.
	Place int
	Rule  error
}

func (e *MemberError) Error() string { return e.Rule.Error() }

// CarrierGas returns the most gas of a carrier's check, and of any carrier, with its mark.
func (r *Rules) CarrierGas() uint64 { return max(r.MaxGas, params.MaxTxGas) }

// NeedsCap returns the least cap on a simulation's gas with which an endpoint can check carriers, where a block holds so much.
// That is a whole carrier's gas. Under a low max_gas, it is what a member's conditions can use and then its call be offered, with some to spare.
func (r *Rules) NeedsCap(blockGas uint64) uint64 {
	const spare = 2_000_000
	return max(min(r.CarrierGas(), blockGas, 2*r.MaxGas+spare), contracts.LeastProbeGas)
}

// carrier returns the rule that forbids a call to the guard, or nil. It reads the bytes that are to be signed, and takes nobody's word for them.
func (r *Rules) carrier(call order.Call, fees order.Fees) error {
	carrier, err := contracts.DecodeCarrier(call.Data)
	if err != nil {
		return fmt.Errorf("the call is addressed to the guard, and %w", err)
	}
	for i := range carrier.Members {
		if err := r.member(&carrier.Members[i]); err != nil {
			return &MemberError{i, err}
		}
	}
	if err := r.updates(carrier); err != nil {
		return err
	}
	switch {
	case call.Value != carrier.Value():
		return &Violation{"value", "a carrier's must be the sum of its members' and its updates'"}
	case r.limit(fees) != nil:
		return r.limit(fees)
	case fees.Limit() > r.CarrierGas():
		return &Violation{"gas_limit", fmt.Sprintf("%d is above the limit of %d for a carrier", fees.Limit(), r.CarrierGas())}
	}
	return nil
}

func (r *Rules) member(m *contracts.Member) error {
	call := order.Call{To: m.Call.To, Value: m.Value, Data: append(slices.Clip(m.Call.Data), m.Call.Tail...)}
	err := cmp.Or(r.Call(call), r.Gas(m.Call.Gas))
	if err == nil && !r.Guards(call) {
		return errUnguarded
	}
	return err
}

// updates blames an update that is forbidden on the first member that needs it, so that the others can go on.
func (r *Rules) updates(carrier *contracts.Carrier) error {
	for i := range carrier.Updates {
		update := &carrier.Updates[i]
		place := slices.IndexFunc(carrier.Members, func(m contracts.Member) bool { return m.Needs>>i&1 == 1 })
		if place < 0 || slices.ContainsFunc(carrier.Updates[:i], update.Equal) {
			return errors.New("a carrier makes each update call once, and only for a member that needs it")
		}
		if err := r.update(update); err != nil {
			return &MemberError{place, err}
		}
	}
	return nil
}

func (r *Rules) update(made *contracts.Update) error {
	call := order.Call{To: made.To, Value: made.Value, Data: made.Data}
	permits := func(listed Update) bool {
		gasFits := made.Gas == listed.GasLimit || listed.GasLimit == 0 && made.Gas <= r.MaxGas
		return gasFits && listed.Call.Equal(call)
	}
	switch {
	case made.To == r.Guard:
		return &Violation{"append", "its source's update call is addressed to the guard"}
	case len(made.Tail) == 0 || len(made.Tail) > order.MaxAppended:
		return &Violation{"append", fmt.Sprintf("an update call takes 1 to %d bytes of its source", order.MaxAppended)}
	case !slices.ContainsFunc(r.Updates, permits):
		return &Violation{"append", "no [[source.update]] has the to, data, value and gas_limit of its update call"}
	}
	return nil
}
