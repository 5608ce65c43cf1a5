package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

const (
	// burstLead is how far into a burst its failure comes.
	burstLead = 100 * time.Millisecond
	// One order in hotShare has hotTag.
	hotShare, hotTag = 5, "hot"
	// Starved nodes are stopped for most of each period, as a container is that has used up its quota.
	throttlePeriod, throttleStop = 100 * time.Millisecond, 90 * time.Millisecond
)

var (
	kestrelRoles  = []string{devnet.RoleStore, devnet.RoleSigner, devnet.RoleExecutor}
	quickRecovery = atMost("recovery_ms", 2000)
)

// tailCases are those of uneven load, too much of it, and failures at its peak.
var tailCases = []benchCase{
	{name: "T3-burst", title: "T3's failures, each in the middle of T2's burst", scenarios: []scenario{
		{name: "signals", plan: withBursts, episodes: inBursts(failures(victim.failsOver, killed, paused))},
		{name: "partitions", plan: func(p *plan) { withBursts(p); p.routed = true }, episodes: inBursts(failures(victim.failsOver, cutOff))},
	}},
	regionsCase,
	{name: "hot", title: "One tag sends a fifth of the orders", scenarios: one(scenario{
		plan: func(p *plan) {
			p.stages = func(p *plan) []load.Stage {
				return []load.Stage{{Rate: p.Rate - p.Rate/hotShare, Duration: p.duration()}}
			}
		},
		episodes: []episode{{name: "hot-tag", play: sendHot, atOnce: true, goals: []goal{atMost("others_p99_ms", 25)}}},
	})},
	{name: "overload", title: "The highest rate, then a multiple of it, then a tenth of it", scenarios: []scenario{
		overloaded("twice", 2), overloaded("thrice", 3),
	}},
	{name: "starved", title: "Every node is stopped for nine tenths of the time", scenarios: one(scenario{
		plan:     func(p *plan) { p.Seconds = 30 },
		episodes: []episode{{name: "throttled", play: starve, atOnce: true, goals: []goal{quickRecovery}}},
	})},
}

func withBursts(p *plan) {
	inTurns(p)
	p.spare, p.Orders = true, 12_000
}

// inBursts has each episode's disturbance begin while a burst is under way.
func inBursts(episodes []episode) []episode {
	for i, e := range episodes {
		episodes[i].play = func(ctx context.Context, r *run, part *Part) error {
			var bursting errgroup.Group
			r.atFault = func() {
				bursting.Go(func() error { return r.burst(ctx) })
				_ = load.Sleep(ctx, burstLead) // The episode reports it.
			}
			return errors.Join(e.play(ctx, r, part), bursting.Wait())
		}
	}
	return episodes
}

// sendHot adds the orders of one trader on one chain, all with one tag.
func sendHot(ctx context.Context, r *run, part *Part) error {
	config := r.loadConfig()
	config.Tag, config.Traders, config.Chains, config.Mix = hotTag, 1, config.Chains[:1], unfailing
	config.Stages = []load.Stage{{Rate: r.Rate / hotShare, Duration: r.duration()}}
	generator, err := r.generator(config)
	if err != nil {
		return err
	}
	r.begin(part, fmt.Sprintf("%d orders/s", r.Rate/hotShare), false)
	part.measure = func(r *run, figures Figures) {
		for name, hot := range map[string]bool{"hot_p99_ms": true, "others_p99_ms": false} {
			figures[name] = r.orders().waits(func(o *audit.Order) bool { return timed(o) && strings.HasPrefix(o.Key, "{"+hotTag+"}") == hot }).ReadyP99
		}
	}
	return generator.Run(ctx, r.start)
}

// overloaded offers the highest rate, then a multiple of it, then the standard share of it.
func overloaded(name string, times int) scenario {
	stages := func(p *plan) []load.Stage {
		third := p.duration() / 3
		return []load.Stage{{Rate: p.Rate, Duration: third}, {Rate: times * p.Rate, Duration: third}, {Rate: p.Rate / 10, Duration: third}}
	}
	play := func(ctx context.Context, r *run, part *Part) error {
		return r.strain(ctx, part, fmt.Sprintf("%d orders/s", times*r.Rate), func(until time.Time) error { return load.Sleep(ctx, time.Until(until)) })
	}
	return scenario{
		name: name, plan: func(p *plan) { tenfold(p); p.Seconds, p.stages, p.patience = 45, stages, time.Second },
		episodes: []episode{{name: name, play: play, atOnce: true, goals: []goal{atLeast("throughput_kept", 0.9), quickRecovery}}},
		goals:    []goal{atMost("refusal_p99_ms", 100), smallStores},
	}
}

func starve(ctx context.Context, r *run, part *Part) error {
	if r.local == nil {
		return errNotLocal
	}
	names := r.local.Names(kestrelRoles...)
	return r.strain(ctx, part, "every node", func(until time.Time) (err error) {
		for err == nil && time.Now().Before(until) {
			err = errors.Join(r.local.Pause(names...), load.Sleep(ctx, throttleStop), r.local.Resume(names...), load.Sleep(ctx, throttlePeriod-throttleStop))
		}
		return err
	})
}

// strain has lasting fill the middle third of the load, and holds that against the first and the last.
func (r *run) strain(ctx context.Context, part *Part, subject string, lasting func(until time.Time) error) error {
	third := r.duration() / 3
	if err := r.sleepUntil(ctx, third); err != nil {
		return err
	}
	from, undone := time.Now(), r.begin(part, subject, false)
	err := lasting(r.start.Add(2 * third))
	to := undone()
	part.measure = func(r *run, figures Figures) {
		all := r.orders()
		figures["peak_per_s"], figures["overloaded_per_s"] = all.readyRate(r.start, from), all.readyRate(from, to)
		figures["throughput_kept"] = ratio(figures["overloaded_per_s"], figures["peak_per_s"])
		figures["accepted_p99_ms"] = all.between(from, to).waits(func(o *audit.Order) bool { return timed(o) && o.Accepted != 0 }).ReadyP99
		figures["recovery_ms"] = all.recovery(to, r.start.Add(3*third))
	}
	return cmp.Or(err, r.sleepUntil(ctx, 3*third))
}
