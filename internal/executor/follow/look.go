package follow

import (
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// LookQueries returns what a look reads at the head. Any executor may be asked for one, with no lease.
func LookQueries(ask *wire.Look) []chain.Query { return nonceQueries(ask.Signers) }

// Looked returns the answer to a look, or nil unless every nonce was read.
func Looked(ask *wire.Look, head chain.Head, answers []chain.Answer) *wire.Look {
	nonces := slotsOf(ask.ChainID, ask.Signers, answers)
	if len(nonces) < len(ask.Signers) {
		return nil
	}
	return &wire.Look{ChainID: ask.ChainID, Asked: ask.Asked, Block: head.Number, Nonces: nonces}
}
