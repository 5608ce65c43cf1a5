package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

const (
	// staleLead is how long before the cascade the stale stops fire, unless they do with it.
	staleLead = time.Minute
	// A new order's client tries for newPatience. Stops whose price has come back are awaited for comebackLimit, or comebackBlocks.
	newPatience, comebackLimit, comebackBlocks = 10 * time.Second, time.Minute, 6
	// Those may land this long or a block after their floor, by whether their limits are preconditions.
	boundedGrace, limitedGrace = 2 * time.Second, 10 * time.Second
)

// StaleFigures say what a book of stops that cannot run does to new orders, and how soon some of them land once they can.
type StaleFigures struct {
	// Refusals counts the requests of new orders that met a 429 or a 503, and NewWait is those orders' p99.
	Refusals int      `json:"new_refusals"`
	NewWait  float64  `json:"new_wait_ms"`
	Bounded  Comeback `json:"bounded"`
	Limited  Comeback `json:"limited"`
}

// Comeback is about the stops for which the price came back.
type Comeback struct {
	Orders int     `json:"orders"`
	Wait   float64 `json:"wait_ms"`
	Floor  float64 `json:"floor_ms"`
	// Late is by how much Wait passes Floor and its grace.
	Late float64 `json:"late_ms"`
}

// stale is one chain's book of stops that cannot run.
type stale struct {
	refusals int
	owed     map[load.Kind]owed
	// cameBack is when the price did, for each kind.
	cameBack map[load.Kind]time.Time
}

func (c *race) restStale(ctx context.Context) error {
	generator, err := c.run.generator(c.load())
	if err != nil {
		return err
	}
	c.run.say("resting %d stops that will not run on %s", c.run.Resting, c.name)
	if err := c.mineFirst(ctx, load.Boom()); err != nil {
		return err
	}
	// No endpoint may still show the prices from before.
	if err := errors.Join(load.Sleep(ctx, time.Second), generator.RestStale(ctx, c.run.Resting)); err != nil {
		return err
	}
	c.stale = &stale{cameBack: map[load.Kind]time.Time{}, owed: map[load.Kind]owed{
		load.Bounded: owedBy(generator, load.Bounded), load.Limited: owedBy(generator, load.Limited),
	}}
	if err := c.rentProviders(ctx); err != nil || c.run.contest.real.staleLead == 0 {
		return err
	}
	c.run.say("firing them, %s before the cascade", c.run.contest.real.staleLead)
	return errors.Join(c.mineFirst(ctx, load.Rebound()), load.Sleep(ctx, c.run.contest.real.staleLead))
}

// playStale sends new orders until the cascade has landed, and then brings the price back twice.
func (c *race) playStale(ctx context.Context) error {
	config := c.load()
	config.Stages, config.Patience = c.besideCascade(), newPatience
	generator, err := c.run.generator(config)
	if err != nil {
		return err
	}
	before, landed, waited := c.run.sender.refusalCount(), make(chan struct{}), error(nil)
	go func() {
		defer close(landed)
		waited = c.awaitTrades(ctx, c.owed, c.cascadeLimit())
	}()
	err = runUntil(ctx, generator, time.Now(), landed)
	<-landed
	c.stale.refusals = c.run.sender.refusalCount() - before
	if err = errors.Join(err, waited); err != nil {
		return err
	}
	for _, kind := range []load.Kind{load.Bounded, load.Limited} {
		c.run.say("the price comes back for %d %s stops", len(c.stale.owed[kind]), kind)
		if err := c.mineFirst(ctx, load.Comeback(kind)); err != nil {
			return err
		}
		c.stale.cameBack[kind] = c.sealed(c.slotAt(time.Now()))
		if err := c.awaitTrades(ctx, c.stale.owed[kind], max(comebackLimit, comebackBlocks*c.rules.BlockTime)); err != nil {
			return err
		}
	}
	return nil
}

// figures is nil without such a book.
func (s *stale) figures(c *race, entrants []entrant, ours outcome, gas float64) *StaleFigures {
	if s == nil {
		return nil
	}
	comeback := func(kind load.Kind, grace time.Duration) Comeback {
		waits := c.waits(entrants, ours, ofKind(kind))
		b := Comeback{Orders: len(waits), Wait: percentile(waits, 99), Floor: c.floor(entrants, gas, ofKind(kind))}
		b.Late = lateBy(b.Wait, b.Floor+c.limit(grace, 1))
		return b
	}
	return &StaleFigures{
		Refusals: s.refusals, NewWait: percentile(c.waits(entrants, ours, ofKind(load.Plain)), 99),
		Bounded: comeback(load.Bounded, boundedGrace), Limited: comeback(load.Limited, limitedGrace),
	}
}

func (f *StaleFigures) String() string {
	return fmt.Sprintf("new orders took %s and met %d refusals; once the price was back, stops took %s if their limits were preconditions, and %s if not",
		ms(f.NewWait), f.Refusals, ms(f.Bounded.Wait), ms(f.Limited.Wait))
}
