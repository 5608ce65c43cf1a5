package chaos

import (
	"runtime"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
)

// coresPerCluster keeps a small machine from starving every cluster at once.
const coresPerCluster = 4

func TestScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("starts clusters")
	}
	binary := devnettest.Binary(t)
	room := make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/coresPerCluster))
	for _, scenario := range Scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			room <- struct{}{}
			defer func() { <-room }()
			result, err := Run(t.Context(), Options{
				Dir: t.TempDir(), Scenario: scenario.Name, Seed: 1, Duration: 30 * time.Second, Short: true,
				Binary: binary, Failpoints: true, Log: t.Output(),
			})
			if err != nil {
				t.Fatal(err)
			}
			if t.Log("\n", result); !result.OK() {
				t.Errorf("to keep the logs: go run -tags faults ./cmd/kestrel chaos --scenario %s --seed 1 --minutes 0.5 --short", scenario.Name)
			}
		})
	}
}
