package bench

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// Bug 86. The audit demands the newest block of a check only where it knows this.
func TestABenchmarkTellsItsAuditWhenEndpointsWerePrompt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	result, err := Run(t.Context(), Options{
		Case: "T3", Only: []string{"signer-killed", "rpc-endpoint-paused"}, Seed: new(uint64(1)), Rate: 60, Seconds: 3,
		Dir: dir, Keep: true, Progress: t.Output(), Binary: devnettest.Binary(t), Layout: devnet.Layout{Shape: "small"},
	})
	if err != nil || result.Err() != nil {
		t.Fatal(err, result)
	}
	type fault struct {
		Name string `json:"name"`
		Lags bool   `json:"lags"`
	}
	var record struct {
		Setup struct {
			Prompt bool `json:"prompt"`
		} `json:"setup"`
		Faults []fault `json:"faults"`
	}
	var faults []fault
	for _, file := range must.Get(filepath.Glob(filepath.Join(dir, "*", "record", "run.json"))) {
		record.Setup.Prompt = false
		must.Do(t, json.Unmarshal(must.Get(os.ReadFile(file)), &record))
		if faults = append(faults, record.Faults...); !record.Setup.Prompt {
			t.Errorf("%s does not call the endpoints prompt", file)
		}
	}
	if !slices.Contains(faults, fault{"signer-killed", false}) || !slices.Contains(faults, fault{"rpc-endpoint-paused", true}) {
		t.Errorf("its faults are %+v", faults)
	}
}
