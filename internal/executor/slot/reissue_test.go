package slot

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Signatures are deterministic, so equal fees give equal bytes.
func (r *rig) repeatsNoAttempt(t *testing.T, s *Slot) {
	t.Helper()
	seen := map[order.Attempt]bool{}
	for _, a := range s.Order.Attempts {
		same := order.Attempt{Fees: a.Fees}
		if seen[same] {
			t.Fatalf("%+v is signed twice in %d attempts", a.Fees, len(s.Order.Attempts))
		}
		seen[same] = true
	}
}

func TestANoopIsNotSignedAgainAtFeesThatItHasHad(t *testing.T) {
	r := newRig(fast)
	s, low := r.open(order.Spec{}), r.Ceilings
	s.Order.Failure = &order.Failure{Reason: order.Cancelled}
	r.run(promise)
	r.Ceilings.Noop, r.Configured.Noop = 2*low.Noop, 2*low.Noop
	r.run(turn)
	r.Ceilings, r.Configured = low, low
	before := len(s.Order.Attempts)
	if r.run(promise); len(s.Order.Attempts) == before {
		t.Fatal("it was not signed anew")
	}
	r.repeatsNoAttempt(t, s)
}

func TestACallThatOffersNothingIsNotSignedAgain(t *testing.T) {
	r := newRig(fast)
	r.Head.BaseFee, r.Profile.MinTip, r.ShowsPool = 0, 0, false
	spec := order.Spec{}
	spec.MaxFee.SetUint64(1)
	s := r.open(spec)
	r.run(patience - turn)
	r.repeatsNoAttempt(t, s)
}
