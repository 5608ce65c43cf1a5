package bench

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/audit"
	"github.com/kestrel-perps/kestrel/internal/devnet"
	"github.com/kestrel-perps/kestrel/internal/devnet/devnettest"
)

// runSmall runs a case at a size that any machine carries. It asserts no speed.
func runSmall(t *testing.T, o Options) *Result {
	t.Helper()
	o.Seed, o.Rate, o.Seconds, o.Dir, o.Progress = new(uint64(1)), 60, 3, t.TempDir(), t.Output()
	if o.Cluster == "" {
		o.Binary, o.Layout.Shape = devnettest.Binary(t), "small"
	}
	result, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	if result.Err() != nil || result.Never > 0 || result.Orders == 0 || result.ReadyP50 <= 0 || result.RPCCallsPerOrder <= 0 {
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
