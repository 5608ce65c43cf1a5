package schedule

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// scarceRounds leave room for four orders in each check of 100 ms.
func (r *rig) scarceRounds(count int) {
	for range count {
		r.queue.window = minBatch
		r.rounds(1)
	}
}

func (r *rig) burst(count int, like order.Spec) (ids []order.ID) {
	for i := range count {
		like.Key = fmt.Sprint(i)
		ids = append(ids, r.submit(like))
	}
	return ids
}

// Bug 29.
func TestABurstThatFailsAlikeHoldsNoOtherOrderBehindARateLimit(t *testing.T) {
	condition := order.Condition{Probe: order.Probe{To: common.Address{9}}}
	for name, c := range map[string]struct {
		like    order.Spec
		verdict wire.Verdict
	}{
		"conditions with no value": {order.Spec{Preconditions: []order.Condition{condition}}, wire.Verdict{Support: wire.Confirmed}},
		"urgent stops that revert": {order.Spec{Trigger: &condition, Priority: order.Urgent}, *failure(order.SimulationReverted, "paused", 0)},
	} {
		r := newRig(1)
		r.verdict = func(spec *order.Spec) *wire.Verdict {
			if spec.Key == "sound" {
				return nil
			}
			return new(c.verdict)
		}
		r.burst(200, c.like)
		id := r.submit(order.Spec{Key: "sound"})
		if r.scarceRounds(20); r.orders[id].State != order.Sent {
			t.Errorf("behind %s it is unsigned after 2 s", name)
		}
	}
}

func TestOrdersGetTheirPlacesBackOnceOneOfTheirKindGetsThrough(t *testing.T) {
	r, failures := newRig(1), 0
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Trigger == nil || failures == 40 {
			return nil
		}
		failures++
		return failure(order.SimulationReverted, "closed", 0)
	}
	stops := r.burst(60, order.Spec{Trigger: &order.Condition{}, Priority: order.Urgent})
	r.flood("other", 100, order.Spec{})
	if r.scarceRounds(24); r.orders[stops[len(stops)-1]].State != order.Sent {
		t.Error("the last stop is unsigned")
	}
}
