package wire

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:ignore RefusalKind

// RefusalKind is why a signer left out part of a Sign.
type RefusalKind uint8

// The kinds of refusal.
const (
	// SignerUnavailable blames no order: this signer could not serve the request, and another may.
	SignerUnavailable RefusalKind = iota + 1
	// SignerAbstains is from one whose configuration lacks the key or the chain.
	SignerAbstains
	// PolicyForbids means that the signer's policy forbids the refusal's Order, or its fees.
	PolicyForbids
)

// Kind reads the fields in which a refusal's kind is sent.
func (r *Refusal) Kind() RefusalKind {
	switch {
	case r.Abstains:
		return SignerAbstains
	case r.Forbidden || r.Order != 0:
		return PolicyForbids
	}
	return SignerUnavailable
}

// FillsFence reports whether the transaction is a no-op of a recovery's fence, which has no order yet.
func (tx *Unsigned) FillsFence() bool { return tx.Order == 0 && tx.Manifest == nil }

// OrderAt returns the member at a place of a carrier's original, or else the transaction's own order.
func (tx *Unsigned) OrderAt(place int) order.ID {
	if tx.Manifest == nil || place >= len(tx.Manifest.Members) {
		return tx.Order
	}
	return tx.Manifest.Members[place].Order
}

// IsFor reports whether OrderAt gives an order for some place.
func (tx *Unsigned) IsFor(id order.ID) bool {
	if tx.Manifest == nil {
		return tx.Order == id
	}
	return slices.ContainsFunc(tx.Manifest.Members, func(m order.Member) bool { return m.Order == id })
}
