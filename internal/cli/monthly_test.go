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
		{2 * time.Second, 1, 2, 30_000, 0}: {"triggers\t57.0", "in all\t59.6"},
		{2 * time.Second, 1, 2, 0, 0.5}:    {"With 0.5 orders", "orders\t13.0"},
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
