package endpoint

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// Served asks the endpoints for their heads, beside a check that must be made within maxAge. Each try must call Showed.
//
// The head that was last pushed or polled is not enough: a poll can be a second old, and a subscription can silently stop.
func (s *Set) Served(maxAge time.Duration, now time.Time) *Ballot[uint64, chain.Served] {
	s.servedAt = now
	return s.servedBallot(maxAge, now)
}

func (s *Set) servedBallot(maxAge time.Duration, now time.Time) *Ballot[uint64, chain.Served] {
	// Only those that the check waits for can make up its quorum.
	check := s.newRequest(Queries, needSound, nil, now)
	check.limit = maxAge * 3 / 4
	awaited := func(now time.Time) panel {
		return s.all.those(func(e *Endpoint) bool { return e.counts() && check.waitsFor(e, needSound, now) })
	}
	// newest returns the height that a quorum of those reaches.
	newest := func(height func(*Endpoint) uint64, now time.Time) uint64 {
		var heights []uint64
		for _, e := range awaited(now) {
			heights = append(heights, height(e))
		}
		slices.Sort(heights)
		if len(heights) == 0 {
			return math.MaxUint64
		}
		return heights[max(len(heights)-s.quorum(), 0)]
	}
	known := newest(func(e *Endpoint) uint64 { return e.highest.Number }, now)
	b := newBallot(s, Heads, needSound, now, func(votes []vote[uint64], now time.Time) (_ chain.Served, heard bool, _ progress) {
		var highest uint64
		for _, v := range votes {
			if !v.by.wrong() {
				highest, heard = max(highest, v.value), true
			}
		}
		supposing := func(unheard uint64) uint64 {
			return newest(func(e *Endpoint) uint64 {
				if i := slices.IndexFunc(votes, func(v vote[uint64]) bool { return v.by == e }); i >= 0 {
					return votes[i].value
				}
				return unheard
			}, now)
		}
		most := supposing(math.MaxUint64)
		served := chain.Served{Block: min(most, highest)}
		all := awaited(now)
		if len(all) != s.quorum() || len(all) < 2 {
			// Without an endpoint's say the answer is only higher, which costs another check at worst. One that ails may take longer than that.
			isAwaited := func(e *Endpoint) bool {
				return !s.ails(e, now) && !slices.ContainsFunc(votes, func(v vote[uint64]) bool { return v.by == e })
			}
			mayFall := most > max(supposing(0), known)
			return served, heard, progress{wanting: mayFall && (len(votes) < 2 || slices.ContainsFunc(all, isAwaited))}
		}
		// With no endpoint to spare, one whose head is stale sets the quorum's. The check waits for all of these anyway.
		votes = slices.DeleteFunc(slices.Clone(votes), func(v vote[uint64]) bool { return !slices.Contains(all, v.by) })
		if slices.ContainsFunc(votes, func(v vote[uint64]) bool { return v.value < highest }) {
			served.Shown = highest
		}
		return served, len(votes) == len(all), progress{wanting: len(votes) < len(all)}
	})
	b.limit, b.keepsSilence = check.limit, func(*Try) bool { return false } // Polls decide that.
	return b
}

// RoundTrip returns how long a quorum has lately taken to give its heads.
func (s *Set) RoundTrip() time.Duration {
	var room [4]time.Duration
	trips := room[:0]
	for _, e := range s.all {
		if e.counts() {
			trips = append(trips, e.roundTrip())
		}
	}
	slices.Sort(trips)
	if len(trips) == 0 {
		return 0
	}
	return trips[min(s.quorum(), len(trips))-1]
}

// Showed takes a head that e gave to Served, and reports whether it was news.
func (s *Set) Showed(e *Endpoint, header Header, now, wall time.Time) bool {
	if header.Number <= e.highest.Number {
		return false
	}
	s.report(e, header, now, wall)
	if e.subscribed {
		e.missed++
		s.wake(e)
	}
	s.Review(now)
	return true
}
