package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestADeclaredOrderIsSparedItsTrialUntilItFailsOrThePolicyChanges(t *testing.T) {
	r := newGuardedRig(1)
	r.queue.Policy.Allow[0].RevertsWithoutGas = true
	r.flood("", 4, guarded)
	for _, o := range r.orders {
		o.Spec.GasLimit = 0
	}
	spared := func(verdicts ...wire.Verdict) (ids []order.ID) {
		r.pass(r.profile.BlockTime)
		r.HandOut(r.queue, r.clock)
		work := r.handed[0]
		for _, item := range work.Items {
			if item.SparesTrial {
				ids = append(ids, item.Order)
			}
		}
		r.handed = nil
		r.tell(r.queue.lane(work.Lane.Signer), wire.Ready{Batch: work.Batch, Verdicts: verdicts})
		return ids
	}
	if ids := spared(wire.Verdict{Order: 1, InCompany: true}, wire.Verdict{Order: 2, Gas: orderGas}, wire.Verdict{Order: 3, Displaced: true}); len(ids) != 4 {
		t.Errorf("at first it spares %v", ids)
	}
	if ids := spared(); len(ids) != 2 || min(ids[0], ids[1]) != 3 {
		t.Errorf("then it spares %v", ids)
	}
	r.queue.Policy.Allow[0].RevertsWithoutGas = false
	if ids := spared(); len(ids) != 0 {
		t.Errorf("without the word it spares %v", ids)
	}
}

func TestOnlyALimitThatHadItsTrialIsLearnt(t *testing.T) {
	c := newGuardedRig(1).queue
	c.carrying.last = &order.Order{Manifest: &order.Manifest{Members: []order.Member{{Gas: 1e6}, {Gas: 9e6}}}}
	for place := range 2 {
		c.memberSigned(&order.Order{Spec: &guarded, Seat: &order.Seat{Place: place}}, true)
	}
	if limit := c.functions.of(&guarded).carriedLimit; limit != 1e6 {
		t.Errorf("it has learnt %d", limit)
	}
}
