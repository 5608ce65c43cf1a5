package check

import (
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
)

// The members ahead of one may do work for it in the check, and not on chain: they may be skipped, or their venue may undo them and
// report success. What they used does not bound that work, since a cheap call can make a dear one needless. So each member without
// a limit also runs alone, and the limit that passes its trial is raised by what it then uses more. See journal/bug-594-parts-of-shared-work.md.

// measureAlone takes a member's run with nobody ahead, and reports whether that shows its use.
func (p *Passage) measureAlone(at seat, answer *chain.Answer) bool {
	switch alone := at.asRun(answer); {
	case alone.Status != chain.Answered || alone.Short:
		p.Result = unknown("too few RPC endpoints have tried its gas limit: %s", alone.Detail)
	case at.unreached(answer):
		p.Result = Unfit(answer, tooLittleGas)
	default:
		p.UsesAlone = alone.Runs[0].GasUsed
		for _, gas := range at.updateGas(answer) { // Its updates may leave it their work too.
			p.UsesAlone += gas
		}
		return true
	}
	return false
}

// raises reports whether the ledger can keep a raise. Before version 8 the limit itself covers the run alone, at the cost of a further check.
func (c *Carriage) raises() bool { return c.Manifest.Layout != contracts.First }

// raised returns the limit to sign for one that has passed its trial. The call keeps the gas that it had to spare there, and a margin on all its work.
func (p *Passage) raised(sizing *Sizing, tried uint64) uint64 {
	if p.UsesAlone <= p.Uses {
		return tried
	}
	return min(max(tried+p.UsesAlone-p.Uses, sizing.Margin(p.UsesAlone, p.Spec.Call.Data)), max(p.most, tried))
}

// roomy reports whether a member need not save gas: it has no max_fee, or one that amply covers this limit.
func (c *Carriage) roomy(p *Passage, limit uint64) bool {
	priced := *p
	priced.Result.Gas = limit
	return p.Spec.MaxFee.IsZero() || p.Spec.CountsOverhead && c.AmplyPaid(&priced)
}
