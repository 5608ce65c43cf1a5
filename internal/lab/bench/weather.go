package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	// A stuck nonce may cost the orders of its first second. Those of the next few show whether others go round it.
	stuckGrace = time.Second
	stuckSpan  = 5 * time.Second
	holdFor    = 12 * time.Second
	// outbidPercent takes more than one bump of the least size to reach.
	outbidPercent = 25
)

// burst submits r.Orders more orders at this instant, and returns once they are answered.
func (r *run) burst(ctx context.Context) error {
	config := r.loadConfig()
	config.Stages, config.Bursts = []load.Stage{{Duration: time.Nanosecond}}, []load.Burst{{Orders: r.Orders}}
	generator, err := r.generator(config)
	if err != nil {
		return err
	}
	return generator.Run(ctx, time.Now())
}

func cascade(ctx context.Context, r *run, part *Part) error {
	r.beginBurst(part)
	return r.burst(ctx)
}

func (r *run) beginBurst(part *Part) {
	r.begin(part, fmt.Sprintf("%d orders at once", r.Orders), false)
	part.measure = func(r *run, figures Figures) {
		waits := r.orders().waits(func(o *audit.Order) bool { return timed(o) && load.KindOf(o.Key) == load.InBurst })
		figures["burst_ready_p50_ms"], figures["burst_ready_max_ms"] = waits.ReadyP50, waits.ReadyMax
	}
}

// throughout keeps faults on every chain and endpoint for as long as the load runs. A fee spike starts a
// quarter in, and stays.
func throughout(name, what string, faults simchain.Faults, endpoints simchain.EndpointFaults) []episode {
	play := func(ctx context.Context, r *run, part *Part) (err error) {
		part.lags = endpoints.MayDelayBlocks()
		undone := r.begin(part, what, false)
		defer func() { err = errors.Join(err, r.heal(context.WithoutCancel(ctx))); undone() }()
		early := faults
		early.FeeSpike = simchain.FeeSpike{}
		err = r.everyChain(func(c *simchain.Control) error {
			return errors.Join(c.SetFaults(ctx, early), c.SetEndpointFaults(ctx, simchain.AllEndpoints, endpoints))
		})
		if err == nil && faults.FeeSpike != early.FeeSpike {
			err = cmp.Or(r.sleepUntil(ctx, r.duration()/4), r.setFaults(ctx, faults))
		}
		return cmp.Or(err, r.sleepUntil(ctx, r.duration()))
	}
	return []episode{{name: name, play: play, atOnce: true}}
}

// busiestLane returns a lane of the first chain, which is the one that allows replacement and makes blocks fast.
func (r *run) busiestLane(ctx context.Context) (audit.Lane, float64, error) {
	lanes, used, err := r.laneTraffic(ctx)
	if err != nil {
		return audit.Lane{}, 0, err
	}
	scores := map[int]uint64{}
	for i, lane := range lanes {
		if lane.ChainID == r.info.Chains[0].ChainID {
			scores[i] = used[i]
		}
	}
	best := highest(scores)
	return audit.Lane{ChainID: lanes[best].ChainID, Signer: lanes[best].Signer}, ratio(used[best], trafficSpan.Seconds()), nil
}

// stuckNonce makes an episode of a way to stick a lane's next nonce, which the cluster must clear by itself.
func stuckNonce(name string, stick func(context.Context, *simchain.Control, audit.Lane) (uint64, error), goals ...goal) episode {
	play := func(ctx context.Context, r *run, part *Part) error {
		lane, rate, err := r.busiestLane(ctx)
		if err != nil {
			return err
		}
		armed, undone := time.Now(), r.begin(part, lane.String(), false)
		nonce, err := stick(ctx, r.controls[0], lane)
		err = errors.Join(err, load.Sleep(ctx, stuckGrace+stuckSpan), r.controls[0].Release(context.WithoutCancel(ctx), lane.Signer))
		undone()
		part.Figures["lane_orders_per_s"] = rate
		part.measure = func(r *run, figures Figures) { r.orders().measureStuck(figures, lane, nonce, armed) }
		return err
	}
	return episode{name: name, play: play, goals: goals}
}

// measureStuck takes a nonce as cleared once it, or after a no-op a later one, is includable.
func (all orders) measureStuck(figures Figures, lane audit.Lane, nonce uint64, armed time.Time) {
	stuck, cleared := armed.UnixNano(), int64(0)
	for i := range all {
		o := &all[i]
		if o.Lane == lane && o.Nonce == nonce {
			stuck = max(stuck, o.Meant)
		}
		if o.Lane == lane && o.Nonce >= nonce && o.Includable != 0 {
			cleared = min(cmp.Or(cleared, o.Includable), o.Includable)
		}
	}
	if figures["cleared_ms"] = Forever; cleared != 0 {
		figures["cleared_ms"] = millis(time.Duration(cleared - stuck))
	}
	from := time.Unix(0, stuck).Add(stuckGrace)
	figures["later_orders_p99_ms"] = all.between(from, from.Add(stuckSpan)).waits(timed).ReadyP99
}

func drop(ctx context.Context, c *simchain.Control, lane audit.Lane) (uint64, error) {
	return c.Drop(ctx, simchain.Drop{Sender: lane.Signer})
}

func underprice(ctx context.Context, c *simchain.Control, lane audit.Lane) (uint64, error) {
	return c.Hold(ctx, simchain.Hold{Sender: lane.Signer, OutbidPercent: outbidPercent})
}

// holdOnlyKey holds a nonce that no fee can free.
func holdOnlyKey(ctx context.Context, r *run, part *Part) error {
	lane, _, err := r.busiestLane(ctx)
	if err != nil {
		return err
	}
	held, undone := time.Now(), r.begin(part, lane.String(), true)
	_, err = r.controls[0].Hold(ctx, simchain.Hold{Sender: lane.Signer})
	err = errors.Join(err, load.Sleep(ctx, holdFor))
	released := undone()
	part.measure = func(r *run, figures Figures) {
		waits := r.orders().between(held, released).waitsFrom(
			func(o *audit.Order) bool { return timed(o) && o.ChainID == lane.ChainID },
			func(*audit.Order) int64 { return released.UnixNano() })
		figures["held_orders"], figures["ready_after_release_ms"] = float64(waits.Orders), waits.ReadyMax
	}
	return errors.Join(err, r.controls[0].Release(context.WithoutCancel(ctx), lane.Signer))
}
