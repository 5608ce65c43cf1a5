package schedule

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const largeGas = 10 * orderGas

// mineSmallOnes has a block take some orders of the usual size.
func (r *rig) mineSmallOnes() {
	r.flood("small", 20, order.Spec{})
	for _, o := range r.sign() {
		r.change(o.ID, func(o *order.Order) {
			o.State, o.Inclusion = order.Included, &order.Inclusion{Outcome: order.CallSucceeded, GasUsed: orderGas}
		})
	}
	r.block(wire.Load{BaseFee: baseFee, GasUsed: blockGas / 2})
}

func sizeByTag(large uint64) func(*order.Spec) uint64 {
	return func(spec *order.Spec) uint64 {
		if order.Tag(spec.Key) == "large" {
			return large
		}
		return orderGas
	}
}

func TestLargeCallsOfAFunctionAreNotTakenForItsSmallOnes(t *testing.T) {
	for name, estimates := range map[string]func(*order.Spec) uint64{"with limits": nil, "without": sizeByTag(largeGas)} {
		r, spec := newRig(16), order.Spec{}
		if r.estimates = estimates; estimates == nil {
			spec.GasLimit = largeGas
		}
		r.mineSmallOnes()
		r.flood("large", 1000, spec)
		if blocks := float64(len(r.sign())) * largeGas / blockGas; blocks < 1 || blocks > 2 {
			t.Errorf("%s: it signed %.1f blocks", name, blocks)
		}
	}
}

func TestAnUrgentOrderPassesAFloodThatWasLargerThanExpected(t *testing.T) {
	r := newRig(16)
	r.estimates = sizeByTag(blockGas / 4)
	r.flood("large", 1000, order.Spec{})
	if blocks := len(r.sign()) / 4; blocks < 3 {
		t.Fatalf("it signed only %d blocks", blocks)
	}
	r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	if keys := keysOf(r.sign()); !slices.Equal(keys, []string{"urgent"}) {
		t.Errorf("it signed %v", keys)
	}
}
