package policy

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

var (
	errTopUpKey error = &Violation{"key", "keys that start with " + order.TopUpPrefix + " are kept for the treasury's transfers"}
	errTreasury error = &Violation{"signer", "the address is a treasury, which sends no client's order"}
	errPayee    error = &Violation{"to", "a treasury pays only the cluster's other keys"}
	errTransfer error = &Violation{"data", "a treasury sends only plain transfers of some value"}
)

// Treasury is what the treasury keys may pay on one chain. Its zero value has none.
type Treasury struct {
	// Keys has at most one of each shard, and Payees all the cluster's other keys.
	Keys, Payees []common.Address
	// A key is topped up to Target when it is about to have less than Below.
	Below, Target uint256.Int
	// DailyCap is what each of Keys may pay in any 24 hours. It is zero on a chain without top-ups.
	DailyCap uint256.Int
}

// Has reports whether an address is a treasury.
func (t *Treasury) Has(address common.Address) bool { return slices.Contains(t.Keys, address) }

func (t *Treasury) transfer(call order.Call) error {
	switch {
	case !slices.Contains(t.Payees, call.To):
		return errPayee
	case len(call.Data) > 0 || call.Value.IsZero():
		return errTransfer
	}
	return nil
}

// TxFrom is Tx for a certain sender. The allow list gives a treasury nothing.
func (r *Rules) TxFrom(sender common.Address, kind order.Kind, call order.Call, fees order.Fees) error {
	if kind == order.Noop || !r.Treasury.Has(sender) {
		return r.Tx(kind, call, fees)
	}
	return cmp.Or(r.Treasury.transfer(call), r.limit(fees), underCeiling(fees, r.Ceilings.Call))
}

// Order returns the *Violation that forbids a client's order, or nil.
func (r *Rules) Order(spec *order.Spec) error {
	switch {
	case order.IsTopUpKey(spec.Key):
		return errTopUpKey
	case spec.Signer != nil && r.Treasury.Has(*spec.Signer):
		return errTreasury
	}
	return cmp.Or(r.Call(spec.Call), r.Gas(spec.GasLimit), r.Route(spec))
}
