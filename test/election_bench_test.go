package test_test

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

var (
	queuedStops = flag.Int("queued-stops", 1_000_000, "how many are queued in BenchmarkElectionBesideALongQueue")
	queuedNodes = flag.String("queued-nodes", "", "another build for its nodes, by its absolute path")
)

var residentBytes = regexp.MustCompile(`(?m)^process_resident_memory_bytes (\S+)$`)

// largestStore returns the most memory that a running store has, in GiB.
func largestStore(info devnet.Info) (most float64) {
	for _, node := range info.Nodes {
		if node.Role != devnet.RoleStore {
			continue
		}
		if response, err := http.Get(node.Ops + "/metrics"); err == nil {
			page := must.Get(io.ReadAll(response.Body))
			most = max(most, must.Get(strconv.ParseFloat(string(residentBytes.FindSubmatch(page)[1]), 64))/(1<<30))
			_ = response.Body.Close()
		}
	}
	return most
}

// BenchmarkElectionBesideALongQueue kills the leader beside a book of stops that have fired under a suspension. Urgent orders of the
// same chain then come one after another. It gives the time from the death to the first signature, and the longest wait of the next 20 s.
func BenchmarkElectionBesideALongQueue(b *testing.B) {
	const perBatch, traders = 1000, 40_000
	ctx, chains := b.Context(), []simchain.Config{simchain.Default(simulatedID)}
	started := devnettest.Start(b, devnet.Options{Binary: *queuedNodes, Layout: devnet.Layout{Stores: 3, Keys: 8}, Chains: chains})
	info := started.Info()
	api, u := must.Get(client.New(client.Config{URLs: info.API, Token: info.Token})), user{info: info}
	defer api.Close()
	must.Get(api.Suspend(ctx, client.SuspendInput{Name: "stops", ChainID: simulatedID, Prefix: "stop", Ahead: true}))
	for from := 0; from < *queuedStops; from += perBatch {
		stops := make([]client.Request, min(perBatch, *queuedStops-from))
		for i := range stops {
			stops[i] = u.trade(fmt.Sprintf("stop{%d}%d", (from+i)%traders, from+i))
			stops[i].Preconditions = nil
			stops[i].Trigger = &client.Condition{To: perps.Address, Data: perps.Price(0), Op: client.Lt, Value: client.Int(int64(perps.InitialPrice(0) / 2))}
		}
		for _, result := range must.Get(api.SubmitBatch(ctx, stops)) {
			must.Do(b, result.Err)
		}
	}
	b.ReportMetric(largestStore(info), "resting-GiB")
	control := must.Get(simchain.NewControl(info.Chains[0].Control))
	must.Get(control.MineOutside(ctx, simchain.Outside{To: perps.Address, Data: perps.SetPrice(0, perps.InitialPrice(0)/3)}))
	for must.Get(api.Status(ctx)).Counts.Waiting > 0 {
		time.Sleep(time.Second)
	}
	memory, leader := largestStore(info), must.Get(api.Status(ctx)).Shards[0].Leader

	killed := time.Now()
	must.Do(b, started.Kill(leader))
	var longest time.Duration
	for n, since := 0, killed; time.Since(killed) < 20*time.Second; n, since = n+1, time.Now() {
		urgent := u.trade(fmt.Sprint("urgent-", n))
		urgent.Priority = client.Urgent
		must.Get(api.Submit(ctx, &urgent))
		wait := must.Get(api.Wait(ctx, urgent.Key, client.Sent)).Attempts[0].At.Sub(since)
		if longest = max(longest, wait); n == 0 {
			b.ReportMetric(wait.Seconds(), "first-signed-s")
		}
	}
	b.ReportMetric(longest.Seconds(), "longest-wait-s")
	b.ReportMetric(max(memory, largestStore(info)), "queued-GiB")
}
