package test_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

var (
	firedStops  = flag.Int("fired-stops", 500_000, "how many fire in BenchmarkFiring")
	firedStores = flag.Int("fired-stores", 3, "how many stores it has")
	firedWatch  = flag.Duration("fired-watch", 20*time.Second, "for how long after the move it counts elections")
	firedKill   = flag.Duration("fired-kill", 0, "how long after the move its leader is killed, if at all")
)

// BenchmarkFiring has one price move on Base's model fire a book of stops in 200 markets, which then trade. It gives the time from the
// move until none rests, the elections, and the longest wait for a signature of the urgent orders that come one after another meanwhile.
func BenchmarkFiring(b *testing.B) {
	b.Run("plain", func(b *testing.B) { timeFiring(b, false) })
	b.Run("guarded", func(b *testing.B) { timeFiring(b, true) })
}

func timeFiring(b *testing.B, guard bool) {
	const traders, gas, pollPeriod = 400_000, 145_000, 25 * time.Millisecond
	layout := devnet.Layout{Stores: *firedStores, Keys: 16, Guard: guard, Models: []string{"base"}}
	started := devnettest.Start(b, devnet.Options{Binary: *queuedNodes, Layout: layout})
	ctx, info := b.Context(), started.Info()
	api, u := must.Get(client.New(client.Config{URLs: info.API, Token: info.Token})), user{info: info}
	defer api.Close()
	config := load.Config{Seed: uint64(time.Now().UnixNano()), Chains: []uint64{u.chainID()}, Traders: traders, Gas: gas}
	must.Do(b, must.Get(load.New(config, api, unrecorded{})).Rest(ctx, *firedStops, *firedStops))
	time.Sleep(10 * time.Second) // For the book's checkpoints.
	before := must.Get(api.Status(ctx)).Shards[0]
	b.ReportMetric(largestStore(info), "resting-GiB")

	must.Get(must.Get(simchain.NewControl(info.Chains[0].Control)).MineOutside(ctx, simchain.Outside{To: perps.Address, Data: load.Crash()}))
	moved, fired := time.Now(), make(chan time.Duration)
	go func() {
		for status, err := api.Status(ctx); ctx.Err() == nil && (err != nil || status.Shards[0].Leader == "" || status.Counts.Waiting > 0); status, err = api.Status(ctx) {
			time.Sleep(pollPeriod)
		}
		fired <- time.Since(moved)
	}()
	if *firedKill != 0 { // Kill waits while the kernel frees the store's memory, which may take a second.
		defer time.AfterFunc(*firedKill, func() { must.Succeed(started.Kill(before.Leader)) }).Stop()
	}
	var longest time.Duration
	for n := 0; time.Since(moved) < *firedWatch; n++ {
		urgent, since := u.trade(fmt.Sprint("urgent-", n)), time.Now()
		urgent.Priority = client.Urgent
		must.Get(api.Submit(ctx, &urgent))
		longest = max(longest, must.Get(api.Wait(ctx, urgent.Key, client.Sent)).Attempts[0].At.Sub(since))
		time.Sleep(pollPeriod)
	}
	b.ReportMetric((<-fired).Seconds(), "fired-s")
	b.ReportMetric(longest.Seconds(), "longest-wait-s")
	b.ReportMetric(float64(must.Get(api.Status(ctx)).Shards[0].Term-before.Term), "elections")
	b.ReportMetric(largestStore(info), "queued-GiB")
}

type unrecorded struct{}

func (unrecorded) Intend(string, time.Time) {}
