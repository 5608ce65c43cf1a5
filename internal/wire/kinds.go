package wire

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
