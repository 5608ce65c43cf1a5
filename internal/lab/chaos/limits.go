package chaos

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

const (
	// limitPeriod is how often each chain gets orders with limits.
	limitPeriod = 300 * time.Millisecond
	// limitLife ends those that their limit keeps from being signed.
	limitLife = 15 * time.Second
)

// sendLimits adds what the load lacks, until going ends: orders that depend on the block that their
// client just saw, on a fee limit, or on orders of other chains.
func (t *trial) sendLimits(going context.Context, chainID uint64) {
	var clients sync.WaitGroup
	defer clients.Wait()
	// No other order uses the last market.
	const market = perps.Markets - 1
	d := newDice(t.Seed, chainID<<32)
	for n := uint64(1); load.Sleep(going, limitPeriod) == nil; n++ {
		orderNamed := func(tag, kind string) client.Request {
			key := fmt.Sprintf("{%s}%s-%x-%d-%d", tag, kind, t.Seed, chainID, n)
			return client.Request{
				Key: key, ChainID: chainID, To: perps.Address, GasLimit: perps.OrderGas, ExpiresAt: time.Now().Add(limitLife).Truncate(time.Second),
				Data: perps.Execute(perps.KeyHash(key), common.Address{0x11}, market, 1, 0),
			}
		}
		frugal, blind, shared := orderNamed("fees", "frugal"), orderNamed("blind", "blind"), orderNamed(fmt.Sprint("shared-", n%64), "shared")
		// From below the base fee of 0.1 gwei to far above it.
		frugal.MaxFee = client.Int(perps.OrderGas * pick[int64](d, 5e7, 102e6, 12e7, 3e8, 2e9))
		blind.Simulate, blind.Data = new(false), perps.Execute(perps.KeyHash(blind.Key), common.Address{0x11}, market, 1, pick[uint64](d, 0, 1))
		shared.Exclusive = true
		orders := []client.Request{frugal, blind, shared}
		// The price only rises, so this is false on any older block, and true on any newer one.
		if price := perps.InitialPrice(market) + n; n%4 == 0 && t.mine(going, chainID, perps.SetPrice(market, price)) == nil {
			if status, err := t.chains[chainID].Status(going); err == nil {
				fresh := orderNamed("fresh", "fresh")
				fresh.MinBlock = pick(d, 0, 0, status.Head, status.Head+1)
				fresh.Preconditions = []client.Condition{{To: perps.Address, Data: perps.Price(market), Op: client.Gte, Value: client.Int(int64(price))}}
				orders = append(orders, fresh)
			}
		}
		clients.Go(func() {
			ctx, cancel := context.WithTimeout(t.ctx, limitLife)
			defer cancel()
			_, _ = t.api.SubmitBatch(ctx, orders) // The audit judges the answers.
		})
	}
}
