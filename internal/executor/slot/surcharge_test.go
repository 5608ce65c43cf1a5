package slot

import (
	"testing"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// overpays signs an order whose max_fee barely covers it, and reports whether it can pay more once the L1 fee has risen so many times.
func overpays(t *testing.T, rise uint64) bool {
	const size, perByte = 200, 100 * params.GWei
	r := newRig(fast)
	r.Surcharge.PerByte = perByte
	item := &wire.Item{Spec: &order.Spec{Call: order.Call{Data: make([]byte, size)}}}
	for budget := uint64(params.GWei); budget < params.Ether; budget += budget / 50 {
		item.Spec.MaxFee.SetUint64(budget)
		if fees, delay := r.First(item, callGas, params.Ether); delay == nil {
			return fees.Gas*fees.Cap+rise*perByte*(size+120) > budget
		}
	}
	t.Fatal("no max_fee is enough")
	return false
}

func TestMaxFeeCoversAnL1FeeThatDoubles(t *testing.T) {
	if overpays(t, 2) {
		t.Error("it can pay more than its max_fee")
	}
}

func TestAnOrderWithAMaxFeeWaitsWhileTheL1FeeIsUnknown(t *testing.T) {
	r := newRig(fast)
	r.Surcharge.Unread = true
	for _, maxFee := range []uint64{0, params.Ether} {
		item := &wire.Item{Spec: &order.Spec{}}
		item.Spec.MaxFee.SetUint64(maxFee)
		if _, delay := r.First(item, callGas, params.Ether); (delay != nil) != (maxFee != 0) {
			t.Errorf("with a max_fee of %d, its delay is %+v", maxFee, delay)
		}
	}
}

// The leader wakes an order when the gas price falls to what it needs, and knows no L1 fee.
func TestAnOrderDoesNotSleepOnTheGasPriceForAnL1Fee(t *testing.T) {
	r := newRig(fast)
	needs := func(maxFee, perByte uint64) uint64 {
		item := &wire.Item{Spec: &order.Spec{}}
		item.Spec.MaxFee.SetUint64(maxFee)
		r.Surcharge.PerByte = perByte
		_, delay := r.First(item, callGas, params.Ether)
		return delay.Needs
	}
	if price := needs(4*callGas*r.Price(), params.Ether); price != wire.NoKnownPrice {
		t.Errorf("its max_fee covers its gas, and it sleeps until a price of %d", price)
	}
	if short := callGas * r.Price() / 2; needs(short, params.Ether) != needs(short, 0) {
		t.Error("the L1 fee changes the price at which it wakes")
	}
}

func TestAnOrderIsChargedOnlyForItsOwnFeedsBytes(t *testing.T) {
	small, large := order.Feed{Source: "small"}, order.Feed{Source: "large"}
	s := Surcharge{Appended: map[order.Feed]int{small: 100, large: 4000}}
	if s.PerByte = 1; s.of(&order.Spec{Append: &small}, callGas) != s.Most(100, callGas) {
		t.Error("it is charged for another's")
	}
}
