package slot

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 1113.
func TestTheOlderOfAFencesNoopsStaysAheadWhenBothFollowTheMarket(t *testing.T) {
	r := newRig(2 * time.Second)
	for range 2 {
		s := &Slot{}
		fees, _ := r.FirstNoop(r.Spare)
		r.sign(s, order.Order{Spec: &order.Spec{}, Nonce: r.Next, State: order.Sent, SignedIn: r.version}, order.Noop, fees)
		r.slots, r.Next = append(r.slots, s), r.Next+1
		r.line.Follow(r.slots[0], &r.View)
		r.wait(time.Second)
	}
	r.Prices.Tip[order.Normal] = gwei
	r.block()
	if older, younger := r.slots[0].Attempt.Fees.Tip, r.slots[1].Attempt.Fees.Tip; younger < gwei || older <= younger || older > gwei+60 {
		t.Errorf("they tip %d and %d", older, younger)
	}
}
