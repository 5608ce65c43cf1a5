package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/ideal"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

// setting is what an exchange meets and a benchmark on loopback hides. Its orders trade on the venue.
type setting struct {
	// providers are each chain's endpoints.
	providers []simchain.EndpointFaults
	signDelay time.Duration
	// views reads conditions through the lens.
	views bool
	// guarded sends the orders through a guard.
	guarded bool
	// enforced leaves the precondition on health to the venue.
	enforced bool
	// pools has them trade on the pools, in place of the venue.
	pools bool
	// burnt has them burn their gas in the perps contract.
	burnt bool
	// troubled adds a rival, hostile orders and urgent ones.
	troubled bool
	// positions rest on triggers of their own.
	positions int
	// stale adds stops that fire and cannot run, staleLead before the cascade.
	stale     bool
	staleLead time.Duration
	// churned adds two rebounds, a rival that trades, and traders who change their minds.
	churned bool
	// halfFired gives half of a trickle's orders a trigger that is already true.
	halfFired bool
	// overFloor is the share of the floor by which the wait may pass it.
	overFloor float64
}

const (
	kmsDelay = 100 * time.Millisecond
	// regionOutage is how long a region stays lost, and a provider browned out.
	regionOutage = 20 * time.Second
	regions      = 3
	reorgDepth   = 4
	// leastWeighed is how many orders give the yardstick where there is no cascade.
	leastWeighed = 100
	// generosity is how many trades a max_fee would pay for, at the chain's ceiling.
	generosity = 10
)

// callsPerOrder is the target of a cascade, from which the rate that the quotas allow follows.
func (c *race) callsPerOrder() float64 {
	const forTheGasTrial = 3
	s, calls := c.run.contest.real, 7.0
	switch {
	case s.guarded && c.rules.Name == market.Ethereum.Name:
		return 0.8
	case s.guarded:
		return 0.3
	case s.views:
		calls = 3.5
	}
	if c.run.GasLimits {
		return calls
	}
	return calls + forTheGasTrial
}

// under returns the contest with the providers and the trades that the options ask for.
func (c *contest) under(o Options) *contest {
	if c.real == nil {
		return c
	}
	times := max(o.Providers, 1)
	return c.with(func(c *contest) {
		c.real = new(*c.real)
		c.real.burnt, c.real.providers = o.Burn, slices.Clone(c.real.providers)
		for i := range c.real.providers {
			c.real.providers[i].WeightedLimit *= float64(times)
			c.real.providers[i].GasPerSecond *= float64(times)
		}
	})
}

func (s *setting) venue() common.Address {
	switch {
	case s.pools:
		return perps.PoolsAddress
	case s.burnt:
		return perps.Address
	}
	return perps.VenueAddress
}

func (s *setting) plan(p *plan) {
	p.spare, p.Layout.Guard = true, s.guarded
	if s.views {
		p.Set["chain.view_gas"] = "300000"
	}
	if s.signDelay > 0 {
		p.Set["tuning.sign_delay"] = s.signDelay.String()
	}
}

// perSecond is how many orders the quotas allow at the target's calls, once two endpoints are read for each block. Zero is any number.
func (c *race) perSecond() float64 {
	s, blockTime := c.run.contest.real, c.rules.BlockTime
	weight, units := s.providers[0].Weight, 0.0
	for _, provider := range s.providers {
		units += provider.WeightedLimit
	}
	following := 2 * float64(weight("eth_getBlockReceipts")+weight("eth_getBlockByHash")) / blockTime.Seconds()
	order := c.callsPerOrder() * float64(weight("eth_call"))
	if !s.guarded { // One of its calls is a send.
		order += float64(weight("eth_sendRawTransaction") - weight("eth_call"))
	}
	return max(0, units-following) / order
}

// makeReal follows the resting of a chain's stops.
func (c *race) makeReal(ctx context.Context, generator *load.Generator) (err error) {
	if c.yardstick, err = weigh(c.run.contest.real.venue(), generator.Trades(max(c.stops(), leastWeighed)), c.config.ExtraGas); err != nil {
		return err
	}
	if _, err := c.control.Mine(ctx, reorgDepth); err != nil { // A slow chain is too young for the reorg otherwise.
		return err
	}
	if c.run.contest.real.awaitsTrades() {
		c.owed = owedBy(generator, load.Near, load.Revised)
	}
	if c.run.contest.real.stale {
		return c.restStale(ctx)
	}
	if c.run.contest.real.churned {
		c.planChurn(generator)
	}
	if c.run.contest.real.positions == 0 {
		return c.rentProviders(ctx)
	}
	if err := errors.Join(c.restPositions(ctx), c.rentProviders(ctx)); err != nil {
		return err
	}
	return c.watchBook(ctx)
}

