package schedule

import (
	"cmp"
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An order that its max_fee keeps out waits for a lower price, unless there is none to hope for.
// See journal/bug-163-hopeless-max-fee.md and journal/bug-231-two-tries-one-max-fee.md.

// spikeLasts is how long an order that its skips or reverts have left short waits, since they may have been signed in a spike.
// An order with the default deadline waits no longer for any price.
const spikeLasts = time.Hour

// outOfFees takes a verdict, and returns why its order is to fail for its max_fee, or nil.
func (s *Scheduler) outOfFees(t *Ticket, verdict *wire.Verdict) *order.Failure {
	why, patience := t.shortfall(verdict)
	if why == "" {
		t.shortSince = 0
		return nil
	}
	t.shortSince = cmp.Or(t.shortSince, s.now.Monotonic)
	if t.order.HasOpenTry() || s.now.Monotonic-t.shortSince < patience { // A reorg can give a skip's fee back.
		return nil
	}
	return &order.Failure{Reason: order.FeeLimit, Detail: why}
}

// shortfall also returns for how long it must last.
func (t *Ticket) shortfall(verdict *wire.Verdict) (why string, patience time.Duration) {
	o := t.order
	if verdict.LeastGas == 0 || o.Spec.MaxFee.IsZero() {
		return "", 0
	}
	left, inVain := o.Unspent(), o.PriceOfVainTries()
	switch most := t.overhead().PriceWithin(left, verdict.LeastGas); {
	case (o.Spec.GasLimit == 0 || inVain != 0) && most.LtUint64(min(verdict.LeastPrice, t.chain.profile.LeastPrice())): // One node's file may be wrong.
		return fmt.Sprintf("what is left of its max_fee does not cover its %d gas even at the chain's least price", verdict.LeastGas), setAsideFor
	case most.LtUint64(inVain):
		return fmt.Sprintf("its earlier tries have left %s wei of its max_fee, which for an hour was too little for another", left.Dec()), spikeLasts
	}
	return "", 0
}
