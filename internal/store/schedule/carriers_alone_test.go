package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestAnOrderRidesAloneOnceCompanyMustCostItNoMore(t *testing.T) {
	noop := order.Inclusion{Outcome: order.NoopMined}
	stuck, excused := order.Try{Seat: &order.Seat{Members: 10}, Inclusion: noop}, order.Try{Seat: &order.Seat{Members: 10, Excused: true}, Inclusion: noop}
	skipped := order.Try{Seat: &order.Seat{}, Inclusion: order.Inclusion{Outcome: order.Skipped, Record: &order.Record{}}}
	for name, c := range map[string]struct {
		spec     order.Spec
		tries    []order.Try
		standing evidence.Strength
		company  int
		alone    bool
	}{
		"once":                        {spec: order.Spec{Once: true}, alone: true},
		"no rearm":                    {spec: order.Spec{NoRearm: true}, alone: true},
		"a rearm left":                {spec: order.Spec{Rearm: 1}},
		"its last try":                {spec: order.Spec{Rearm: 1}, tries: []order.Try{stuck}, alone: true},
		"one cancellation of another": {tries: []order.Try{excused}},
		"two cancellations of others": {tries: []order.Try{excused, excused}},
		"two stuck carriers":          {tries: []order.Try{stuck, stuck}, alone: true},
		"skips":                       {tries: []order.Try{skipped, skipped, skipped}},
		"one failed check":            {standing: evidence.Lone},
		"two failures in company":     {company: 2},
		"three failures in company":   {company: 3, alone: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newGuardedRig(1)
			c.spec.Call = guarded.Call
			r.flood("", 5, c.spec)
			for id := order.ID(1); id <= 5; id++ {
				r.change(id, func(o *order.Order) { o.Tries = c.tries })
				r.tickets[id].failures.Strength, r.tickets[id].failedBehind = c.standing, c.company
			}
			if signed := r.sign(); len(signed) != 5 || (len(carriersOf(signed)) == 5) != c.alone {
				t.Fatalf("%d orders ride in %d carriers", len(signed), len(carriersOf(signed)))
			}
		})
	}
}

func TestALostCarriersMembersGoOnInHalves(t *testing.T) {
	r := newGuardedRig(1)
	r.flood("", 9, order.Spec{Call: guarded.Call})
	for id := order.ID(1); id <= 9; id++ {
		r.change(id, func(o *order.Order) { o.Tries = []order.Try{{Seat: &order.Seat{Members: 9}, Open: true}} })
	}
	if signed := r.sign(); len(signed) != 9 || len(carriersOf(signed)) != 2 {
		t.Fatalf("%d orders ride in %d carriers", len(signed), len(carriersOf(signed)))
	}
}
