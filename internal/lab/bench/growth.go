package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	// carriedP99 is the ready wait, in milliseconds, within which a rate counts as carried.
	carriedP99 = 100
	// A ramp has this many steps, each so much higher than the last. Its top is ten times its start.
	rampSteps  = 18
	rampGrowth = 1.145
	// readSpan is how long reads are counted while nothing but resting orders is there.
	readSpan = 4 * time.Second
)

func freeze(ctx context.Context, r *run, part *Part) error {
	if r.local == nil {
		return errNotLocal
	}
	names := r.local.Names(devnet.RoleStore, devnet.RoleSigner, devnet.RoleExecutor, devnet.RoleChain)
	part.lags = true
	undone := r.begin(part, "every node and chain", true)
	if err := errors.Join(r.local.Pause(names...), load.Sleep(ctx, time.Second), r.local.Resume(names...)); err != nil {
		return err
	}
	thawed := undone()
	part.measure = func(r *run, figures Figures) { figures["recovery_ms"] = r.orders().firstCalm(thawed, part.to) }
	return nil
}

// firstCalm returns the milliseconds from one time until the first second of short waits began, or Forever if none did before end.
func (all orders) firstCalm(from, end time.Time) float64 {
	for at := from; at.Add(time.Second).Before(end); at = at.Add(timelineStep) {
		if waits := all.between(at, at.Add(time.Second)).waits(timed); waits.Orders > 0 && waits.ReadyP99 <= carriedP99 {
			return millis(at.Sub(from))
		}
	}
	return Forever
}

// recovery returns the milliseconds from one time until waits were short again for good. If they were not for the
// last second before end, that is Forever.
func (all orders) recovery(from, end time.Time) float64 {
	recovered := from
	for at := from; at.Before(end); at = at.Add(timelineStep) {
		if all.between(at, at.Add(timelineStep)).waits(timed).ReadyP99 > carriedP99 {
			recovered = at.Add(timelineStep)
		}
	}
	if end.Sub(recovered) < time.Second {
		return Forever
	}
	return millis(recovered.Sub(from))
}

// readyRate returns how many orders a second became includable between two times.
func (all orders) readyRate(from, to time.Time) float64 {
	ready := all.values(func(o *audit.Order) (float64, bool) {
		return 0, o.Includable >= from.UnixNano() && o.Includable < to.UnixNano()
	})
	return ratio(len(ready), to.Sub(from).Seconds())
}

func rampStages(p *plan) []load.Stage {
	stages := make([]load.Stage, rampSteps)
	for i := range stages {
		stages[i] = load.Stage{Rate: int(float64(p.Rate) * math.Pow(rampGrowth, float64(i))), Duration: p.duration() / rampSteps}
	}
	return stages
}

// ramp lets the rate climb until the stores take in or hand out much less than is offered.
func ramp(ctx context.Context, r *run, part *Part) error {
	const keepingUp = 0.8
	r.begin(part, fmt.Sprintf("from %d orders/s", r.Rate), false)
	var ran []load.Stage
	var elapsed time.Duration
	last := r.watch.sample(ctx)
	for _, stage := range rampStages(r.plan) {
		if elapsed += stage.Duration; r.sleepUntil(ctx, elapsed) != nil {
			return ctx.Err()
		}
		now := r.watch.sample(ctx)
		ran = append(ran, stage)
		if !now.answered || last.answered && ratio(signedOrEnded(now.counts)-signedOrEnded(last.counts), now.at.Sub(last.at).Seconds()) < keepingUp*float64(stage.Rate) {
			break
		}
		last = now
	}
	part.cutShort = true
	part.measure = func(r *run, figures Figures) {
		figures["carried_per_s"] = 0
		for i, stage := range ran {
			from := r.start.Add(time.Duration(i) * stage.Duration)
			step, sofar := r.orders().between(from, from.Add(stage.Duration)), r.orders().between(r.start, from.Add(stage.Duration))
			waits := step.waits(timed)
			figures[fmt.Sprint("p50_ms_at_", stage.Rate)], figures[fmt.Sprint("p99_ms_at_", stage.Rate)] = waits.ReadyP50, waits.ReadyP99
			// A slow network can put every step over carriedP99, and the cluster still has a capacity.
			figures["peak_per_s"] = max(figures["peak_per_s"], r.orders().readyRate(from, from.Add(stage.Duration)))
			if waits.ReadyP99 <= carriedP99 && sofar.fallenBehind(r.chainIDs()) == 0 {
				figures["carried_per_s"], figures["carried_p99_ms"] = float64(stage.Rate), waits.ReadyP99
			}
		}
	}
	return nil
}

