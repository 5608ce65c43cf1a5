package schedule

import (
	"cmp"
	"fmt"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An order that its max_fee keeps out waits for a lower price, unless there is none to hope for. Today's price has no part
// in that, so no spike ends an order. See journal/bug-163-hopeless-max-fee.md and journal/bug-231-two-tries-one-max-fee.md.

// outOfFees takes a verdict, and returns why its order is to fail for its max_fee, or nil. Gas that was measured must be so for a minute.
func (s *Scheduler) outOfFees(t *Ticket, verdict *wire.Verdict) *order.Failure {
	why := t.shortfall(verdict)
	if why == "" {
		t.shortSince = 0
		return nil
	}
	t.shortSince = cmp.Or(t.shortSince, s.now.Monotonic)
	if t.order.HasOpenTry() || t.order.Spec.GasLimit == 0 && s.now.Monotonic-t.shortSince < setAsideFor { // A reorg can give a skip's fee back.
		return nil
	}
	return &order.Failure{Reason: order.FeeLimit, Detail: why}
}

func (t *Ticket) shortfall(verdict *wire.Verdict) string {
	o := t.order
	if verdict.LeastGas == 0 || o.Spec.MaxFee.IsZero() {
		return ""
	}
	left := o.Unspent()
	switch most := new(uint256.Int).Div(left, uint256.NewInt(verdict.LeastGas)); {
	case most.LtUint64(o.PriceOfSkips()):
		return fmt.Sprintf("its skips have left %s wei of its max_fee, which is too little for another try", left.Dec())
	case o.Spec.GasLimit == 0 && most.LtUint64(min(verdict.LeastPrice, t.chain.profile.LeastPrice())): // One node's file may be wrong.
		return fmt.Sprintf("its max_fee does not cover its %d gas even at the chain's least price", verdict.LeastGas)
	}
	return ""
}
