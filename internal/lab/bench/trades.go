package bench

import (
	"context"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// mostBlocksRead keeps one query's logs under what a simulated chain returns.
const mostBlocksRead = 50

// owed is the hashes of some keys that must trade.
type owed map[common.Hash]bool

func owedBy(generator *load.Generator, kinds ...load.Kind) owed {
	keys := owed{}
	for _, order := range generator.Rested(kinds...) {
		keys[perps.KeyHash(order.Key)] = true
	}
	return keys
}

// awaitTrades empties keys as the chain logs their trades, and returns without an error when the time is up.
// The cluster's counts cannot tell that where other orders may or may not land.
func (c *race) awaitTrades(ctx context.Context, keys owed, limit time.Duration) error {
	chain, err := ethclient.DialContext(ctx, c.controlURL)
	if err != nil {
		return err
	}
	defer chain.Close()
	query := ethereum.FilterQuery{Addresses: []common.Address{perps.Address}}
	for deadline := time.Now().Add(limit); len(keys) > 0 && time.Now().Before(deadline); {
		head, err := chain.BlockNumber(ctx)
		if err != nil {
			return err
		}
		last := min(head, c.readTo+mostBlocksRead)
		query.FromBlock, query.ToBlock = new(big.Int).SetUint64(min(c.readTo, last)), new(big.Int).SetUint64(last)
		logs, err := chain.FilterLogs(ctx, query)
		if err != nil {
			return err
		}
		for _, log := range logs {
			if trade, ok := perps.DecodeExecuted(log.Address, log.Topics, log.Data); ok {
				delete(keys, trade.KeyHash)
			}
			c.readTo = log.BlockNumber
		}
		if last < head {
			c.readTo = last
			continue
		}
		if err := load.Sleep(ctx, samplePeriod/4); err != nil {
			return err
		}
	}
	return nil
}

// cascadeLimit is how long a cascade is waited for where other orders never land. It is far above any target.
func (c *race) cascadeLimit() time.Duration { return max(3*time.Minute, 4*c.span(c.run.Orders)) }
