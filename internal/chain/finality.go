package chain

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// SilenceLimit is how long an endpoint may give nothing usable before it counts as silent.
const SilenceLimit = 10 * time.Second

// AgreementTimeout is how long a read that needs two endpoints may have to wait. A sound one can be as
// far behind as a head stays current, and may then fall silent.
func (p *Profile) AgreementTimeout() time.Duration { return p.MaxHeadAge + 2*SilenceLimit }

// FinalityPatience is how long one honest endpoint may take to call final what another does.
func (p *Profile) FinalityPatience() time.Duration {
	if p.SteadyFinality {
		return max(SilenceLimit, 40*p.BlockTime)
	}
	return 15 * time.Minute
}

// Finality returns the profile's rule for when a block is final.
func (p *Profile) Finality() wire.Finality {
	if p.FinalByDepth {
		return wire.Finality{Depth: p.Confirmations}
	}
	return wire.Finality{Tag: true}
}
