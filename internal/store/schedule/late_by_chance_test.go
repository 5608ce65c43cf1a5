package schedule

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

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