// lingering is how many orders are not meant to land.
func (r *run) lingering() uint64 {
	orders := 0
	for _, c := range r.races {
		orders += max(0, r.Resting-c.stops())
		if c.book != nil {
			orders += load.SoundOf(c.book.Accepted)
		}
	}
	return uint64(orders)
}

func (c *race) rentProviders(ctx context.Context) (err error) {
	for i, provider := range c.run.contest.real.providers {
		err = errors.Join(err, c.control.SetEndpointFaults(ctx, i, provider))
	}
	return err
}

// awaitsTrades reports whether some of its stops may never end, so that only the chain can tell when the others have landed.
func (s *setting) awaitsTrades() bool { return s != nil && (s.troubled || s.stale || s.churned) }

// playUrgent sends urgent orders until the faults are over, and then waits for those and the cascade.
func (c *race) playUrgent(ctx context.Context, played <-chan struct{}) error {
	config := c.load()
	config.Mix, config.Stages = load.Mix{load.Urgent: 1}, c.besideCascade()
	generator, err := c.run.generator(config)
	if err != nil {
		return err
	}
	if err := runUntil(ctx, generator, time.Now(), played); err != nil {
		return err
	}
	for _, key := range generator.Arrived() {
		c.owed[perps.KeyHash(key)] = true
	}
	return c.awaitTrades(ctx, c.owed, c.run.landingLimit())
}

// failAtThePeak kills the leader's region, cuts the nearest provider to a tenth, and replaces four blocks, all at once.
func failAtThePeak(ctx context.Context, r *run, part *Part) error {
	first, err := r.pickNode(ctx, leader)
	if err != nil {
		return err
	}
	lost, region := []string{}, slices.Index(r.local.Names(devnet.RoleStore), first)%regions
	for _, role := range []string{devnet.RoleStore, devnet.RoleSigner, devnet.RoleExecutor} {
		for i, name := range r.local.Names(role) {
			if i%regions == region {
				lost = append(lost, name)
			}
		}
	}
	part.elects, part.moves = true, true
	undone := r.begin(part, fmt.Sprintf("%d nodes with %s, a provider and %d blocks", len(lost), first, reorgDepth), false)
	defer undone()
	if err := errors.Join(r.local.Kill(lost...), r.everyRace(ctx, (*race).brownOutAndReorg), load.Sleep(ctx, regionOutage)); err != nil {
		return err
	}
	return errors.Join(r.local.Restart(lost...), r.everyRace(ctx, (*race).rentProviders))
}

func (c *race) brownOutAndReorg(ctx context.Context) error {
	weak := c.run.contest.real.providers[0]
	weak.WeightedLimit, weak.GasPerSecond, weak.TailChance = weak.WeightedLimit/10, weak.GasPerSecond/10, 0.5
	// On a slow chain, the price move is among the blocks that go.
	crash := []simchain.Outside{{To: perps.Address, Data: load.Crash()}}
	_, err := c.control.Reorg(ctx, simchain.Reorg{Depth: reorgDepth, Orphans: simchain.OrphansMixed, First: crash})
	return errors.Join(err, c.control.SetEndpointFaults(ctx, 0, weak))
}

// RealFigures are those of a Standing that only the R cases have.
type RealFigures struct {
	// PerS is the orders that landed for each second from the first's time to the last's block.
	PerS float64 `json:"landed_per_s"`
	// CheckedTwice is the share of orders whose call was simulated on more than one block.
	CheckedTwice float64 `json:"checked_twice"`
	// Refused is the share of calls that the providers refused in the 2 s after the price move.
	Refused *float64 `json:"refused_at_first,omitzero"`
	// FirstSent runs from the price move's block until the chain holds the first stop on a shared price.
	FirstSent *float64 `json:"first_sent_ms,omitzero"`
	// Gas is the mean of the orders that landed. GasRatio holds it against the ideal's, and GasOverBare against a bare batch's.
	Gas         float64 `json:"gas_per_order"`
	GasRatio    float64 `json:"gas_ratio"`
	GasOverBare float64 `json:"gas_over_bare"`
	// Floor is the least wait that this gas allows, and OverFloor by how much the wait passes what the case adds to that.
	Floor     float64 `json:"floor_ms"`
	OverFloor float64 `json:"over_floor_ms"`
	// OverHalf is by how much it passes half the ideal's, and half a second or a block.
	OverHalf float64 `json:"over_half_ms"`
	// GapOver is by how much the longest gap passes 10 s and three blocks.
	GapOver float64 `json:"gap_over_ms"`
	// FiredRatio is the median wait of orders whose trigger was already true, over that of orders with only preconditions.
	FiredRatio    *float64 `json:"true_trigger_ratio,omitzero"`
	*StaleFigures `json:",embed"`
	*ChurnFigures `json:",embed"`
	*BookFigures  `json:",embed"`
	*StallFigures `json:",embed"`
}

