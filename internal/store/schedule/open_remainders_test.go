package schedule

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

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

// Four sound orders come each second. By chance, three tries in five outlast max_check_age.
func TestChecksThatAreLateByChanceDoNotPileUp(t *testing.T) {
	for _, lateShare := range []float64{0, 0.6} {
		const step, orders = 50 * time.Millisecond, 120
		r, dice := newRig(4), rand.New(rand.NewPCG(1, 2))
		answers, signed := map[int][]*wire.Work{}, 0
		for now := range 5*orders + int(3*time.Second/step) {
			if r.pass(step); now%5 == 0 && now < 5*orders {
				r.submit(order.Spec{Key: fmt.Sprint(now)})
			}
			for _, work := range answers[now] {
				r.tell(r.queue.lane(work.Lane.Signer), wire.Ready{Batch: work.Batch})
			}
			r.Wake(r.clock)
			r.Tick(r.queue, r.clock)
			r.HandOut(r.queue, r.clock)
			handed := r.handed
			r.handed = nil
			for _, work := range handed {
				if dice.Float64() < lateShare {
					late := now + int(r.limits.MaxCheckAge/step) + 1
					answers[late] = append(answers[late], work)
				} else {
					signed += len(r.play(work))
				}
			}
		}
		if orders-signed > orders/20 {
			t.Errorf("with %v of tries late, %d of %d are unsigned 3 s after the last came, %d of them in quarantine", lateShare, orders-signed, orders, r.queue.quarantine.count)
		}
	}
}
