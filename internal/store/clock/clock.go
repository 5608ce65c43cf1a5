// Package clock finds the time on which a majority of a shard's voters agree, so that a wrong clock
// on any minority of them changes nothing.
//
// Each store asks the others for the time. An answer bounds that voter's clock, because it was read
// between the question and the answer. The true time is no earlier than what a majority has passed,
// and no later than what a majority has yet to pass, since every majority has a right clock in it.
// No earlier result bounds a later one, so a wrong clock is forgotten as soon as it is mended.
//
// An Agreement has no goroutines, sockets or clocks, and is not safe for concurrent use.
package clock

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// Tolerance is how far apart clocks may be and still agree.
	Tolerance = time.Second
	// Lifetime is how long a voter's last answer stands in for its clock.
	Lifetime = 10 * time.Second
	// The voters are asked every askPeriod, and every disputedPeriod while there is no agreement.
	askPeriod      = 500 * time.Millisecond
	disputedPeriod = 50 * time.Millisecond
	// Two clocks drift apart by at most one part in driftRatio. NTP slews each by up to 500 ppm.
	driftRatio = 1000
)

// Agreement is one store's knowledge of the voters' clocks. Its durations are on that store's
// monotonic clock.
type Agreement struct {
	self    string
	voters  []string
	answers map[string]answer
	// origin is the monotonic clock's zero by the last agreement. It dates records during a dispute, and decides nothing.
	origin order.Time
	// clocks is scratch space.
	clocks []order.Interval
}

// answer bounds a voter's clock as it stood when the answer came.
type answer struct {
	order.Interval
	at time.Duration
}

func (a answer) advancedTo(now time.Duration) order.Interval {
	age := now - a.at
	return order.Interval{Earliest: a.Earliest.Add(age - age/driftRatio), Latest: a.Latest.Add(age + age/driftRatio)}
}

// New returns the agreement of the store with this name. It disputes the time until it knows the voters.
func New(self string) *Agreement { return &Agreement{self: self, answers: map[string]answer{}} }

// SetVoters names the shard's voters, whether or not they are up.
func (a *Agreement) SetVoters(names []string) { a.voters = names }

// Heard takes a voter's answer.
func (a *Agreement) Heard(voter string, reading *wire.ClockReading, now time.Duration) {
	if reading.AskedAt > now {
		return // An earlier process of this store asked.
	}
	bounds := order.Interval{Earliest: reading.Wall, Latest: reading.Wall.Add(now - reading.AskedAt)}
	// A slow answer says little. It keeps what the last one said, unless it shows that the clock has moved.
	if last, ok := a.answers[voter]; ok {
		known := last.advancedTo(now)
		if both := (order.Interval{Earliest: max(bounds.Earliest, known.Earliest), Latest: min(bounds.Latest, known.Latest)}); both.Earliest <= both.Latest {
			bounds = both
		}
	}
	a.answers[voter] = answer{bounds, now}
}

// Now returns the best reading of the time, given this store's own, and how far it may be wrong.
func (a *Agreement) Now(now time.Duration, own order.Time) (order.Time, order.Margin) {
	clocks, majority := a.known(now, own), len(a.voters)/2+1
	if !agree(clocks, majority) {
		if a.origin != 0 {
			own = a.origin.Add(now)
		}
		return own, order.Margin{Disputed: true}
	}
	slices.SortFunc(clocks, func(a, b order.Interval) int { return cmp.Compare(b.Earliest, a.Earliest) })
	earliest := clocks[majority-1].Earliest
	slices.SortFunc(clocks, func(a, b order.Interval) int { return cmp.Compare(a.Latest, b.Latest) })
	latest := clocks[majority-1].Latest
	best := min(max(own, earliest), latest)
	a.origin = best.Add(-now)
	return best, order.Margin{Before: best.Sub(earliest), After: latest.Sub(best)}
}

// known returns the bounds on each voter's clock that is known.
func (a *Agreement) known(now time.Duration, own order.Time) []order.Interval {
	a.clocks = a.clocks[:0]
	for _, voter := range a.voters {
		if voter == a.self {
			a.clocks = append(a.clocks, order.Interval{Earliest: own, Latest: own})
		} else if last, ok := a.answers[voter]; ok && now-last.at <= Lifetime {
			a.clocks = append(a.clocks, last.advancedTo(now))
		}
	}
	return a.clocks
}

// agree reports whether a majority of clocks lie within Tolerance of each other.
func agree(clocks []order.Interval, majority int) bool {
	return slices.ContainsFunc(clocks, func(first order.Interval) bool {
		near := 0
		for _, c := range clocks {
			if c.Earliest >= first.Earliest && c.Latest <= first.Earliest.Add(Tolerance) {
				near++
			}
		}
		return near >= majority
	})
}

// AskAgainIn returns how long to wait before the voters are next asked.
func AskAgainIn(margin order.Margin) time.Duration {
	if margin.Disputed {
		return disputedPeriod
	}
	return askPeriod
}
