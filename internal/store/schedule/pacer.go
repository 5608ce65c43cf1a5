package schedule

import "time"

const (
	// pacerBurst is how many events may follow each other at once after a lull.
	pacerBurst = 8
	// pacerCost is how many intervals of lull pay for one event. So pacing begins at half the rate that it allows.
	pacerCost = 2
)

// Pacer spaces out events that cost much whatever they carry, but only while they are frequent. At a light load,
// waiting would gather nothing but the rest of one bunch.
type Pacer struct {
	// paidAt is when the recent events will have been paid for.
	paidAt time.Duration
}

// After notes an event, and returns how long the next must wait: the interval, or nothing.
func (p *Pacer) After(now, interval time.Duration) time.Duration {
	cost := pacerCost * interval
	owed := min(max(p.paidAt-now, 0)+cost, 2*pacerBurst*cost)
	p.paidAt = now + owed
	if owed < pacerBurst*cost {
		return 0
	}
	return interval
}
