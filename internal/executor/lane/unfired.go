package lane

import (
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A signed stop whose trigger no longer counts as fired waits for it to hold again. Appended bytes only grow older meanwhile,
// so it does not wait once its own are refused.

// pinnedCheck is for such a stop with bytes of its own.
type pinnedCheck struct {
	// untriggered is its check without the trigger.
	untriggered check.Check
	// trigger is the index of that answer if it reads the same bytes, or -1.
	trigger int
}

// planPinned is given the spec that is checked, in which the bytes are pinned.
func (l *Lane) planPinned(plan *check.Plan, c *repairCase, spec *order.Spec, gas uint64) {
	own := c.Order.Spec
	if own.Append == nil || spec.Trigger == nil || c.HasFired(&l.view, l.stamp.Interval()) {
		return
	}
	c.pinned = &pinnedCheck{untriggered: plan.Order(withoutTrigger(spec), l.state.ID.Signer, gas, nil), trigger: -1}
	if own.Trigger.Probe.Append != nil && spec.Trigger.Probe.Append == nil {
		c.pinned.trigger = plan.Probe(&spec.Trigger.Probe)
	}
}

// result returns what came of a case's check. A trigger that is false hides no failure that waiting cannot mend.
func (c *repairCase) result(answers []chain.Answer) check.Result {
	result := c.check.Result(answers)
	if c.pinned == nil || !result.TriggerFalse {
		return result
	}
	if rest := c.pinned.untriggered.Result(answers); rest.Failure.Reason != order.Undecided {
		return rest
	}
	result.TriggerFalse = c.pinned.trigger < 0 || answers[c.pinned.trigger].Status != chain.Reverted
	return result
}
