package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/ideal"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	// Orders may take drainLimit longer to land than the ideal needs for a cascade, and those beside a flood floodLimit.
	// The rest are cancelled, and count as lost.
	drainLimit, floodLimit = 10 * time.Minute, 2 * time.Minute
	floodTag               = "flood"
	// urgentShare of the other tags' orders are urgent, but at least leastUrgent a second, so that slow chains have some.
	urgentShare, leastUrgent = 0.02, 0.2
	// wickEvery is how often a choppy price is back above the stops: for one second or block in so many.
	wickEvery = 5
)

// race is one chain of a contest.
type race struct {
	model
	run     *run
	control *simchain.Control
	// controlURL also serves the chain's state. awaitTrades has read its logs up to the block readTo.
	controlURL string
	readTo     uint64
	dir        string
	// zero is when slot 0 is sealed, and firedIn the slot of the price move.
	zero    time.Time
	firedIn int
	// calls holds the chain's count of RPC calls, each second from the start.
	calls []callCount
	// refusedAtFirst is the share of calls that were refused in the opening of its cascade.
	refusedAtFirst *float64
	// withdrawn is when what was left of the flood was cancelled.
	withdrawn time.Time
	// landings are the ideal sender's, by its reference.
	landings [2][]ideal.Landing
	// book is set if positions rest on the chain.
	book *book
	// stall is set if one of its lanes sticks.
	stall *stall
	// owed is the cascade's stops that have not traded, if the setting awaits trades.
	owed owed
	// stale is set if stops that cannot run rest on it, and churn if its cascade is disturbed.
	stale *stale
	churn *upset
	// yardstick is set if the orders trade on the venue.
	yardstick yardstick
	// breakdown is set if the run is traced.
	breakdown *Breakdown
}

// callCount is what each of a chain's endpoints had served at a time.
type callCount struct {
	at     time.Time
	served []uint64
	// rechecked counts the orders that had been simulated on two blocks.
	rechecked int
}

// sealed returns when a slot's block is made.
func (c *race) sealed(slot int) time.Time { return c.zero.Add(time.Duration(slot) * c.rules.BlockTime) }

// slotAt returns the slot whose block was made nearest to a time.
func (c *race) slotAt(t time.Time) int {
	return int(t.Sub(c.zero).Round(c.rules.BlockTime) / c.rules.BlockTime)
}

// enter rests the stops, restarts every market so that their slots -1 fall together, and returns just before those.
func (r *run) enter(ctx context.Context) error {
	for i, m := range r.models {
		r.races = append(r.races, &race{model: m, run: r, control: r.controls[i], controlURL: r.info.Chains[i].Control, dir: r.info.Chains[i].DataDir, firedIn: -1})
	}
	if err := r.everyRace(ctx, (*race).rest); err != nil {
		return err
	}
	slowest := slices.MaxFunc(r.races, func(a, b *race) int { return cmp.Compare(a.rules.BlockTime, b.rules.BlockTime) })
	// Kestrel sees each market for two seconds, or a block, before the price moves.
	if err := slowest.restart(ctx, time.Now().Add(2*time.Second)); err != nil {
		return err
	}
	for _, c := range r.races {
		if c != slowest {
			if err := c.restart(ctx, slowest.sealed(-1)); err != nil {
				return err
			}
		}
	}
	first := slices.MinFunc(r.races, func(a, b *race) int { return a.sealed(-1).Compare(b.sealed(-1)) })
	return load.Sleep(ctx, time.Until(first.sealed(-1))-2*headStart)
}

func (r *run) everyRace(ctx context.Context, do func(*race, context.Context) error) error {
	work, ctx := errgroup.WithContext(ctx)
	for _, c := range r.races {
		work.Go(func() error {
			if err := do(c, ctx); err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			}
			return nil
		})
	}
	return work.Wait()
}

// restart begins the market anew, with slot -1 the first after a time that has a slot before it.
func (c *race) restart(ctx context.Context, after time.Time) error {
	c.spec.Spike, c.spec.Lead = c.run.contest.spike, 2+int(time.Until(after)/c.rules.BlockTime)
	status, err := c.control.SetMarket(ctx, c.spec)
	c.zero = time.Unix(0, status.ZeroAt)
	return err
}

// load describes orders for this chain alone.
func (c *race) load() load.Config {
	config := c.run.load([]uint64{c.config.ChainID})
	config.Stages, config.Mix = nil, nil
	if s := c.run.contest.real; s != nil {
		config.Venue, config.Pools, config.Troubled, config.Churned = !s.pools, s.pools, s.troubled, s.churned
		config.Enforced, config.Burnt = s.enforced, s.burnt
		config.GasLimits, config.MaxFee = c.run.GasLimits, generosity*c.rules.OrderGas*c.rules.Ceiling
	}
	return config
}

// stops is how many the price move fires.
func (c *race) stops() int {
	if c.run.contest.fills {
		return cmp.Or(c.run.Orders, c.fillBlocks()*int(c.rules.Limit/c.rules.OrderGas)*5/4)
	}
	return c.run.contest.cascades * cmp.Or(c.run.Orders, c.rules.Stops)
}

