package schedule

import (
	"testing"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// At its floor, the base fee does not fall as an empty block says that it will.
func TestAnOrderJustUnderTheFeeIsSetAside(t *testing.T) {
	r, checks := newRig(1), 0
	r.block(wire.Load{BaseFee: baseFee})
	r.verdict = func(*order.Spec) *wire.Verdict {
		checks++
		return &wire.Verdict{Needs: baseFee * 98 / 100}
	}
	id := r.submit(order.Spec{Key: "cheap"})
	for range 3 {
		r.sign()
		r.block(wire.Load{BaseFee: baseFee})
	}
	if place := r.Place(id); place.WaitingFor != wire.ForFees || checks != 1 {
		t.Fatalf("it waits for %s, after %d checks", place.WaitingFor, checks)
	}
}

func TestAnOrderThatItsRaisedLimitPricesOutIsSizedAnew(t *testing.T) {
	r := newRig(1)
	r.block(wire.Load{BaseFee: baseFee})
	id := r.submit(order.Spec{Key: "capped", MaxFee: uint256.Int{baseFee * orderGas * 100}})
	verdicts := []wire.Verdict{{Gas: 10 * orderGas}, {Needs: baseFee / 2}}
	r.verdict = func(*order.Spec) (next *wire.Verdict) {
		next, verdicts = &verdicts[0], verdicts[1:]
		return next
	}
	r.sign()
	if limit := r.tickets[id].gasLimit; len(verdicts) > 0 || limit != 0 {
		t.Fatalf("it keeps a limit of %d, with %d verdicts to come", limit, len(verdicts))
	}
}
