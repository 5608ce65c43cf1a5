package chaos

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/turns"
)

// These keep clusters from starving each other, and the tests of other packages.
const coresPerCluster, fewestClusters, mostClusters = 2, 2, 8

// selection is all that a machine with room for only fewestClusters runs, unless it is given timeForAll.
// Every scenario would take it longer than the ten minutes that `go test` allows a package.
var selection = []string{
	"mixed", "paused-leader", "stuck-bump", "restart-pending", "rolling-restart", "store-replace", "restore", "outside-tx-twice", "deep-reorg",
}

// guardedToo are played once more, through a guard.
var guardedToo = []string{"mixed", "lost-journal"}

const timeForAll = 15 * time.Minute

func TestScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("starts clusters")
	}
	t.Cleanup(turns.Take())
	binary := devnettest.Binary(t)
	room := make(chan struct{}, min(max(fewestClusters, runtime.GOMAXPROCS(0)/coresPerCluster), mostClusters))
	deadline, limited := t.Deadline()
	hurried := cap(room) == fewestClusters && limited && time.Until(deadline) < timeForAll
	play := func(scenario string, guard bool) func(*testing.T) {
		return func(t *testing.T) {
			if hurried && !slices.Contains(selection, scenario) {
				t.Skip("on so few cores it needs -timeout 30m")
			}
			t.Parallel()
			room <- struct{}{}
			defer func() { <-room }()
			result, err := Run(t.Context(), Options{
				Dir: t.TempDir(), Scenario: scenario, Layout: devnet.Layout{Guard: guard}, Seed: 1, Duration: 30 * time.Second, Short: true,
				Binary: binary, Failpoints: true, Log: t.Output(),
			})
			if err != nil {
				t.Fatal(err)
			}
			if t.Log("\n", result); !result.OK() {
				t.Errorf("to keep the logs: go run -tags faults ./cmd/kestrel chaos --scenario %s --seed 1 --minutes 0.5 --short --guard=%t", scenario, guard)
			}
		}
	}
	for _, scenario := range guardedToo {
		t.Run(scenario+"-guarded", play(scenario, true))
	}
	for _, scenario := range Scenarios {
		t.Run(scenario.Name, play(scenario.Name, false))
	}
}