// fillBlocks is how many blocks must be full: ten, or those of 20 s if that is more.
func (c *race) fillBlocks() int { return max(10, int(20*time.Second/c.rules.BlockTime)) }

func (c *race) rest(ctx context.Context) error {
	contest, config := c.run.contest, c.load()
	if config.UrgentStops = contest.fills; contest.flood || c.run.Hot == HotTag {
		config.Tag = floodTag
	}
	config.OneMarket = c.run.Hot == HotMarket
	generator, err := c.run.generator(config)
	if count := c.stops(); err == nil && count > 0 {
		total := max(count, c.run.Resting)
		if contest.real != nil && contest.real.stale { // Those rest apart.
			total = count
		}
		c.run.say("resting %d stops on %s", total, c.name)
		err = generator.Rest(ctx, total, count)
	}
	if err == nil && contest.real != nil {
		return c.makeReal(ctx, generator)
	}
	if err == nil && contest.quota > 0 {
		err = c.control.SetEndpointFaults(ctx, simchain.AllEndpoints, simchain.Provider(contest.quota))
	}
	return err
}

// compete fires the stops, plays the other tags and the faults, and returns once every order has landed.
func (r *run) compete(ctx context.Context) error {
	running, finish := context.WithCancel(ctx)
	var aside sync.WaitGroup
	defer func() { finish(); aside.Wait() }()
	for _, c := range r.races {
		aside.Go(func() { c.countCalls(running) })
	}
	r.atFault = func() { aside.Go(func() { _ = r.everyRace(running, (*race).liquidate) }) } // The audit reports a lost one.

	work, working := errgroup.WithContext(ctx)
	played := make(chan struct{})
	work.Go(func() error {
		defer close(played)
		if len(r.episodes) > 0 {
			return r.playEpisodes(working)
		}
		return r.sleepUntil(working, r.duration())
	})
	work.Go(func() error {
		return r.everyRace(working, func(c *race, ctx context.Context) error {
			if err := c.fire(ctx); err != nil {
				return err
			}
			if r.contest.cascades > 0 {
				aside.Go(func() { c.countRefusals(running) })
			}
			if r.contest.spike || c.churn != nil {
				aside.Go(func() { c.chop(running) })
			}
			return c.trade(ctx, played)
		})
	})
	if err := work.Wait(); err != nil || r.contest.stalls { // A bracket's other side waits for finality.
		return err
	}
	return r.awaitLanding(ctx)
}

// mineFirst has a call to the perps contract open the next slot's block.
func (c *race) mineFirst(ctx context.Context, call []byte) error {
	_, err := c.control.MineOutside(ctx, simchain.Outside{To: perps.Address, Data: call, InSlot: true})
	return err
}

// during waits until a slot is the next, and safely so.
func (c *race) during(ctx context.Context, slot int) error {
	return load.Sleep(ctx, time.Until(c.sealed(slot-1).Add(c.rules.BlockTime/4)))
}

func (c *race) fire(ctx context.Context) error {
	if c.run.contest.cascades == 0 {
		return nil
	}
	err := cmp.Or(c.during(ctx, -1), c.mineFirst(ctx, load.Crash()))
	c.firedIn = c.slotAt(time.Now())
	return err
}

// wick reports whether a choppy price is above the stops once a slot is sealed.
func (c *race) wick(slot int) bool {
	if c.churn != nil {
		return c.swings().up(slot)
	}
	return c.run.contest.spike && slot >= 0 && slot/c.wickSlots()%wickEvery == wickEvery-1
}

// wickSlots is how long it stays there: a second, or a block.
func (c *race) wickSlots() int { return max(1, int(time.Second/c.rules.BlockTime)) }

func (c *race) chop(ctx context.Context) {
	for slot, up := c.firedIn+1, false; c.during(ctx, slot) == nil; slot++ {
		call := load.Crash()
		if c.wick(slot) {
			call = load.Rebound()
		}
		// A move that fails is tried again in the next slot.
		if c.wick(slot) != up && c.mineFirst(ctx, call) == nil {
			up = !up
		}
	}
}

// idleSpell is the first part of a run with a trickle, in which nothing is sent.
func (c *race) idleSpell() time.Duration { return c.run.duration() / 3 }

