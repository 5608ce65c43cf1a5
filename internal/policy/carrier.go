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

// CarrierGas returns the highest gas limit of a carrier, with its mark. A chain's cap is EIP-7825's, unless max_gas is higher.
func (r *Rules) CarrierGas() uint64 { return max(r.MaxGas, params.MaxTxGas) }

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
	switch {
	case len(carrier.Updates) > 0:
		return errors.New("a carrier may make no update call")
	case call.Value != carrier.Value():
		return &Violation{"value", "a carrier's must be the sum of its members'"}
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