func signedOrEnded(c client.Counts) uint64 { return c.Sent + c.Included + c.Confirmed + c.Failed }

func compareShards(top *Result) {
	one, four := top.Parts[0].Figures["carried_per_s"], top.Parts[1].Figures["carried_per_s"]
	top.Figures["carried_per_s"], top.Figures["shard_gain"] = max(one, four), ratio(four, one)
}

// fillBook rests the stops, and counts what watching them costs.
func fillBook(ctx context.Context, r *run) (measure, error) {
	if r.Orders > r.Resting {
		return nil, errors.New("--orders must not exceed --resting")
	}
	r.say("resting %d stop-losses", r.Resting)
	generator, err := r.generator(r.loadConfig())
	if err != nil {
		return nil, err
	}
	began := time.Now()
	if err := generator.Rest(ctx, r.Resting, r.Orders); err != nil {
		return nil, err
	}
	filled := time.Since(began)
	status, err := ask(ctx, r.probe.Status)
	if err != nil {
		return nil, err
	}
	reads := make([]float64, len(r.controls))
	var counters errgroup.Group
	for i, control := range r.controls {
		counters.Go(func() (err error) {
			reads[i], err = readsPerBlock(ctx, control)
			return err
		})
	}
	return func(_ *run, figures Figures) {
		figures["rested_per_s"] = ratio(r.Resting, filled.Seconds())
		figures["reads_per_block_and_shard"] = ratio(slices.Max(reads), len(status.Shards))
	}, counters.Wait()
}

// readsPerBlock compares the counts at the very ends of two blocks, so that no block's reads are split.
func readsPerBlock(ctx context.Context, control *simchain.Control) (float64, error) {
	endOfBlock := func() (last simchain.Status, err error) {
		await(ctx, askLimit, func(ctx context.Context) bool {
			var now simchain.Status
			if now, err = control.Status(ctx); err != nil || last.ChainID != 0 && now.Head != last.Head {
				return true
			}
			last = now
			return false
		})
		return last, err
	}
	first, err := endOfBlock()
	if err = cmp.Or(err, load.Sleep(ctx, readSpan)); err != nil {
		return 0, err
	}
	last, err := endOfBlock()
	return ratio(last.Calls["eth_call"]-first.Calls["eth_call"], last.Head-first.Head), err
}

// crash moves every price on every chain, in one block each.
func crash(ctx context.Context, r *run, part *Part) error {
	r.begin(part, fmt.Sprintf("prices fall through %d stops", r.Orders), false)
	moved := map[uint64]int64{}
	part.measure = func(r *run, figures Figures) {
		waits := r.orders().waitsFrom(
			func(o *audit.Order) bool { return load.KindOf(o.Key) == load.Near },
			func(o *audit.Order) int64 { return moved[o.ChainID] })
		figures["fired"], figures["fired_ready_p50_ms"], figures["fired_ready_max_ms"] = float64(waits.Orders), waits.ReadyP50, waits.ReadyMax
	}
	for i, control := range r.controls {
		// The block is made after this, so the waits can only be overstated.
		moved[r.info.Chains[i].ChainID] = time.Now().UnixNano()
		if _, err := control.MineOutside(ctx, simchain.Outside{To: perps.Address, Data: load.Crash()}); err != nil {
			return err
		}
	}
	return nil
}

func countIncluded(context.Context, *run) (measure, error) {
	return func(r *run, figures Figures) {
		for _, s := range r.watch.between(r.start, time.Now()) {
			figures["included_waiting"] = max(figures["included_waiting"], float64(s.counts.Included))
		}
	}, nil
}
