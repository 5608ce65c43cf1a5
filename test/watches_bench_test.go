package test_test

import (
	"flag"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

var (
	watchedStops = flag.Int("watch-stops", 40_000, "how many fire in BenchmarkWatchedStops")
	watchedGas   = flag.Uint64("watch-block-gas", 50_000_000, "the gas of each of its blocks, which come four times a second")
	watchedNodes = flag.String("watch-nodes", "", "another build for its nodes, by its absolute path")
)

// BenchmarkWatchedStops fires a whole book of guarded stops that a watch has found, behind providers. The follower may be killed once a tenth have traded.
func BenchmarkWatchedStops(b *testing.B) {
	b.Run("steady", func(b *testing.B) { fireWatchedStops(b, false) })
	b.Run("killed", func(b *testing.B) { fireWatchedStops(b, true) })
}

func fireWatchedStops(b *testing.B, kills bool) {
	const perCall = 100
	ctx, placer, place := b.Context(), common.Address{0x7b}, stops.Place(0, -1, 2400, 0)
	code := program.New().Mstore(place, 0)
	for range perCall {
		code.Call(nil, stops.Venue, 0, 0, len(place), 0, 0).Op(vm.POP)
	}
	chain := simchain.Default(simulatedID).WithSpareEndpoint()
	chain.GasLimit, chain.BaseFee, chain.Accounts = *watchedGas, 100, []simchain.Account{{Address: placer, Code: code.Bytes()}}
	for i, provider := range simchain.OrdinaryProviders() {
		chain.Endpoints[i].Faults = provider
	}
	started := devnettest.Start(b, devnet.Options{Binary: *watchedNodes, Layout: devnet.Layout{Keys: 8, Stops: true, Guard: true}, Chains: []simchain.Config{chain}})
	info := started.Info()
	control, node := must.Get(simchain.NewControl(info.Chains[0].Control)), must.Get(ethclient.Dial(info.Chains[0].Control))
	api := must.Get(client.New(client.Config{URLs: info.API, Token: info.Token}))
	defer api.Close()
	defer node.Close()
	await := func(what string, done func() bool) {
		for deadline := time.Now().Add(2 * patience); !done(); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				b.Fatal("gave up waiting until", what)
			}
		}
	}
	count := *watchedStops / perCall * perCall
	for range count / perCall {
		must.Get(control.MineOutside(ctx, simchain.Outside{To: placer}))
	}
	must.Do(b, started.WatchStops(ctx))
	await("all are armed", func() bool { return must.Get(api.Watch(ctx, devnet.StopsWatch)).Subjects.Armed == count })

	before, position := must.Get(control.Status(ctx)), must.Get(stops.VenueABI.Pack("position", placer, common.Big0))
	must.Get(control.MineOutside(ctx, simchain.Outside{To: stops.Venue, Data: stops.SetPrice(0, 2300)}))
	firedAt := time.Now()
	awaitTrades := func(percent int) time.Duration {
		await("they have traded", func() bool {
			held := new(big.Int).SetBytes(must.Get(node.CallContract(ctx, ethereum.CallMsg{To: &stops.Venue, Data: position}, nil))[28:])
			return 100*int(-int32(held.Uint64())) >= percent*count
		})
		return time.Since(firedAt)
	}
	if b.ReportMetric(awaitTrades(10).Seconds(), "p10-s"); kills {
		must.Do(b, started.Kill(must.Get(api.Chain(ctx, simulatedID)).Followers[0]))
	}
	b.ReportMetric(awaitTrades(99).Seconds(), "p99-s")
	awaitTrades(100)
	b.ReportMetric(float64(must.Get(control.Status(ctx)).Calls["eth_call"]-before.Calls["eth_call"])/float64(count), "eth_calls/order")
	await("each has confirmed once", func() bool { return must.Get(api.Status(ctx)).Counts.Confirmed == uint64(count) })
}
