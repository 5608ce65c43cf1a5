package endpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// These are of bug 770.

func TestASweepThatWaitsForItsBudgetMakesNoEndpointLateOrSlow(t *testing.T) {
	r := newRig(t, &node{trip: 30 * ms}, &node{trip: 70 * ms, sweepsWait: time.Second}, &node{trip: 150 * ms, sweepsWait: time.Second})
	for range 8 {
		if a, _ := r.read(Confirm, probe); !a.Agreed {
			t.Fatalf("it gives %+v", a)
		}
		for _, e := range r.all {
			if state := e.State(Queries, r.now); state != Sound || e.tooSlow(maxAge/2) {
				t.Fatalf("endpoint %d is %v, and is taken to need %s", e.Place, state, e.pace(Queries))
			}
		}
	}
}

// shareOf gives the rig's executor a part of quotas of 400 calls a second, for its checks.
func (r *rig) shareOf(calls float64) {
	share := wire.Share{Limit: 400}
	share.Rates[quota.Check] = calls
	for _, e := range r.all {
		e.Budget.Shared(share, r.now)
	}
}

func TestChecksThatTakeTwoEndpointsSpendAllThreeQuotas(t *testing.T) {
	const share = 15
	r := backlogged(t, common.Address{19: 255})
	for place := range r.all {
		r.limit(place, share)
	}
	if part := r.partSpent(share, func() {}); part < 0.95 || part > 1.2 {
		t.Errorf("it has spent %.2f of the quotas", part)
	}
}

// It has a credit of its own while a limit is on trial.
func TestOneOfManyExecutorsSpendsItsShareOfAllThreeQuotas(t *testing.T) {
	const share = 15
	r := backlogged(t, common.Address{19: 255})
	if part := r.partSpent(share, func() { r.shareOf(share) }); part < 0.9 || part > 1.2 {
		t.Errorf("it has spent %.2f of its shares", part)
	}
}

// partSpent checks a backlog for a minute, and returns what that took of so many calls a second at each endpoint.
func (r *rig) partSpent(share float64, beforeEach func()) float64 {
	const callsEach, seconds = 5, 60
	signer := common.Address{19: 255}
	var spent float64
	for range 20 * seconds {
		beforeEach()
		if count := r.CheckRoom(signer, r.now); count > 0 {
			r.Reserve(signer, count, false, r.now)
			for _, e := range slices.SortedStableFunc(slices.Values(r.all), func(a, b *Endpoint) int { return richerFirst(a, b, r.now) })[:2] {
				calls := float64(callsEach * count)
				e.Budget.Spend(quota.Check, calls, r.now)
				e.Budget.Answered(quota.Check, calls, 0, false)
				spent += calls
			}
		}
		r.pass(50 * ms)
	}
	return spent / (3 * share * seconds)
}

func TestAnOrderThatGoesAloneInABacklogDoesNotShrinkTheNextCheck(t *testing.T) {
	signer := common.Address{19: 255}
	r := backlogged(t, signer)
	r.shareOf(100)
	r.pass(time.Second)
	r.all[0].Budget.Hold(quota.Check, r.now)
	if r.Reserve(signer, 1, false, r.now); !r.intakes[signer].full {
		t.Error("the backlog is taken to be over")
	}
	r.pass(500 * ms)
	if r.Reserve(signer, 1, false, r.now); r.intakes[signer].full {
		t.Error("the backlog outlasts the shortage")
	}
}
