package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A stop gets no cross-check to find an address that may send it, and forgets its reverts when it rests. So it makes a round of
// them all. A revert that has just come from every one is common, and a stop that keeps giving it is spared that round.

const commonFor = 5 * time.Second

type commonRevert struct {
	functionID
	detail string
}

// triesAnother reports whether an order that has just reverted is tried from another address at once.
func (t *Ticket) triesAnother(failure *order.Failure, now time.Duration) bool {
	c, spec := t.chain, t.order.Spec
	switch {
	case len(t.reverts) == 1 || t.backTo != nil:
		return true
	case spec.Trigger == nil || c.ready() >= fullBatch:
		return false
	}
	key := commonRevert{functionOf(spec), failure.Detail}
	if t.revertsFromAll(failure.Detail) {
		if c.common == nil || len(c.common) == maxFunctions {
			c.common = map[commonRevert]time.Duration{}
		}
		c.common[key] = now + commonFor
	}
	last := t.order.LastCheck
	return now >= c.common[key] || last == nil || last.Failure.Detail != failure.Detail
}

func (t *Ticket) revertsFromAll(detail string) bool {
	return !slices.ContainsFunc(t.chain.lanes, func(ln *Lane) bool {
		return ln.working() && !ln.bars(t) && !slices.ContainsFunc(t.reverts, func(r revert) bool { return r.from == ln.state.ID.Signer && r.detail == detail })
	})
}
