package lane

import (
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Wide limits are a precaution, so they may cost a carrier neither a member nor a price that it may come to need.
// See journal/bug-751-other-mixes-of-members.md.

// widened returns a carrier with wide limits for its members, or as it is where those could keep it from a block.
func (c *carrying) widened(narrow wire.Unsigned, members []check.Passage) wire.Unsigned {
	members = c.terms.Widened(members)
	if c.mayMind(members) || !c.terms.Holds(members) {
		return narrow
	}
	wide, _, delay := c.build(members)
	if delay != nil || c.reach(&wide) < c.reach(&narrow) && c.reach(&wide)/check.WideRise < c.view.Price() {
		return narrow
	}
	return wide
}

// mayMind reports whether the chain may ignore a carrier for its wide limits. A lone one would then block its lane for 25 s, since it has no halves.
func (c *carrying) mayMind(wide []check.Passage) bool {
	return len(wide) == 1 && !c.cfg.Profile.TakesLarge || c.batch.Widest != 0 && c.terms.Limit(wide, nil) > c.batch.Widest
}

// reach returns the highest price to which a carrier could be bumped. Its gas is fixed once it is signed.
func (c *carrying) reach(tx *wire.Unsigned) uint64 {
	return c.view.Reach(&order.Spec{Call: tx.Call, MaxFee: tx.Manifest.MaxFee}, tx.Fees.Gas, c.forGas(c.funds, tx.Call))
}
