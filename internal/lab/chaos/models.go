package chaos

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	// otherTags is the part of a model chain's fee target that the steady load uses, and laneShare the most of a lane's places in a block.
	otherTags, laneShare = 0.1, 0.25
	// shortRoom is the most orders a second that a short run's chain has room for.
	shortRoom = 150
	// leastDrillRate keeps some stops resting at any moment, so that the stores have cancellations to lose.
	leastDrillRate = 10
	// deepestFinality is Ethereum's. A rollup's is thousands of blocks, and a run must see its orders end.
	deepestFinality = 64
)

// modelFor returns the model chain that the options name, and fills in a rate that it can carry.
func (s Scenario) modelFor(options *Options) ([]simchain.Config, error) {
	c, err := simchain.Model(options.Model)
	if err != nil {
		return nil, err
	}
	c.Seed, c.FinalityDepth = c.Seed+options.Seed, min(max(c.FinalityDepth, defaultFinality(c.ChainID)), deepestFinality)
	if options.Short {
		c.FinalityDepth = defaultFinality(c.ChainID)
	}
	c.Market = market.Spec{Seed: options.Seed, Shape: market.Shapes[options.Seed%uint64(len(market.Shapes))]}
	rules := c.Rules()
	switch {
	case s.replaces && c.Pool.Sequencer && !c.Pool.Auction:
		return nil, fmt.Errorf("%s cannot be played on %s: nothing replaces a transaction that a sequencer keeps", s.Name, options.Model)
	case s.sources && rules.BlockTime >= perps.MaxPriceAge:
		return nil, fmt.Errorf("%s cannot be played on %s: a price of %s does not last until the next block", s.Name, options.Model, perps.MaxPriceAge)
	}
	if options.Short && !rules.Backlogged() { // A sequencer's headers do not show its room.
		c.GasLimit = min(c.GasLimit, uint64(shortRoom*rules.BlockTime.Seconds())*rules.OrderGas)
	}
	perBlock, least := otherTags*float64(c.Rules().Target)/perps.OrderGas, 1
	if s.rate != 0 {
		perBlock = min(perBlock, float64(s.rate)*rules.BlockTime.Seconds())
	}
	if s.keys != 0 {
		perBlock = min(perBlock, laneShare*float64(s.keys*rules.PerSender))
	}
	if s.losesHistory {
		least = leastDrillRate
	}
	options.Rate = max(least, cmp.Or(options.Rate, int(perBlock/rules.BlockTime.Seconds())))
	return []simchain.Config{c}, nil
}

// blockTime is that of a model chain, and zero for the default chains.
func (t *trial) blockTime() time.Duration {
	if t.Model == "" {
		return 0
	}
	return t.configs[0].Rules().BlockTime
}

// finalizing runs waits that need a final block. Where finality takes longer than a wait may, it is mined ahead once in each block time.
func (t *trial) finalizing(waits func()) {
	going, stop := context.WithCancel(t.ctx)
	var miner sync.WaitGroup
	if time.Duration(t.finality(t.chainIDs[0]))*t.blockTime() > audit.GapLimit/2 {
		miner.Go(func() {
			for load.Sleep(going, t.blockTime()) == nil {
				t.mineFinality(t.chainIDs[0], false)
			}
		})
	}
	waits()
	stop()
	miner.Wait()
}

// awaitFalling waits until a count is zero, for as long as it keeps falling.
func (t *trial) awaitFalling(what string, count func(context.Context) (uint64, error)) {
	for least := ^uint64(0); least > 0 && !t.failed(); {
		t.await(what, func(ctx context.Context) error {
			left, err := count(ctx)
			if err = cmp.Or(err, unless(left < least, "%d are left", left)); err == nil {
				least = left
			}
			return err
		})
	}
}

// awaitDrained is awaitFalling for a count in the cluster's status.
func (t *trial) awaitDrained(count func(*client.Status) uint64) {
	t.awaitFalling("the queue shrinks", func(ctx context.Context) (uint64, error) {
		status, err := t.status(ctx)
		if err != nil {
			return 0, err
		}
		return count(status), nil
	})
}

// drain waits until a model chain has mined every order, however long its queue, and makes them final. With needsFinality,
// some wait for a final block: one whose nonce was taken, or one behind another order of its tag.
func (t *trial) drain(needsFinality bool) {
	wait := func() { t.awaitDrained(func(s *client.Status) uint64 { return s.Counts.Queued + s.Counts.Sent }) }
	if needsFinality {
		t.finalizing(wait)
	} else {
		wait()
	}
	t.mineFinality(t.chainIDs[0], false)
}
