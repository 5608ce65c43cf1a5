package schedule

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A pool may keep only 16 of a sender's transactions, and nothing has shown that yet.
func TestOpenBug56ABurstThatFitsInABlockLeavesUrgentOrdersAShortLane(t *testing.T) {
	knownbug.Expect(t, 56)
	r := newRig(4)
	r.flood("burst", 120, order.Spec{})
	r.sign()
	r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	if signed := r.sign(); signed[0].Nonce >= 16 {
		t.Errorf("it has %d ahead of it", signed[0].Nonce)
	}
}

// A call was raised past the new floor before the leader heard the new suggestion.
func TestOpenBug35ATrueRiseIsTakenJustAfterAsHighATipOfOurs(t *testing.T) {
	knownbug.Expect(t, 35)
	const usual, risen = 20_000_000, 300 * 20_000_000
	r := newRig(1)
	r.queue.Suggest(usual)
	id := r.submit(order.Spec{Key: "raised"})
	r.sign()
	r.change(id, func(o *order.Order) {
		o.Attempts = append(o.Attempts, order.Attempt{Kind: order.FeeBump, Fees: order.Fees{Tip: risen}})
	})
	r.queue.Suggest(risen)
	r.submit(order.Spec{Key: "brief", ExpiresAt: r.clock.Wall.Add(2 * r.profile.BlockTime)})
	if r.sign(); r.queue.Prices().Suggested < risen {
		t.Errorf("an order with two blocks to live offers %d", r.queue.Prices().Suggested)
	}
}

func TestOpenBug35NoOrderTestsATrueRiseInOneBusyLane(t *testing.T) {
	knownbug.Expect(t, 35)
	const risen = 300 * usualTip
	s := newStream(1, 2)
	s.queue.Suggest(risen)
	s.floor = risen
	if least := slices.Min(s.run(100)); least < risen {
		t.Errorf("an order with two blocks to live offers %d", least)
	}
}

// A rate limit leaves room for four orders in each check of 100 ms.
func TestOpenBug29ABurstOfOrdersWithNoValueHoldsNoLaterOneBehindARateLimit(t *testing.T) {
	knownbug.Expect(t, 29)
	r := newRig(1)
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Key == "sound" {
			return nil
		}
		return noValue()
	}
	for i := range 200 {
		r.submit(order.Spec{Key: fmt.Sprint(i)})
	}
	id := r.submit(order.Spec{Key: "sound"})
	for range 20 {
		r.queue.window = minBatch
		r.rounds(1)
	}
	if r.orders[id].State != order.Sent {
		t.Fatal("it is unsigned after 2 s")
	}
}
