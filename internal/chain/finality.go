package chain

import "github.com/kestrel-perps/kestrel/internal/wire"

// Finality returns the profile's rule for when a block is final.
func (p *Profile) Finality() wire.Finality {
	if p.FinalByDepth {
		return wire.Finality{Depth: p.Confirmations}
	}
	return wire.Finality{Tag: true}
}
