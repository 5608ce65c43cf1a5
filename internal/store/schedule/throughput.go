package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// The chain's gas is one bound on how fast a queue drains. The other is how fast orders can be checked and signed, which
// quotas, processors and key stores all limit. That is measured, over the time in which the gas would have let more go.

const (
	// throughputMemory is the most time over which it is averaged, and shortestSample the least that shows it.
	throughputMemory, shortestSample = 8 * time.Second, 500 * time.Millisecond
	// findingTime is how long a backlog may take to find the endpoints' quotas. What is measured until then is soon forgotten.
	findingTime = 6 * time.Second
	// longestDry is how long orders may wait with none signed before no time is promised.
	longestDry = 3 * time.Second
	// A queue is backed up once it has waited backedUpAfter for checks and signatures, and would take backedUpFor to drain.
	backedUpAfter, backedUpFor = 5 * time.Second, 10 * time.Second
)

// throughput is how a chain's orders have been signed since its queue was last empty.
type throughput struct {
	sampledAt time.Duration
	// signed orders took so many seconds of waiting for lanes. Both fade.
	signed, seconds float64
	// waited is all such waiting, and dry that since the last order was signed.
	waited, dry time.Duration
}

// note counts an order that has been signed.
func (f *throughput) note() { f.signed, f.dry = f.signed+1, 0 }

func (f *throughput) memory() time.Duration {
	return min(max(f.waited-findingTime, 3*shortestSample), throughputMemory)
}

func (c *Chain) sampleThroughput(now time.Duration) {
	f := &c.throughput
	elapsed := min(now-f.sampledAt, shortestSample)
	if c.ready()+c.out+c.quarantine.count == 0 {
		*f = throughput{sampledAt: now}
		return
	}
	fade := math.Exp(-elapsed.Seconds() / f.memory().Seconds())
	f.sampledAt, f.signed, f.seconds = now, fade*f.signed, fade*f.seconds
	if c.quarantine.count > 0 || c.ready() > 0 && (c.OnlyUrgent || c.waitsForLanes()) {
		f.seconds, f.waited, f.dry = f.seconds+elapsed.Seconds(), f.waited+elapsed, f.dry+elapsed
	}
}

func (c *Chain) waitsForLanes() bool {
	u := c.survey()
	return slices.ContainsFunc(serviceOrder[:], func(p order.Priority) bool { return c.lines[p].ready > 0 && c.serves(p, u) })
}

// timeFor returns how long so many orders take to be checked and signed. It reports false while none is.
func (f *throughput) timeFor(orders int) (_ time.Duration, known bool) {
	switch {
	case f.seconds < shortestSample.Seconds():
		return 0, true
	case f.dry >= longestDry || f.signed == 0:
		return 0, false
	}
	return time.Duration(float64(orders) * f.seconds / f.signed * float64(time.Second)), true
}

// BackedUp reports whether orders pile up because they cannot be checked and signed as fast as the chain would take
// them. It also returns how many wait, and how many are signed in a second.
func (c *Chain) BackedUp() (backedUp bool, orders int, perSecond float64) {
	f, orders := &c.throughput, c.ready()+c.quarantine.count
	mostly := f.seconds >= f.memory().Seconds()/4
	if f.waited < backedUpAfter || !mostly || !c.sharedLaneWorks() {
		return false, 0, 0
	}
	drain, known := f.timeFor(orders)
	return drain >= backedUpFor || !known && orders >= cheapBatch, orders, f.signed / f.seconds
}
