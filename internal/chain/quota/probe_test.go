package quota

import (
	"testing"
	"time"
)

func TestOnlyOneEndpointIsProbedAtATime(t *testing.T) {
	pools, clusters := Pools{}, make([]*cluster, 3)
	for place := range clusters {
		clusters[place] = newCluster(10_000)
		clusters[place].pool = pools.Of(place)
	}
	// run returns how many budgets are then well past the quota.
	run := func() (probed int) {
		for _, c := range clusters {
			if c.run(100 * time.Millisecond); c.pool.limit == 0 || c.pool.limit > 1.1*c.perSecond {
				probed++
			}
		}
		return probed
	}
	for range 50 {
		run()
	}
	for tick := range 1200 {
		if probed := run(); probed > 1 {
			t.Fatalf("after %d s, %d are probed", tick/10, probed)
		}
	}
	for _, c := range clusters {
		c.perSecond *= 10
	}
	for range 500 {
		run()
	}
	for place, c := range clusters {
		if limit := c.pool.estimate.grown(c.now); limit != 0 && limit < 0.8*c.perSecond { // Its turn may just have ended in refusals, and in a moment of easing.
			t.Errorf("endpoint %d has had no turn, and is kept to %.0f", place, limit)
		}
	}
}
