package bench

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// runSmall runs a case at a size that any machine carries. It asserts no speed.
func runSmall(t *testing.T, o Options) *Result {
	t.Helper()
	o.Seed, o.Rate, o.Seconds, o.Dir, o.Progress = new(uint64(1)), 60, 3, t.TempDir(), t.Output()
	if strings.HasPrefix(o.Case, "C") {
		o.Rate, o.Seconds = 0, 10
	}
	if strings.HasPrefix(o.Case, "R") {
		o.Rate, o.Seconds = 0, 0
	}
	if o.Cluster == "" {
		o.Binary, o.Layout.Shape = devnettest.Binary(t), "small"
	}
	result, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	timedOrders := !strings.HasPrefix(o.Case, "R") // A cascade has only stops.
	if result.Err() != nil || result.Never > 0 || result.Transactions == 0 || timedOrders && (result.Orders == 0 || result.ReadyP50 <= 0 || result.RPCCallsPerOrder <= 0) {
		t.Fatalf("%s", result)
	}
	for _, g := range result.Goals {
		if g.Value == nil {
			t.Errorf("%s was not measured", g.Goal)
		}
	}
	if left, _ := os.ReadDir(o.Dir); len(left) > 0 {
		t.Errorf("it left %v behind", left)
	}
	return result
}

func TestAWipedStoreRegainsTheStoredKeys(t *testing.T) {
	t.Parallel()
	r := runSmall(t, Options{Case: "catch-up", StoredKeys: 200_000})
	// The log alone would give it a quarter.
	if r.Figures["disk_regained"] < 0.6 {
		t.Errorf("%s", r)
	}
}

func TestSteadyLoadOnFilledStores(t *testing.T) {
	t.Parallel()
	r := runSmall(t, Options{Case: "T9", StoredKeys: 5000, Layout: devnet.Layout{Shards: 2, Stores: 1}})
	if r.Verdicts[audit.Confirmed]+r.RightlyFailed != 180 || r.FailedUnplanned > 0 || r.Roles[devnet.RoleExecutor].PeakMiB == 0 {
		t.Errorf("%s", r)
	}
}

func TestACutOffLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	r := runSmall(t, Options{Case: "T3", Only: []string{"store-leader-cut-off"}})
	if len(r.Parts) != 1 || r.Parts[0].Elections == 0 || r.Parts[0].Figures["whole_again_ms"] == Forever {
		t.Errorf("%s", r)
	}
}

func TestAFloodIsHeldAgainstTheIdealSender(t *testing.T) {
	t.Parallel()
	r := runSmall(t, Options{Case: "C2", Only: []string{"async"}, Orders: 25, Market: "steady"})
	s := r.Standings[0]
	if len(r.Standings) != 1 || s.Lost > 0 || s.UrgentOrders == 0 || s.IdealWait <= 0 || s.CostRatio <= 0 || r.Figures["time_ratio"] != s.TimeRatio {
		t.Errorf("%s", r)
	}
}

func TestACascadeOnTheVenueLandsThroughOrdinaryProviders(t *testing.T) {
	t.Parallel()
	r := runSmall(t, Options{Case: "R1", Only: []string{"direct"}, Models: []string{"base"}, Orders: 40, Market: "steady"})
	if s := r.Standings[0]; s.Orders != 40 || s.Lost > 0 || s.PerS <= 0 || s.RateShare <= 0 || *s.FirstSent <= 0 || s.RPCCallsPerOrder <= 1 {
		t.Errorf("%s", r)
	}
}

func TestSidecarsShareTheLoadOnAnExistingCluster(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{})
	var sidecars []string
	for _, file := range []string{cluster.Info().Config, filepath.Join(cluster.Dir(), "cluster.json")} {
		s, err := describeCluster(file)
		if err != nil {
			t.Fatal(err)
		}
		url, stop, err := serve(anyLoopbackPort, (&sidecar{site: s, finish: func() {}}).handler())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(stop)
		sidecars = append(sidecars, url)
	}
	stranger := &site{info: devnet.Info{Token: "another"}}
	if _, err := stranger.dial(t.Context(), sidecars[0]); err == nil {
		t.Error("a sidecar served someone with another token")
	}
	r := runSmall(t, Options{Case: "T1", Cluster: cluster.Info().Config, Witnesses: sidecars[:1], Loaders: sidecars})
	if r.Submits.Offered != 180 || r.Verdicts[audit.Confirmed]+r.RightlyFailed != 180 || r.Roles[devnet.RoleStore].Nodes != 3 {
		t.Errorf("%s", r)
	}
}

func TestWaitsAreCorrectedForAChainsClock(t *testing.T) {
	r := &run{site: &site{witnesses: map[uint64]*remote{1: {ahead: time.Second}}}}
	report := &audit.Report{Orders: confirmedAfter(2, func(int64) int64 { return 1005 * milli })}
	report.Orders[1].Includable = 0
	r.correctClocks(report)
	if w := orders(report.Orders).waits(timed); w.ReadyP50 != 5 || w.Never != 1 {
		t.Errorf("%+v", w)
	}
}

func TestAClusterWhoseChainIsDownIsRefusedBeforeAnyLoad(t *testing.T) {
	t.Parallel()
	// One server plays the API, and a chain that answers nothing.
	var submissions atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/status":
			_ = json.MarshalWrite(w, client.Status{Now: time.Now(), Shards: []client.Shard{{Leader: "store-1"}}})
			return
		case "/v1/orders", "/v1/orders/batch":
			submissions.Add(1)
		}
		panic(http.ErrAbortHandler)
	}))
	defer server.Close()
	running := must.Get(simchain.Start(simchain.Default(9001), t.TempDir()))
	defer func() { must.Do(t, running.Close()) }()
	info := devnet.Info{API: []string{server.URL}, Token: "token", Chains: []devnet.Chain{
		{ChainID: 9001, Control: running.URLs()[0], DataDir: t.TempDir()},
		{ChainID: 9002, Control: server.URL, DataDir: t.TempDir()},
	}}
	file := filepath.Join(t.TempDir(), "cluster.json")
	must.Do(t, os.WriteFile(file, must.Get(json.Marshal(info)), 0o600))
	_, err := Run(t.Context(), Options{Case: "T1", Cluster: file, Rate: 60, Seconds: 3, Dir: t.TempDir(), Progress: t.Output()})
	if err == nil || !strings.Contains(err.Error(), "chain 9002 does not answer") || submissions.Load() > 0 {
		t.Errorf("after %d submissions: %v", submissions.Load(), err)
	}
}
