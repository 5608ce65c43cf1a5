package slot

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// wants has miners take only what pays them a tip, for three minutes. It returns how many of 16 sound calls got no-ops.
func (r *rig) wants(tip uint64, takeovers time.Duration) (noops int) {
	r.shun(0, 16)
	r.takes = func(o *order.Order) bool { return min(o.Newest().Fees.Tip, o.Newest().Fees.Cap-r.Head.BaseFee) >= tip }
	for r.Now < 3*promise {
		if r.block(); r.Now%takeovers < r.Profile.BlockTime {
			r.takeOver()
		}
	}
	for _, o := range r.mined {
		if isNoop(o) {
			noops++
		}
	}
	return noops
}

func TestATipOverTheCeilingClearsALineInTimeAndChargesNoOrder(t *testing.T) {
	for _, tip := range []uint64{50 * gwei, 52 * gwei, 70 * gwei, 99 * gwei} {
		for _, hint := range []uint64{0, 20 * gwei, tip} {
			for _, takeovers := range []time.Duration{time.Hour, 31 * time.Second} {
				onEachPace(t, fmt.Sprint(order.Gwei(tip), "/", order.Gwei(hint), " suggested/takeovers every ", takeovers), func(t *testing.T, r *rig) {
					r.hint, r.version = hint, delaysVersion
					if r.wants(tip, takeovers); len(r.slots) > 0 || r.minedAt > promise {
						t.Fatalf("%d are left after %s", len(r.slots), r.minedAt)
					}
					if i := slices.IndexFunc(r.mined, func(o *order.Order) bool { return o.Failure.Reason != order.Delayed }); i >= 0 {
						t.Errorf("nonce %d ends with %v", i, r.mined[i].Failure)
					}
				})
			}
		}
	}
}

func TestATipJustUnderTheCeilingIsPaid(t *testing.T) {
	const tip = 48 * gwei
	for hint, most := range map[uint64]int{tip: 0, 20 * gwei: 1} {
		r := newRig(fast)
		r.hint = hint
		if noops := r.wants(tip, time.Hour); noops > most || r.minedAt > promise {
			t.Errorf("with %s suggested, %d calls got no-ops, and the last was mined after %s", order.Gwei(hint), noops, r.minedAt)
		}
	}
}

// Near the ceiling a first attempt offers all of it.
func TestOnlyABaseFeeOverTheNoopsCeilingStopsTheClock(t *testing.T) {
	for name, c := range map[string]struct {
		baseFee, tip  uint64
		signed, mined int
	}{
		"a tip that no-ops can pay": {46 * gwei, 6 * gwei, 16, 16},
		"a tip that they cannot":    {46 * gwei, 60 * gwei, 16, 0},
		"a base fee":                {106 * gwei, 6 * gwei, 0, 0},
	} {
		onEachPace(t, name, func(t *testing.T, r *rig) {
			r.Head.BaseFee, r.Prices.Suggested = 46*gwei, c.tip
			r.shun(0, 16)
			line := slices.Clone(r.slots)
			r.Head.BaseFee = c.baseFee
			r.takes = func(o *order.Order) bool { return r.paid(o.Newest().Fees) >= c.baseFee+c.tip }
			r.run(3 * promise)
			signed := len(slices.DeleteFunc(line, (*Slot).isCall))
			if signed != c.signed || len(r.mined) != c.mined || r.minedAt > promise {
				t.Errorf("%d calls got no-ops, and %d were mined, the last after %s", signed, len(r.mined), r.minedAt)
			}
		})
	}
}

func TestACallThatNeedsManyRaisesTipsAtMostTwiceWhatIsWanted(t *testing.T) {
	for _, baseFee := range []uint64{gwei / 100, gwei / 10, gwei, 3 * gwei} {
		r := newRig(fast)
		r.Head.BaseFee, r.Profile.FeeHeadroom = baseFee, 1024
		if noops := r.wants(gwei, time.Hour); noops > 0 || r.mined[0].Newest().Fees.Tip > 2*gwei {
			t.Errorf("at a base fee of %s: %d no-ops, and a tip of %s", order.Gwei(baseFee), noops, order.Gwei(r.mined[0].Newest().Fees.Tip))
		}
	}
}

func TestAnOutageOfSendsDoesNotLiftATipToTheCeiling(t *testing.T) {
	r := newRig(fast)
	r.Profile.FeeHeadroom = 1024
	s := r.open(order.Spec{})
	for r.Now < 4*promise {
		if s.isCall() && s.Attempt.Fees.Tip > gwei {
			t.Fatalf("after %s, attempt %d tips %s", r.Now, len(s.Order.Attempts), order.Gwei(s.Attempt.Fees.Tip))
		}
		s.Sent = false
		s.Heard(chain.Unanswered, r.Now)
		s.Ignored = s.Unanswered()
		r.block()
	}
}

func TestASendThatGotNoAnswerDoesNotDoubleTheCap(t *testing.T) {
	r := newRig(fast)
	r.Profile.FeeHeadroom = 1024
	s := r.open(order.Spec{})
	for r.Now < 2*turn {
		s.Complaint = chain.Unanswered // Of a repeat.
		r.block()
	}
	if fees := s.Attempt.Fees; fees.Cap >= r.Ceilings.Call/2 {
		t.Errorf("it offers %+v", fees)
	}
}
