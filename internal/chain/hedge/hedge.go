// Package hedge decides when a slow request is repeated elsewhere. It reads no clock and takes no lock.
package hedge

import "time"

const (
	// slowFactor is how many usual round trips make a request slow, and workFactor the same for its units.
	slowFactor, workFactor = 3, 2
	// smallRequest is the most units in a request whose time counts as a round trip.
	smallRequest = 16
	// smoothing is how many samples an average spans.
	smoothing = 8
)

// Limits are a Policy's settings.
type Limits struct {
	// Least and Most bound the delay. A zero Most is no bound.
	Least, Most time.Duration
	// PerUnit is the least time allowed for each unit of a request.
	PerUnit time.Duration
	// Beyond a burst of Burst repeats, one is allowed for every Cost requests that are answered. Requests that
	// hang now and then never use that up. A service that is slow all over does, and is spared the extra load.
	// A zero Cost allows every repeat.
	Cost, Burst int
}

// Policy learns how long one kind of request takes, and rations its repeats.
type Policy struct {
	Limits
	roundTrip, perUnit time.Duration
	debt               int
}

// Delay returns how long a request of so many units may take before it counts as slow.
func (p *Policy) Delay(units int) time.Duration {
	delay := max(p.Least, slowFactor*p.roundTrip) + time.Duration(units)*max(p.PerUnit, workFactor*p.perUnit)
	if p.Most != 0 {
		return min(delay, p.Most)
	}
	return delay
}

// RoundTrip returns how long a small request usually takes, or zero before the first.
func (p *Policy) RoundTrip() time.Duration { return p.roundTrip }

// Took learns from a request that was answered. One that hung counts as twice the delay, so that it
// does not hide the next.
func (p *Policy) Took(d time.Duration, units int) {
	p.debt = max(p.debt-1, 0)
	if p.roundTrip == 0 {
		p.roundTrip = min(d, 2*p.Delay(units))
		return
	}
	d = min(d, 2*p.Delay(units))
	if units <= smallRequest {
		p.roundTrip += (d - p.roundTrip) / smoothing
	} else {
		p.perUnit += (max(d-p.roundTrip, 0)/time.Duration(units) - p.perUnit) / smoothing
	}
}

// Spend reports whether a repeat may be sent, and counts it if so.
func (p *Policy) Spend() bool {
	if p.Cost != 0 && p.debt >= p.Burst*p.Cost {
		return false
	}
	p.debt += p.Cost
	return true
}
