package lane

import (
	"cmp"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
)

// The guard does not read a member's enforced conditions on chain. So a carrier, like a plain call, is bumped or sent on a new check
// only if they hold. If one stays false, the carrier gets its no-op, which costs no member a try.

// planEnforced makes a recheck read those conditions, if its carrier has any.
func (l *Lane) planEnforced(j *job, c *repairCase) (planned bool) {
	if !c.Order.IsCarrier() || c.Order.Manifest.EnforcedReading == nil {
		return false
	}
	c.check = new(j.plan.SignedCarrier(l.suppliedCarriage(&j.head, &fetching{}), l.state.ID.Signer, c.Order, c.Call().Fees.Gas))
	return true
}

// isOutdated reports whether a member with an enforced condition has passed on too old a block, and then gives the verdict on it.
// Unlike a plain order, it may miss the blocks that come within max_check_age. A quick chain would have most carriers checked twice.
func (c *carrying) isOutdated(p *check.Passage) bool {
	if !p.Spec.Enforces() {
		return false
	}
	served := chain.Served{Block: p.Served, Shown: p.Shown}
	if c.job.known {
		served = cmp.Or(served, c.job.served)
	}
	spared := uint64(c.cfg.MaxCheckAge / c.cfg.Profile.BlockTime)
	if c.stamp.Wall < p.Came.Add(2*c.cfg.MaxCheckAge) { // One of those could be from before the order.
		spared = 0
	}
	// One block is left, since none would mean that no endpoint has said.
	lately := func(block uint64) uint64 { return block - min(spared, max(block, 1)-1) }
	readsState := new(check.Check)
	switch why := c.staleness(c.job, readsState, &p.Result, chain.Served{Block: lately(served.Block), Shown: lately(served.Shown)}); {
	case why != "":
		c.batch.verdicts = append(c.batch.verdicts, c.job.again(p.Item, 0, why))
	case c.predates(cmp.Or(p.Result.Agreed, c.job.head.BlockRef).Number, p.Item):
		c.batch.verdicts = append(c.batch.verdicts, c.early(p.Item))
	default:
		return false
	}
	return true
}
