package lane

import (
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Wide limits are a precaution, so they may cost a carrier neither a member nor a price that it may come to need.
// See journal/bug-751-other-mixes-of-members.md.

// leastBlockToWiden holds a wide limit ten times. On a full chain, smaller calls keep passing one that needs much more of a block.
const leastBlockToWiden = 30_000_000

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

// mayMind reports whether blocks may leave a carrier out for its wide limits.
func (c *carrying) mayMind(wide []check.Passage) bool {
	switch {
	case c.job.head.GasLimit < leastBlockToWiden:
		return true
	case len(wide) == 1 && !c.cfg.Profile.TakesLarge: // It has no halves, so it would block its lane for 25 s.
		return true
	}
	return c.batch.Widest != 0 && c.terms.Limit(wide, nil) > c.batch.Widest
}

// reach returns the highest price to which a carrier could be bumped. Its gas is fixed once it is signed.
func (c *carrying) reach(tx *wire.Unsigned) uint64 {
	return c.view.Reach(&order.Spec{Call: tx.Call, MaxFee: tx.Manifest.MaxFee}, tx.Fees.Gas, c.forGas(c.funds, tx.Call))
}
