package soak

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
)

// Each roomy chain has a venue whose traders keep their stops on chain. A watch keeps it, and no client submits anything for it.

// Every trigger is over restingPrice, where the venue's price stays once trading has ended. Most limits are under it.
const restingPrice, priceRange = 2290, 300

func (r *run) addWatches() {
	for _, id := range roomyChains {
		definition := devnet.StopsDefinition(id)
		definition.Name = fmt.Sprint("stops-", id)
		r.await("a watch", func(ctx context.Context) error { return second(r.api.AddWatch(ctx, definition)) })
	}
}

// tradeOnChain places, moves and cancels stops, and moves their price, once in a block. A reorg may forget any of that.
func (r *run) tradeOnChain(ctx, going context.Context, chainID uint64) {
	random, placed := r.dice(3*chainID), uint64(0)
	mine := func(data []byte) {
		_, _ = r.chains[chainID].MineOutside(ctx, simchain.Outside{To: stops.Venue, Data: data, InSlot: true}) // The judge reads the blocks.
	}
	for going.Err() == nil {
		trigger, recent := restingPrice+1+random.Uint64N(2*priceRange/3), placed-min(placed, random.Uint64N(20))
		limit := pick(random, 0, 0, trigger-priceRange/2)
		switch draw := random.IntN(10); {
		case draw < 5:
			placed++
			mine(stops.Place(0, -1, trigger, limit))
		case draw < 7:
			mine(stops.Update(recent, trigger, limit))
		case draw < 8:
			mine(stops.Cancel(recent))
		default:
			mine(stops.SetPrice(0, restingPrice+random.Uint64N(priceRange)))
		}
	}
	mine(stops.SetPrice(0, restingPrice))
	r.every(ctx, time.Second, func() { mine(stops.SetPrice(0, restingPrice)) })
}

// awaitStops waits until no venue would execute any of its stops, or the time for that is up.
func (r *run) awaitStops(deadline time.Time) {
	for i := range roomyChains {
		eth, err := ethclient.Dial(r.cluster.Info().Chains[i].Control)
		if !r.check(err) {
			return
		}
		call := func(data []byte) ([]byte, error) {
			return eth.CallContract(r.ctx, ethereum.CallMsg{To: &stops.Venue, Data: data}, nil)
		}
		last, err := call(stops.VenueABI.Methods["lastId"].ID)
		r.check(err)
		var open []uint64
		for id := range common.BytesToHash(last).Big().Uint64() {
			open = append(open, id+1)
		}
		for ; len(open) > 0 && time.Now().Before(deadline) && r.ctx.Err() == nil; r.sleep(time.Second) {
			open = slices.DeleteFunc(open, func(id uint64) bool { return second(call(stops.Execute(id))) != nil })
		}
		eth.Close()
	}
}
