// Package policy decides what may be signed on a chain. It denies by default, and always permits
// a no-op within its ceiling. The API applies it to refuse early; the signer applies it for good.
package policy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// ErrFees marks a refusal of a transaction's price, not of its call.
var ErrFees = errors.New("fees above the ceiling")

// mostMarkGas is how far a mark may take a transaction past MaxGas. It is above any chain's price for one.
const mostMarkGas = 10_000

// Violation is a rule that one field of an order breaks.
type Violation struct {
	// Field is spelt as in the API.
	Field string
	Rule  string
}

func (v *Violation) Error() string { return v.Field + ": " + v.Rule }

var (
	errAddress  error = &Violation{"to", "the address is not on the chain's allow list"}
	errSelector error = &Violation{"data", "the function selector is not allowed for this address"}
	errGuard    error = &Violation{"to", "the address is the chain's guard, which no order may call: address the venue"}
)

// Rules are one chain's policy.
type Rules struct {
	Allow []Allow
	// Updates are the sources' update calls on this chain.
	Updates []Update
	// Ceilings bound the fee cap of calls and of no-ops. Both are set.
	Ceilings order.Ceilings
	// MaxGas bounds the gas limit of calls and of no-ops, before their marks.
	MaxGas uint64
	// TxGasCap is the most gas that the chain lets a transaction have, which is at least MaxGas. Only a node's own lanes use it.
	TxGasCap uint64 `json:"-"`
	// Guard is the contract through which the calls of guarded entries go, or zero.
	Guard    common.Address
	Treasury Treasury
}

// Allow permits calls to one address.
type Allow struct {
	To common.Address
	// Selectors are the permitted functions. If there are none, any data is permitted.
	Selectors [][4]byte
	MaxValue  uint256.Int
	// GasLimit, unless zero, is that of the calls whose orders give none.
	GasLimit uint64
	// NoCode means that the address is meant to have no code, though calls to it have data.
	NoCode bool
	// Guarded means that the calls go through the chain's guard.
	Guarded bool
	// Batched means that guarded calls may share a carrier.
	Batched bool
	// RevertsWithoutGas is the operator's word that a lack of gas never lets these calls succeed without their effect.
	RevertsWithoutGas bool `json:",omitzero"`
}

// Call returns the *Violation that forbids a call, or nil. Of several entries for one address any
// may permit it, and the refusal is that of the one that came closest.
func (r *Rules) Call(call order.Call) error {
	if r.HasGuard() && call.To == r.Guard {
		return errGuard
	}
	refusal := errAddress
	for i := range r.Allow {
		switch allow := &r.Allow[i]; {
		case allow.To != call.To:
		case !allow.selects(call.Data):
			if errors.Is(refusal, errAddress) {
				refusal = errSelector
			}
		case call.Value.Gt(&allow.MaxValue):
			refusal = &Violation{"value", fmt.Sprintf("above the %s wei allowed for this address", allow.MaxValue.Dec())}
		default:
			return nil
		}
	}
	return refusal
}

func (a *Allow) selects(data []byte) bool {
	const selectorSize = 4
	return len(a.Selectors) == 0 || len(data) >= selectorSize && slices.Contains(a.Selectors, [selectorSize]byte(data))
}

// Tx returns the rule that forbids signing a transaction, or nil.
func (r *Rules) Tx(kind order.Kind, call order.Call, fees order.Fees) error {
	switch {
	case kind == order.Noop:
		return cmp.Or(r.limit(fees), underCeiling(fees, r.Ceilings.Noop))
	case r.HasGuard() && call.To == r.Guard:
		return cmp.Or(r.carrier(call, fees), underCeiling(fees, r.Ceilings.Call))
	}
	return cmp.Or(r.Call(call), r.limit(fees), underCeiling(fees, r.Ceilings.Call))
}

func (r *Rules) limit(fees order.Fees) error {
	if err := r.Gas(fees.Gas); err != nil {
		return err
	}
	if most := r.MaxGas + mostMarkGas; fees.Limit() > most {
		return &Violation{"gas_limit", fmt.Sprintf("%d, with its mark, is above the chain's limit of %d", fees.Limit(), most)}
	}
	return nil
}

func underCeiling(fees order.Fees, ceiling uint64) error {
	if fees.Cap > ceiling || fees.Tip > fees.Cap {
		return fmt.Errorf("%w: cap %d, tip %d, ceiling %d", ErrFees, fees.Cap, fees.Tip, ceiling)
	}
	return nil
}

// Gas returns the *Violation that forbids a gas limit, or nil.
func (r *Rules) Gas(limit uint64) error {
	if limit > r.MaxGas {
		return &Violation{"gas_limit", fmt.Sprintf("%d is above the chain's limit of %d", limit, r.MaxGas)}
	}
	return nil
}
