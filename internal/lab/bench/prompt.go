package bench

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

// slicesNotice is how long before they are due the slices are submitted.
const slicesNotice = 2 * time.Second

// promptCases are T1 and T2 as they often come.
var promptCases = []benchCase{
	{name: "distant", title: "Steady load, with every endpoint 50 ms away", scenarios: one(scenario{
		episodes: throughout("distant-rpc", "every endpoint",
			simchain.Faults{}, simchain.EndpointFaults{Delay: simchain.Duration(50 * time.Millisecond)}),
		goals: []goal{p99(100), keptPace, atMost("checked_twice_share", 0.02)},
	})},
	{name: "slices", title: "6,000 saved orders fall due at one instant", scenarios: one(scenario{
		plan:     func(p *plan) { p.Orders = 6000 },
		episodes: []episode{{name: "slices", play: fallDue, goals: []goal{atMost("burst_ready_max_ms", 300)}}},
	})},
}

func fallDue(ctx context.Context, r *run, part *Part) error {
	r.beginBurst(part)
	generator, err := r.generator(r.loadConfig())
	if err != nil {
		return err
	}
	due := time.Now().Add(slicesNotice)
	return cmp.Or(generator.SubmitDueAt(ctx, r.Orders, due), load.Sleep(ctx, time.Until(due)))
}
