package bench

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	lapseDepth                  = 5
	firstLapseAt, secondLapseAt = 7 * time.Second, 14 * time.Second
)

var lapseCases = []benchCase{{name: "lapse", title: "Two reorgs forget signed calls, of which a fifth have lapsed", scenarios: []scenario{
	lapsing("near", standardRate, simchain.EndpointFaults{}, atMost("sound_ready_p99_ms", 2200)),
	lapsing("rented", 90, simchain.EndpointFaults{Delay: simchain.Duration(70 * time.Millisecond), WeightedLimit: 10_000, SendUnits: 50}),
}}}

func lapsing(name string, rate int, endpoints simchain.EndpointFaults, goals ...goal) scenario {
	play := func(ctx context.Context, r *run, part *Part) (err error) {
		part.lags, part.measure = endpoints.MayDelayBlocks(), measureSound
		undone := r.begin(part, "every chain", false)
		defer func() { err = errors.Join(err, r.heal(context.WithoutCancel(ctx))); undone() }()
		var chains errgroup.Group
		for i, c := range r.controls {
			chains.Go(func() error { return r.keepTime(ctx, c, time.Duration(r.chains()[i].BlockTime)) })
			chains.Go(func() error {
				return cmp.Or(
					c.SetFaults(ctx, simchain.Faults{Send: simchain.SendFaults{HangLanded: 0.01, HangLost: 0.01}}),
					c.SetEndpointFaults(ctx, simchain.AllEndpoints, endpoints),
					r.forgetBlocks(ctx, c, firstLapseAt), r.forgetBlocks(ctx, c, secondLapseAt))
			})
		}
		return chains.Wait()
	}
	return scenario{
		name: name, episodes: []episode{{name: name, play: play, atOnce: true, goals: goals}},
		plan: func(p *plan) { p.Rate, p.Seconds, p.mix[load.Lapsing] = rate, 21, 0.2 },
	}
}

// keepTime sets a chain's clock at the start of each block, while the load runs.
func (r *run) keepTime(ctx context.Context, c *simchain.Control, blockTime time.Duration) (err error) {
	for err == nil && time.Since(r.start) < r.duration() {
		_, err = c.MineOutside(ctx, simchain.Outside{To: perps.Address, Data: load.Tick(time.Now().Add(blockTime)), InSlot: true})
	}
	return err
}

// forgetBlocks makes a reorg at a time, which does not set the clock back.
func (r *run) forgetBlocks(ctx context.Context, c *simchain.Control, at time.Duration) error {
	if err := r.sleepUntil(ctx, at); err != nil {
		return err
	}
	tick := simchain.Outside{To: perps.Address, Data: load.Tick(time.Now())}
	_, err := c.Reorg(ctx, simchain.Reorg{Depth: lapseDepth, Orphans: simchain.OrphansForgotten, First: []simchain.Outside{tick}})
	return err
}

func measureSound(r *run, figures Figures) {
	waits := r.orders().waits(func(o *audit.Order) bool { return timed(o) && load.KindOf(o.Key) != load.Lapsing })
	figures["sound_ready_p99_ms"], figures["sound_ready_max_ms"] = waits.ReadyP99, waits.ReadyMax
	figures["sound_inclusion_p99_ms"] = waits.InclusionP99
}
