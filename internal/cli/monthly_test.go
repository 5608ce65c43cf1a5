package cli

import (
	"strings"
	"testing"
	"time"
)

func TestAMonthsCallsGrowWithTheBookTheRateAndTheShards(t *testing.T) {
	for w, lines := range map[workload][]string{
		{2 * time.Second, 1, 2, 0, 0}:      {"following\t2.6 million calls\t1296 million units", "triggers\t0.0", "orders\t0.0", "in all\t2.6"},
		{2 * time.Second, 3, 1, 0, 0}:      {"following\t3.9"},
		{2 * time.Second, 1, 2, 30_000, 0}: {"triggers\t29.0", "in all\t31.6"},
		{2 * time.Second, 1, 2, 0, 0.5}:    {"With 0.5 orders", "orders\t28.5"},
	} {
		var out strings.Builder
		w.print(&out)
		for _, line := range lines {
			if !strings.Contains(out.String(), line) {
				t.Errorf("%+v lacks %q:\n%s", w, line, &out)
			}
		}
	}
}

// The measured figures are from the model of Base, with three endpoints.
func TestAMonthsCallsAreNoFewerThanWereMeasured(t *testing.T) {
	for rate, measured := range map[float64]float64{0: 24e6, 2: 184e6, 23: 1162e6} {
		all := workload{blockTime: 200 * time.Millisecond, shards: 1, endpoints: 3, ordersPerSecond: rate}.expenses()
		if said := all[len(all)-1].calls; said < measured || said > 2*measured {
			t.Errorf("at %g orders a second it says %.0f calls, and %.0f were measured", rate, said, measured)
		}
	}
}
