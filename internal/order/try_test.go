package order_test

import (
	"testing"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 451.
func TestARevertIsRetriedOnlyIfTheRestOfItsMaxFeePaysForTheMarkToo(t *testing.T) {
	const gas, mark, used, price = 24_000, 4_300, 26_000, 8
	mayRetry := func(version uint8, left uint64) bool {
		o := &order.Order{
			Spec: &order.Spec{RetryReverts: 1, MaxFee: uint256.Int{used*price + left}}, SignedIn: version,
			Attempts:  []order.Attempt{{Fees: order.Fees{Gas: gas, MarkGas: mark}}},
			Inclusion: &order.Inclusion{Outcome: order.CallReverted, GasUsed: used, Fee: uint256.Int{used * price}},
		}
		return o.MayTryAfterRevert(o.Inclusion)
	}
	const short = (gas+mark)*price - 1
	if mayRetry(7, short) {
		t.Error("it gets a try that it cannot pay for at the same price")
	}
	if !mayRetry(7, (gas+mark)*(price+1)) {
		t.Error("it gets no try that it can pay for")
	}
	if !mayRetry(6, short) {
		t.Error("a log of version 6 has another effect")
	}
}
