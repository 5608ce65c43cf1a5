package dispatch

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// excuseRetried keeps a failed check from counting against an order's next try while blocks leave a call of its tag out.
// Its first check may have rested on that call, which a reorg has undone.
func (l *Leader) excuseRetried(c *chainState, verdicts []wire.Verdict) {
	for i := range verdicts {
		why := &verdicts[i].Failure
		if why.Reason != order.PreconditionFailed && why.Reason != order.SimulationReverted || verdicts[i].TriggerFalse {
			continue
		}
		o := l.ledger.Retried(verdicts[i].Order)
		if o == nil || order.Tag(o.Spec.Key) == "" {
			continue
		}
		if _, waits := l.earliestCalls(c)[order.HashTag(order.Tag(o.Spec.Key))]; waits {
			*why = order.Failure{Reason: order.Undecided, Detail: "another call of its tag is not mined, and " + why.Detail}
		}
	}
}
