package chain

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/agree"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// AgreementTimeout is how long a read that needs two endpoints may have to wait. A sound one can be as
// far behind as a head stays current, and may then fall silent.
func (p *Profile) AgreementTimeout() time.Duration { return p.MaxHeadAge + 2*agree.SilenceLimit }

// Finality returns the profile's rule for when a block is final.
func (p *Profile) Finality() wire.Finality {
	if p.FinalByDepth {
		return wire.Finality{Depth: p.Confirmations}
	}
	return wire.Finality{Tag: true}
}
