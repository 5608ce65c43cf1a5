package lane

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A signed call keeps its source's bytes, which grow old while it waits. As before its signature, a failure with them is
// the order's own only if their update call takes them. See journal/bug-429-a-price-that-aged-in-an-outage.md.

// mayBeAged reports whether a failure may rest on the bytes that an order was signed with. Before version 7 every no-op counts anyway.
func mayBeAged(o *order.Order, result *check.Result) bool {
	if o.Spec.Append == nil || o.SignedIn < 7 || result.Fetched != 0 {
		return false
	}
	reads := func(c order.Condition) bool { return c.Probe.Append != nil && *c.Probe.Append == *o.Spec.Append }
	return result.Failure.Reason == order.SimulationReverted || slices.ContainsFunc(o.Spec.Preconditions, reads)
}

// planOwnBytes adds the update call with a signed call's bytes. It returns the index of its answer, or -1.
func (l *Lane) planOwnBytes(plan *check.Plan, o *order.Order) int {
	if o.Spec.Append == nil {
		return -1
	}
	update := plan.Update(*o.Spec.Append)
	if update == nil {
		return -1
	}
	return plan.Add(chain.Query{Kind: chain.Call, From: l.state.ID.Signer, Call: update.Extended(o.Appended)})
}

// lacksWordOnBytes reports whether a signed call's cross-check settles nothing, since its update call got no answer.
func (c *crossCheckCase) lacksWordOnBytes(result *check.Result, answers []chain.Answer) bool {
	return c.ownBytes >= 0 && answers[c.ownBytes].Status == chain.Unknown && mayBeAged(c.slot.Order, result)
}

// excuseForBytes takes the result of a signed call's cross-check. It returns why its no-op does not count against it, or nil.
func (c *crossCheckCase) excuseForBytes(result *check.Result, answers []chain.Answer) *order.Failure {
	inDoubt := evidence.IsRevert(&result.Failure)
	if c.ownBytes >= 0 {
		inDoubt = answers[c.ownBytes].Status != chain.Answered
	}
	if !inDoubt || !mayBeAged(c.slot.Order, result) {
		return nil
	}
	return &order.Failure{Reason: order.Delayed, Detail: "no update call shows that the bytes it was signed with are still good, and its check fails: " + result.Failure.Detail}
}
