package schedule

import (
	"testing"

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
