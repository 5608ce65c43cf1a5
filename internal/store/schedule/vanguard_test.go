package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestABurstOnAnUnknownQuotaIsLedByAVanguard(t *testing.T) {
	const burst = 2 * fullBatch
	for name, c := range map[string]struct {
		batchTime time.Duration
		priority  order.Priority
		then      func(*rig)
		led       bool
	}{
		"the rest wait":             {distantBatch, order.Normal, func(r *rig) { r.pass(longestLead / 2) }, true},
		"until one is signed":       {distantBatch, order.Normal, func(r *rig) { r.play(r.handed[0]) }, false},
		"or for a short time":       {distantBatch, order.Normal, func(r *rig) { r.pass(longestLead) }, false},
		"unless they are urgent":    {distantBatch, order.Urgent, func(*rig) {}, false},
		"or the endpoints are near": {distantBatch / 2, order.Normal, func(*rig) {}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(4)
			r.submit(order.Spec{Key: "earlier"})
			r.HandOut(r.queue, r.clock)
			r.pass(c.batchTime)
			r.play(r.handed[0])
			r.handed = nil
			for i := range burst {
				r.submit(order.Spec{Key: fmt.Sprint(i), Priority: c.priority})
			}
			r.handed = r.round()
			c.then(r)
			r.HandOut(r.queue, r.clock)
			if out := r.queue.out; out < vanguardSize || (out == vanguardSize) != c.led {
				t.Errorf("lanes have %d orders", out)
			}
		})
	}
}

func TestBehindAKnownQuotaANewLeadersUrgentOrdersGoAhead(t *testing.T) {
	r := newRig(4)
	r.flood("", 2*fullBatch, order.Spec{})
	r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	r.elect()
	r.queue.orderTime = time.Microsecond
	if r.HandOut(r.queue, r.clock); len(r.handed) != 1 || r.handed[0].Items[0].Spec.Key != "urgent" {
		t.Fatalf("%d batches went out", len(r.handed))
	}
	r.play(r.handed[0])
	r.pass(r.limits.BatchInterval)
	if r.HandOut(r.queue, r.clock); len(r.handed) == 1 {
		t.Error("none follows the urgent order")
	}
}
