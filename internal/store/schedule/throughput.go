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
	// learningTime is when that has faded enough for a time to be promised.
	learningTime  = findingTime + 3*shortestSample/2
	steadyMemory  = 20 * time.Second
	signedSeconds = 15
	// learningOrders is how many must have been signed too. Behind a tiny quota, the first few say little of the pace.
	learningOrders = 56
	// longestDry is how long orders may wait with none signed before no time is promised.
	longestDry = 3 * time.Second
	// A queue is backed up once it has waited backedUpAfter for checks and signatures, and would take backedUpFor to drain.
	backedUpAfter, backedUpFor = 5 * time.Second, 10 * time.Second
)

// throughput is how a chain's orders have been signed since its queue was last empty.
type throughput struct {
	sampledAt time.Duration
	// steady is recent until the pace is learnt, and then has steadyMemory, so that one lull does not swing a promise.
	recent, steady signing
	// waited is all such waiting, and dry that since the last order was signed.
	waited, dry time.Duration
	// orders counts all that have been signed.
	orders int
	// age counts all time, and busy that in which orders waited for lanes or were with them.
	age, busy time.Duration
	// signed counts the orders of this second, and of those before. It outlasts an empty queue, since other shards then take over that pace.
	signed [signedSeconds + 1]int
}

// signing is how many orders took how many seconds of waiting for lanes. Both fade.
type signing struct{ orders, seconds float64 }

func (s *signing) pass(elapsed, waited, memory time.Duration) {
	fade := math.Exp(-elapsed.Seconds() / memory.Seconds())
	s.orders, s.seconds = fade*s.orders, fade*s.seconds+waited.Seconds()
}

// note counts an order that has been signed.
func (f *throughput) note() {
	f.recent.orders, f.steady.orders, f.dry = f.recent.orders+1, f.steady.orders+1, 0
	f.orders++
	f.signed[0]++
}

func (f *throughput) isLearnt() bool { return f.waited >= learningTime && f.orders >= learningOrders }

func (f *throughput) memory() time.Duration {
	return min(max(f.waited-findingTime, 3*shortestSample), throughputMemory)
}

func (c *Chain) sampleThroughput(now time.Duration) {
	f := &c.throughput
	elapsed := min(now-f.sampledAt, shortestSample)
	if passed := min(int(now/time.Second-f.sampledAt/time.Second), len(f.signed)); passed > 0 {
		copy(f.signed[passed:], f.signed[:])
		clear(f.signed[:passed])
	}
	if c.ready()+c.out+c.quarantine.count == 0 {
		*f = throughput{sampledAt: now, signed: f.signed}
		return
	}
	var waited time.Duration
	if c.quarantine.count > 0 || c.ready() > 0 && (c.OnlyUrgent || c.waitsForLanes()) {
		waited = elapsed
	}
	if waited > 0 || c.out > 0 {
		f.busy += elapsed
	}
	f.recent.pass(elapsed, waited, f.memory())
	if f.steady.pass(elapsed, waited, steadyMemory); !f.isLearnt() {
		f.steady = f.recent
	}
	f.sampledAt, f.age, f.waited, f.dry = now, f.age+elapsed, f.waited+waited, f.dry+waited
}

func (c *Chain) waitsForLanes() bool {
	u := c.survey()
	return slices.ContainsFunc(serviceOrder[:], func(p order.Priority) bool { return c.lines[p].ready > 0 && c.serves(p, u) })
}

// flows reports false while orders wait and none is signed.
func (f *throughput) flows() bool {
	return f.recent.seconds < shortestSample.Seconds() || f.dry < longestDry && f.recent.orders > 0
}

// timeFor returns how long so many orders take to be checked and signed, or zero if too little has been measured.
func (s *signing) timeFor(orders int) time.Duration {
	if s.seconds < shortestSample.Seconds() || s.orders == 0 {
		return 0
	}
	return time.Duration(float64(orders) * s.seconds / s.orders * float64(time.Second))
}

// promise returns how long so many orders take, if gas alone would need byGas. It reports false while that is not known: a pace
// that is measured as quotas are being found can be ten times off.
func (f *throughput) promise(orders int, byGas time.Duration) (_ time.Duration, known bool) {
	bySigning := f.steady.timeFor(orders)
	boundBySigning := bySigning > byGas || f.age < learningTime && f.busy > f.age/2
	return max(byGas, bySigning), f.flows() && (f.isLearnt() || !boundBySigning)
}

// BackedUp reports whether orders pile up because they cannot be checked and signed as fast as the chain would take
// them. It also returns how many wait, and how many are signed in a second.
func (c *Chain) BackedUp() (backedUp bool, orders int, perSecond float64) {
	f, orders := &c.throughput, c.ready()+c.quarantine.count
	mostly := f.recent.seconds >= f.memory().Seconds()/4
	if f.waited < backedUpAfter || !mostly || !c.sharedLaneWorks() {
		return false, 0, 0
	}
	if perSecond = f.recent.orders / f.recent.seconds; !f.flows() {
		return orders >= cheapBatch, orders, perSecond
	}
	return f.recent.timeFor(orders) >= backedUpFor, orders, perSecond
}
