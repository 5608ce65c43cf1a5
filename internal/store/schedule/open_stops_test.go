package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug111StopsThatRevertAlikeBesideASoundSourceShareAnInquiry(t *testing.T) {
	knownbug.Expect(t, 111)
	const stops = 50
	r, stop, fetched, inquired := newRig(4), pulled, uint64(0), map[order.ID]bool{}
	stop.Trigger = &order.Condition{}
	for i := range stops {
		r.flood(fmt.Sprint("trader-", i), 1, stop)
	}
	r.verdict = func(*order.Spec) *wire.Verdict {
		fetched++
		verdict := failure(order.SimulationReverted, "price beyond limit", fetched)
		verdict.Support = wire.OneView
		return verdict
	}
	for range 300 {
		r.pass(time.Second / 10)
		r.Wake(r.clock)
		r.Tick(r.queue, r.clock)
		for r.HandOut(r.queue, r.clock); len(r.handed) > 0; r.handed = r.handed[1:] {
			work := r.handed[0]
			if !work.CrossCheck {
				r.play(work)
				continue
			}
			for _, item := range work.Items {
				inquired[item.Order] = true
			}
		}
	}
	if len(inquired) == 0 || len(inquired) > stops/5 {
		t.Errorf("%d of %d stops have an inquiry of their own", len(inquired), stops)
	}
}
