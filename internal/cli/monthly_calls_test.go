package cli

import (
	"testing"
	"time"
)

// The measured figures are from the model of Base, with three endpoints.
func TestAMonthsCallsAreNoFewerThanWereMeasured(t *testing.T) {
	for rate, measured := range map[float64]float64{0: 24e6, 2: 184e6, 23: 1162e6} {
		all := workload{blockTime: 200 * time.Millisecond, shards: 1, endpoints: 3, ordersPerSecond: rate}.expenses()
		if said := all[len(all)-1].calls; said < measured || said > 2*measured {
			t.Errorf("at %g orders a second it says %.0f calls, and %.0f were measured", rate, said, measured)
		}
	}
}
