package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestALanesLastSlotsAreFoundInMemoryAndOnDisk(t *testing.T) {
	run(t, func(r *rig) {
		for _, key := range []string{"a", "b", "c"} {
			r.submit(spec(key), wire.Saved)
			if r.mine(r.sign(laneA, key, order.Original)); key == "b" {
				for r.At(order.Slot{Lane: laneA, Nonce: r.Order(key).Nonce}) != nil {
					r.mine()
					r.finalize()
				}
			}
		}
		r.save()
		if last := r.LastSlots(laneA, 2); len(last) != 2 || last[0].Spec.Key != "b" || last[1].Spec.Key != "c" {
			r.Fatalf("they are %+v", last)
		}
	})
}
