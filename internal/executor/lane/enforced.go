package lane

import (
	"cmp"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
)

// The guard does not read a member's enforced conditions on chain, so a carrier is signed again only if they hold. If one stays
// false, the carrier gets its no-op, which costs no member a try. A mere resend needs no reading: it adds no signature, and
// one such member would hold up all the others.

// planEnforced makes a recheck read those conditions, if its carrier has any and is to be bumped or has been barred.
func (l *Lane) planEnforced(j *job, c *repairCase) (planned bool) {
	if !c.Order.IsCarrier() || c.Order.Manifest.EnforcedReading == nil {
		return false
	}
	if c.onlyToResend = !c.bump && c.Barred == nil; c.onlyToResend {
		return false
	}
	c.check = new(j.plan.SignedCarrier(l.suppliedCarriage(&j.head, &fetching{}), l.state.ID.Signer, c.Order, c.Call().Fees.Gas))
	return true
}

// isOutdated holds a member that has passed to the blocks that a plain order's check must reach, if it has an enforced condition.
// It gives the verdict on one that falls short.
func (c *carrying) isOutdated(p *check.Passage) bool {
	if !p.Spec.Enforces() {
		return false
	}
	readsState := new(check.Check)
	switch why := c.staleness(c.job, readsState, &p.Result, chain.Served{Block: p.Served, Shown: p.Shown}); {
	case why != "":
		c.batch.verdicts = append(c.batch.verdicts, c.job.again(p.Item, 0, why))
	case c.predates(cmp.Or(p.Result.Agreed, c.job.head.BlockRef).Number, p.Item):
		c.batch.verdicts = append(c.batch.verdicts, c.early(p.Item))
	default:
		return false
	}
	return true
}
