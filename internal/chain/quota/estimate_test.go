package quota

import (
	"testing"
	"time"
)

// Bug 571. Work that is never held back keeps a provider of ten calls a second empty, and most calls are refused.
func TestALimitHoldsWhileMostCallsAreRefused(t *testing.T) {
	for name, flows := range map[string][]float64{"at the limit": {10}, "now and then under it": {10, 10, 8}} {
		var e estimate
		now := time.Unix(1e9, 0)
		for round := range 300 {
			now = now.Add(roundPeriod)
			through := flows[round/5%len(flows)] * roundPeriod.Seconds()
			e.add(tally{through: through, refused: 6 * through}, 1, now)
			if limit := e.limit(now); round > 10 && (limit == 0 || limit > 10 || e.grown(now) > 20) {
				t.Errorf("%s: in round %d the limit is %.0f, and has grown to %.0f", name, round, limit, e.grown(now))
				break
			}
		}
	}
}

// Bug 770.
func TestOneLowMeasurementLowersALimitThatWasKeptToByATenthAtMost(t *testing.T) {
	for flow, want := range map[float64]float64{7000: 9000, 4000: 4000} { // The second is a fall.
		now := time.Unix(1e9, 0)
		e := estimate{found: 10_000, best: 10_000, usual: 10_000, foundAt: now, afterCalm: true, flow: flow, tally: tally{through: flow, refused: flow}}
		if e.measured(1, now); e.found != want {
			t.Errorf("after a flow of %.0f it is %.0f", flow, e.found)
		}
	}
}
