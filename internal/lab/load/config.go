// Package load plays an exchange's traders against a cluster, in an open loop.
//
// Every arrival has its time before the run starts, and the audit's record is told that time. A slow
// cluster or a late generator therefore lengthens the measured wait and never thins the load. The
// seed alone decides the schedule, the keys and the content of each order.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// The standard market.
const (
	DefaultTraders = 40_000
	Markets        = 200
)

const (
	// BurstBatch is how many orders of a burst share one request.
	BurstBatch = 500
	// defaultPatience outlasts any fault that the cluster promises to survive.
	defaultPatience = 90 * time.Second
	// maxInFlight bounds the arrivals being served, and so memory. Later ones wait, and keep their clocks.
	maxInFlight = 1 << 16
)

// Config describes a load. Chains is required.
type Config struct {
	// Seed gives the keys. Two loads on one cluster need different seeds.
	Seed uint64
	// Chains take equal shares of the orders.
	Chains  []uint64
	Traders int
	// Stages follow one another.
	Stages []Stage
	Bursts []Burst
	Mix    Mix
	// Tag, if it is set, replaces the position in every key's tag, so that all orders are one account's.
	Tag string
	// OneMarket puts every trade in the first market.
	OneMarket bool
	// Gas, if it is set, is what each call uses, in place of what the trade alone needs.
	Gas uint64
	// Venue sends each trade to the venue whose gas is real work, for a trader of its own. Troubled makes some of its Near stops Taken or Hostile.
	Venue, Troubled bool
	// Enforced has the venue enforce each trade's precondition on its health, and declares that.
	Enforced bool
	// Burnt leaves such a trade and its conditions with the perps contract, which burns about the gas that it takes on the venue in a batch.
	Burnt bool
	// Churned makes some of its Near stops Contested, Withdrawn or Revised.
	Churned bool
	// Pools sends each trade to the pools instead, also for a trader of its own.
	Pools bool
	// GasLimits gives each trade on the venue or the pools a gas limit, which by default none has.
	GasLimits bool
	// MaxFee, if it is set, is the wei that a tenth of those trades give as their max_fee.
	MaxFee uint64
	// UrgentStops makes the resting stops urgent.
	UrgentStops bool
	// Life is how long a Slice stays valid.
	Life time.Duration
	// Bare leaves out preconditions and simulation, for comparison with systems that have neither.
	Bare bool
	// Batch, if above 1, makes orders arrive that many at a time, in one request. It suits only the kinds of Standard.
	Batch int
	// Patience is how long after its time an order's client keeps trying. The default is 90 s.
	Patience time.Duration
	// Mine puts a call to the perps contract in a block, as an oracle would. With it, prices swing in a few
	// markets of their own, which the kinds that depend on a price use. Without it those prices stand still.
	Mine func(ctx context.Context, chainID uint64, data []byte) error `json:"-"`
}

// Stage is a steady rate of arrivals a second.
type Stage struct {
	Rate     int
	Duration time.Duration
}

// Burst is more orders at one instant, sent in batches.
type Burst struct {
	// At counts from the start.
	At     time.Duration
	Orders int
}

// Kind is what one arrival does. It is spelt out in its keys.
type Kind string

// The kinds that are a single submit.
const (
	// Plain is an order with two true preconditions.
	Plain Kind = "plain"
	// Estimated is Plain without a gas limit.
	Estimated Kind = "estimated"
	// Doomed has a false precondition, and must fail.
	Doomed    Kind = "doomed"
	Exclusive Kind = "exclusive"
	// InBurst is an order of a Burst.
	InBurst Kind = "burst"
	// Near and Far are the resting orders of Generator.Rest.
	Near Kind = "near"
	Far  Kind = "far"
	// Urgent is a liquidation.
	Urgent Kind = "urgent"
	// Stop has a trigger that is already true.
	Stop Kind = "stop"
	// Slice is one part of a TWAP: it is due a moment after it is submitted, and expires.
	Slice Kind = "slice"
)

// The kinds that race with the cluster or with themselves.
const (
	// Cancelled is cancelled before, while or after it is submitted.
	Cancelled Kind = "cancelled"
	// Watched is read while it runs.
	Watched Kind = "watched"
	// Duplicated is submitted twice at once, and again later.
	Duplicated Kind = "duplicated"
	// Conflicting is two different orders under one key at once.
	Conflicting Kind = "conflicting"
	// Expiring expires at about the time that it is signed or mined.
	Expiring Kind = "expiring"
	// Delayed has a not_before.
	Delayed Kind = "delayed"
	// Sliced is a TWAP that is stopped by prefix halfway.
	Sliced Kind = "sliced"
	// Rivals are exclusive orders that each need their position to be untouched.
	Rivals Kind = "rivals"
	// Trapped skips its simulation and reverts on chain.
	Trapped Kind = "trapped"
	// Marginal has a precondition or a limit that a swinging price makes true or false.
	Marginal Kind = "marginal"
	// Triggered rests until a swinging price reaches it.
	Triggered Kind = "triggered"
	// Bracket is an oco pair.
	Bracket Kind = "bracket"
	// Trailing is a stop that is revised while the price moves.
	Trailing Kind = "trailing"
	// Chained is an entry that may fail, an order after it, and a bracket after that, all submitted at once.
	Chained Kind = "chained"
	// Rearming is a stop with rearm, whose precondition a swinging price makes true or false.
	Rearming Kind = "rearming"
)

// Mix gives the share of arrivals of each kind. The rest are Plain.
type Mix map[Kind]float64

// Standard returns the mix of the benchmarks.
func Standard() Mix { return Mix{Estimated: 0.1, Doomed: 0.005, Exclusive: 0.01} }

// Everything returns a mix for fault runs, which uses every feature of an order. Set Config.Mine with it.
func Everything() Mix {
	return Mix{
		Estimated: 0.1, Doomed: 0.02, Exclusive: 0.03, Cancelled: 0.08, Watched: 0.05, Duplicated: 0.04,
		Conflicting: 0.03, Expiring: 0.05, Delayed: 0.03, Sliced: 0.005, Rivals: 0.01, Trapped: 0.01,
		Marginal: 0.04, Triggered: 0.03, Bracket: 0.02, Trailing: 0.02, Chained: 0.01, Rearming: 0.02,
	}
}

// Duration returns how long the stages last.
func (c Config) Duration() (total time.Duration) {
	for _, stage := range c.Stages {
		total += stage.Duration
	}
	return total
}

func (c *Config) complete() error {
	c.Traders, c.Patience = cmp.Or(c.Traders, DefaultTraders), cmp.Or(c.Patience, defaultPatience)
	if len(c.Chains) == 0 || c.Traders < 0 || c.Batch < 0 {
		return errors.New("a load needs a chain, and no negative number of traders or batch size")
	}
	for _, stage := range c.Stages {
		if stage.Rate < 0 || stage.Duration < 0 {
			return fmt.Errorf("a load cannot run at %d orders/s for %s", stage.Rate, stage.Duration)
		}
	}
	var total float64
	for kind, share := range c.Mix {
		_, single := Standard()[kind]
		if total += share; share < 0 || total > 1 {
			return errors.New("the shares of a mix must be positive and add up to at most 1")
		}
		if !single && (stories[kind] == nil || c.Batch > 1) {
			return fmt.Errorf("%q orders cannot be part of this load", kind)
		}
	}
	return nil
}

// The markets whose prices swing lie beyond the standard ones, so that no swing fails a Plain order.
const (
	swingMarkets = 8
	_            = uint(perps.Markets - Markets - swingMarkets)
)
