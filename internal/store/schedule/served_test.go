package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOnlyACheckThatFollowsAtOnceMayRestOnTheLastOnesBlock(t *testing.T) {
	for wait, want := range map[time.Duration]uint64{0: 7, time.Second: 0} {
		r := newRig(1)
		id := r.submit(order.Spec{GasLimit: 100_000})
		handOut := func(after time.Duration) {
			r.pass(after + r.limits.BatchInterval)
			r.HandOut(r.queue, r.clock)
		}
		handOut(0)
		r.tell(r.queue.lanes[0], wire.Ready{Batch: r.handed[0].Batch, Verdicts: []wire.Verdict{{Order: id, Served: 7, Shown: 14}}})
		if handOut(wait); len(r.handed) != 2 || r.handed[1].Items[0].Served != want || r.handed[1].Items[0].Shown != 2*want {
			t.Errorf("after %s it hands out %+v", wait, r.handed[len(r.handed)-1])
		}
	}
}
