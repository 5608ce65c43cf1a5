package slot

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// tryNoop opens a slot with a no-op that tries a quarter of the offer, on a chain whose miners want floor.
func (r *rig) tryNoop(t *testing.T, offer, floor uint64) {
	r.takes = func(o *order.Order) bool { return o.Newest().Fees.Tip >= floor }
	r.Prices.Suggested, r.Prices.TrialTip = offer, offer/4
	fees, funded := r.FirstNoop(r.Spare)
	if !funded || fees.Tip != offer/4 {
		t.Fatalf("it tries %+v", fees)
	}
	s := &Slot{}
	r.sign(s, order.Order{Spec: &order.Spec{}, Nonce: r.Next, State: order.Sent, SignedIn: r.version}, order.Noop, fees)
	r.Next, r.slots = r.Next+1, append(r.slots, s)
	r.line.Follow(s, &r.View)
	r.run(2 * r.Profile.BlockTime)
	r.Prices.TrialTip = 0
	r.run(2 * promise)
}

func TestANoopThatTriesALowerTipInVainPaysAboutTheOffer(t *testing.T) {
	for _, pace := range []time.Duration{fast, 2 * time.Second, 6 * time.Second, slow} {
		r := newRig(pace)
		if r.tryNoop(t, gwei, gwei); len(r.mined) != 1 {
			t.Fatalf("with blocks of %s it is not mined", pace)
		}
		if paid := r.mined[0].Newest().Fees.Tip; paid > 2*gwei {
			t.Errorf("with blocks of %s it tips %s", pace, order.Gwei(paid))
		}
	}
}

func TestANoopThatTriesALowerTipKeepsThePromiseIfTheOfferIsTooLowAsWell(t *testing.T) {
	for _, pace := range []time.Duration{fast, 2 * time.Second, 6 * time.Second, slow} {
		r := newRig(pace)
		if r.tryNoop(t, gwei, 90*gwei); len(r.mined) != 1 || r.minedAt > promise {
			t.Errorf("with blocks of %s, %d is mined after %s", pace, len(r.mined), r.minedAt)
		}
	}
}

func TestTheTrialOffersLessThanAProvenTip(t *testing.T) {
	r := newRig(fast)
	r.Prices = wire.Prices{Block: 1, Tip: [3]uint64{gwei, gwei, gwei}, Suggested: gwei, Trial: 7, TrialTip: gwei / 4}
	for id, want := range map[order.ID]uint64{7: gwei / 4, 8: gwei} {
		if fees, _ := r.First(&wire.Item{Order: id, Spec: &order.Spec{}}, callGas, r.Spare); fees.Tip != want {
			t.Errorf("order %d offers %d, want %d", id, fees.Tip, want)
		}
	}
}
