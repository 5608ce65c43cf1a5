package slot

import (
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestASuggestedTipIsOfferedAsFarAsAnOrderCanPay(t *testing.T) {
	const suggested = 2 * gwei
	for name, c := range map[string]struct {
		spec        order.Spec
		funds       uint64
		least, most uint64
	}{
		"no limit":      {order.Spec{}, 1e18, suggested, suggested},
		"urgent":        {order.Spec{Priority: order.Urgent}, 1e18, 2 * suggested, 2 * suggested},
		"a low max_fee": {order.Spec{MaxFee: uint256.Int{callGas * gwei}}, 1e18, gwei / 2, gwei},
		"a low balance": {order.Spec{}, callGas * gwei, 1, gwei},
	} {
		r := newRig(time.Second)
		r.Prices.Suggested = suggested
		if fees, delay := r.First(&wire.Item{Spec: &c.spec}, callGas, c.funds); delay != nil || fees.Tip < c.least || fees.Tip > c.most {
			t.Errorf("%s: it offers %+v, or waits: %v", name, fees, delay)
		}
	}
}

func TestASignedCallFollowsTheSuggestedTip(t *testing.T) {
	r := newRig(time.Second)
	s := r.open(order.Spec{})
	r.Prices.Suggested, r.Cursor = gwei, r.Cursor+1
	if action := Decide(s, &r.line, &r.View); action.Verb != Replace || action.Fees.Tip != gwei {
		t.Errorf("got %+v", action)
	}
}
