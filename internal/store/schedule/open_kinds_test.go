package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug194ASoundOrderPassesABurstOfItsKindThatFails(t *testing.T) {
	knownbug.Expect(t, 194, `it is unsigned after 2 s`)
	r, sound := newRig(1), order.Spec{Key: "sound", Priority: order.Urgent}
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Key == sound.Key {
			return nil
		}
		return failure(order.SimulationReverted, "paused", 0)
	}
	r.burst(200, sound)
	id := r.submit(sound)
	if r.scarceRounds(20); r.orders[id].State != order.Sent {
		t.Error("it is unsigned after 2 s")
	}
}