// trade sends the orders that come one by one, until played closes.
func (c *race) trade(ctx context.Context, played <-chan struct{}) error {
	config := c.load()
	switch contest := c.run.contest; {
	case contest.trickle > 0:
		config.Stages = []load.Stage{{Duration: c.idleSpell()}, {Rate: contest.trickle, Duration: c.run.duration() - c.idleSpell()}}
		if contest.real != nil && contest.real.halfFired {
			config.Mix = load.Mix{load.Stop: 0.5}
		}
	case c.stale != nil:
		return c.playStale(ctx)
	case c.churn != nil:
		return c.playChurn(ctx)
	case contest.stalls:
		return c.tradeAroundStall(ctx)
	case contest.real != nil && contest.real.troubled:
		return c.playUrgent(ctx, played)
	case contest.flood:
		// They use 5 to 20% of the target.
		part := 0.05 + 0.15*rand.New(rand.NewPCG(c.spec.Seed, 0)).Float64()
		rate := max(1, int(part*float64(c.rules.Target/c.rules.OrderGas)/c.rules.BlockTime.Seconds()))
		urgent := max(urgentShare, leastUrgent/float64(rate))
		config.Mix = load.Mix{load.Urgent: urgent, load.Stop: 0.499 * (1 - urgent), load.Slice: 0.499 * (1 - urgent)}
		config.Stages = []load.Stage{{Rate: rate, Duration: c.run.duration() + overtime}}
		config.Life = max(time.Minute, 10*c.rules.BlockTime)
	default:
		return nil
	}
	generator, err := c.run.generator(config)
	if err != nil {
		return err
	}
	return runUntil(ctx, generator, time.Now(), played)
}

// besideCascade is a load of 2% as many orders as the cascade in each span of it, and at least one a second.
func (c *race) besideCascade() []load.Stage {
	return []load.Stage{{Rate: max(1, int(math.Round(urgentShare*float64(c.stops())/c.span(c.run.Orders).Seconds()))), Duration: overtime}}
}

// liquidate sends one urgent order, so that every fault meets some.
func (c *race) liquidate(ctx context.Context) error {
	config := c.load()
	config.Mix, config.Stages = load.Mix{load.Urgent: 1}, []load.Stage{{Rate: 1000, Duration: time.Millisecond}}
	generator, err := c.run.generator(config)
	if err != nil {
		return err
	}
	return generator.Run(ctx, time.Now())
}

func (c *race) countCalls(ctx context.Context) {
	for {
		if status, err := c.control.Status(ctx); err == nil {
			count := callCount{at: time.Now(), rechecked: status.Rechecked, served: make([]uint64, len(status.Endpoints))}
			for i, endpoint := range status.Endpoints {
				for _, calls := range endpoint.Calls {
					count.served[i] += calls
				}
			}
			c.calls = append(c.calls, count)
		}
		if load.Sleep(ctx, samplePeriod) != nil {
			return
		}
	}
}

// awaitLanding waits for every order to land. A flood need not: it is withdrawn once the other tags' orders have.
func (r *run) awaitLanding(ctx context.Context) error {
	landed := func(ctx context.Context) bool {
		status, err := r.probe.Status(ctx)
		allCounted := err == nil && !slices.ContainsFunc(status.Shards, func(s client.Shard) bool { return s.Leader == "" })
		return load.Sleep(ctx, samplePeriod/4) == nil && allCounted && status.Counts.Waiting+status.Counts.Queued+status.Counts.Sent <= r.lingering()
	}
	switch {
	case r.contest.flood:
		await(ctx, floodLimit, r.othersLanded)
		for _, c := range r.races {
			c.withdrawn = time.Now()
		}
	case r.contest.real.awaitsTrades(): // Each race has done so.
	case await(ctx, r.landingLimit(), landed):
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, settleLimit)
	defer cancel()
	_, err := r.sender.CancelPrefix(limited, "{")
	return err
}

// landingLimit is short beside a book, whose orders are few and should be due within seconds.
func (r *run) landingLimit() time.Duration {
	if r.races[0].book != nil {
		return time.Minute
	}
	return r.idealDrain() + drainLimit
}

// idealDrain is how long the ideal sender needs for the slowest chain's cascade.
func (r *run) idealDrain() (longest time.Duration) {
	for _, c := range r.races {
		for _, landing := range c.ideal().Send(ideal.Without, slices.Repeat([]ideal.Order{{Gas: c.rules.OrderGas}}, c.stops())) {
			longest = max(longest, time.Duration(landing.Slot)*c.rules.BlockTime)
		}
	}
	return longest
}

func (r *run) othersLanded(ctx context.Context) bool {
	for o, err := range r.probe.Orders(ctx, "{acct-") {
		if err != nil || o.State != client.Included && !o.State.Ended() {
			_ = load.Sleep(ctx, samplePeriod) // The caller reports it.
			return false
		}
	}
	return true
}

func (r *run) allEnded(ctx context.Context) bool {
	status, err := r.probe.Status(ctx)
	return err == nil && status.Counts.Waiting+status.Counts.Queued+status.Counts.Sent+status.Counts.Included == 0
}

// hurryFinality makes blocks quickly on a contest's chains, until stop is called. Finality would take 20 minutes.
func (r *run) hurryFinality(ctx context.Context) (stop func()) {
	const steps, period = 20, 250 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	var miners sync.WaitGroup
	for _, c := range r.races {
		miners.Go(func() {
			// A chain that fails these leaves orders open, which the audit reports.
			_ = c.control.Heal(ctx)
			for load.Sleep(ctx, period) == nil {
				if !r.allEnded(ctx) { // Following such blocks would starve the audit's reads.
					_, _ = c.control.Mine(ctx, 1+int(c.config.FinalityDepth/steps))
				}
			}
		})
	}
	return func() { cancel(); miners.Wait() }
}
