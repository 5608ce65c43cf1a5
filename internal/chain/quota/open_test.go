package quota

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// behindThree returns three endpoints of one chain, each of which has had a backlog for so long.
func behindThree(lasts time.Duration) (clusters []*cluster, run func(time.Duration) [3]float64) {
	pools := Pools{}
	for place := range 3 {
		clusters = append(clusters, newCluster(10_000))
		clusters[place].pool = pools.Of(place)
	}
	run = func(d time.Duration) (flows [3]float64) {
		for range d / roundPeriod {
			for place, c := range clusters {
				_, sum, _ := c.run(roundPeriod)
				flows[place] += sum * roundPeriod.Seconds() / d.Seconds()
			}
		}
		return flows
	}
	run(lasts)
	return clusters, run
}

func TestOpenBug771QuotasThatAreLiftedInABacklogAreSoonOutgrown(t *testing.T) {
	knownbug.Expect(t, 771, "10 s later")
	clusters, run := behindThree(30 * time.Second)
	for _, c := range clusters {
		c.perSecond *= 10
	}
	run(10 * time.Second)
	flows := run(2 * time.Second)
	if slices.Sort(flows[:]); flows[1] < 20_000 { // A check needs two.
		t.Errorf("10 s later, %.0f units a second get through", flows)
	}
}