// addReal holds the rate against an ideal sender that has the quotas too, and urgent orders against fixed limits.
func (s *Standing) addReal(c *race, entrants []entrant, ours outcome) {
	more := &RealFigures{Refused: c.refusedAtFirst, StallFigures: c.stall.figures(entrants), ChurnFigures: c.churn.figures(c)}
	s.RealFigures = more

	rationed := c.ideal()
	rationed.PerSecond = c.perSecond()
	allowed, _ := c.playAs(rationed, ideal.Without, entrants)
	s.RateShare = timesOver(allowed.drained(entrants), ours.drained(entrants))

	var first, last time.Time
	var gas uint64
	landed, firstSent := 0, Forever
	for i, e := range entrants {
		if first.IsZero() || e.due.Before(first) {
			first = e.due
		}
		if at := ours.landed[i]; !at.IsZero() {
			gas += e.Gas
			landed, last = landed+1, slices.MaxFunc([]time.Time{last, at}, time.Time.Compare)
		}
		if load.KindOf(e.Key) == load.Near {
			firstSent = min(firstSent, waited(e.Order, e.due.UnixNano(), e.Includable))
			more.FirstSent = &firstSent
		}
	}
	more.PerS = ratio(landed, max(0, last.Sub(first).Seconds()))
	more.Gas = math.Round(ratio(gas, landed))
	more.GasRatio, more.GasOverBare = ratio(more.Gas, c.yardstick.alone), ratio(more.Gas, c.yardstick.bare)
	more.Floor = c.floor(entrants, more.Gas, c.timed)
	more.OverFloor = lateBy(s.Wait, c.nearFloor(more.Floor, c.run.contest.real.overFloor))
	more.OverHalf = lateBy(s.Wait, s.IdealWait/2+c.limit(floorStart, 1))
	more.BookFigures, more.StaleFigures = c.book.figures(c, entrants, more.OverFloor), c.stale.figures(c, entrants, ours, more.Gas)
	if median := func(kind load.Kind) float64 { return percentile(c.waits(entrants, ours, ofKind(kind)), 50) }; c.run.contest.real.halfFired {
		more.FiredRatio = new(timesOver(median(load.Stop), median(load.Plain)))
	}
	more.CheckedTwice = ratio(c.callsAt(c.run.end).rechecked, len(entrants))

	if waits := c.waits(entrants, ours, func(e *entrant) bool { return e.urgent }); len(waits) > 0 {
		s.UrgentLate, s.SlowestUrgentLate = new(lateBy(s.UrgentWait, c.limit(1500*time.Millisecond, 2))), new(lateBy(percentile(waits, 100), c.limit(3*time.Second, 3)))
	}
	more.GapOver = lateBy(millis(longestGap(c.run.report.Gaps, c.config.ChainID)), c.limit(10*time.Second, 3))
}

func longestGap(gaps []audit.Gap, chainID uint64) (longest time.Duration) {
	for _, gap := range gaps {
		if gap.Lane.ChainID == chainID {
			longest = max(longest, gap.Longest)
		}
	}
	return longest
}

func (f *RealFigures) String() string {
	text := fmt.Sprintf("the floor is %s; %.0f/s, %.0f gas each, %.0f%% checked twice", ms(f.Floor), f.PerS, f.Gas, 100*f.CheckedTwice)
	if f.FirstSent != nil {
		text += ", the first sent in " + ms(*f.FirstSent)
	}
	if b := f.BookFigures; b != nil {
		text += fmt.Sprintf("; %d positions rest on %.0f%% of the quotas, due in %s, or %s by drift", b.Accepted, 100*b.QuotaShare, ms(b.Due), ms(b.DriftDue))
		text += fmt.Sprintf("; %.0f calls a second at rest; what fired landed %s after it was due", b.CallsPerS, ms(b.FiredWait))
	}
	if f.StaleFigures != nil {
		text += "; " + f.StaleFigures.String()
	}
	if f.ChurnFigures != nil {
		text += "; " + f.ChurnFigures.String()
	}
	if f.StallFigures != nil {
		text += "; " + f.StallFigures.String()
	}
	return text
}
