package schedule

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func (r *rig) plainStop(key string, market int) order.ID {
	return r.submit(order.Spec{Key: key, Trigger: &order.Condition{Probe: order.Probe{Data: []byte{byte(market)}}}})
}

// signBehind signs all that is due, where the quotas pay for an order in so long. It also returns how many triggers the batches read.
func (r *rig) signBehind(orderTime time.Duration) (signed []*order.Order, reads int) {
	for range 20 {
		r.queue.orderTime = orderTime
		for _, work := range r.round() {
			triggers := map[string]bool{}
			for _, item := range work.Items {
				triggers[string(item.Spec.Trigger.Probe.Data)] = true
			}
			signed, reads = append(signed, r.play(work)...), reads+len(triggers)
		}
	}
	return signed, reads
}

func TestPlainStopsBehindAQuotaAreCheckedWithOthersOnTheirTrigger(t *testing.T) {
	const stops, markets = 48, 4
	for _, orderTime := range []time.Duration{0, 10 * time.Millisecond} {
		r := newRig(4)
		var ids []order.ID
		for i := range stops {
			ids = append(ids, r.plainStop(fmt.Sprint(i), i%markets))
		}
		signed, reads := r.signBehind(orderTime)
		inTurn := slices.EqualFunc(signed, ids, func(o *order.Order, id order.ID) bool { return o.ID == id })
		if len(signed) != stops || inTurn != (orderTime == 0) || orderTime != 0 && reads > stops/5 {
			t.Errorf("at %s an order, %d took %d reads of triggers. In turn: %t", orderTime, len(signed), reads, inTurn)
		}
	}
}

func TestAPlainStopPassesNoneOfItsTagAndJoinsNoOlderCascade(t *testing.T) {
	r := newRig(4)
	var want []order.ID
	r.plainStop("first", 0)
	for i := range 6 {
		want = append(want, r.plainStop(fmt.Sprint("{a}", i), (i+1)%2))
	}
	r.pass(2 * r.profile.BlockTime)
	late := r.plainStop("late", 0)
	signed, _ := r.signBehind(10 * time.Millisecond)
	var got []order.ID
	for _, o := range signed[1:] {
		got = append(got, o.ID)
	}
	if got[0] == late || !slices.Equal(slices.DeleteFunc(slices.Clone(got), func(id order.ID) bool { return id == late }), want) {
		t.Errorf("they went in the order %v", got)
	}
}
