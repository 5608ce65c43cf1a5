package endpoint

import (
	"math"
	"slices"
	"time"
)

// Served asks the endpoints for their heads, beside a check that must be made within maxAge. Its result is the number of the
// newest block that a quorum serves, or a higher one while some have not said. No signature may rest on an older block.
// Each try must call Showed.
//
// The head that was last pushed or polled is not enough: a poll can be a second old, and a subscription can silently stop.
func (s *Set) Served(maxAge time.Duration, now time.Time) *Ballot[uint64, uint64] {
	// Only those that the check waits for can make up its quorum.
	check := s.newRequest(Queries, needSound, nil, now)
	check.limit = maxAge * 3 / 4
	// newest returns the height that a quorum of those reaches.
	newest := func(height func(*Endpoint) uint64, now time.Time) uint64 {
		var heights []uint64
		for _, e := range s.all {
			if e.counts() && check.waitsFor(e, needSound, now) {
				heights = append(heights, height(e))
			}
		}
		if slices.Sort(heights); len(heights) == 0 {
			return math.MaxUint64
		}
		return heights[max(len(heights)-s.quorum(), 0)]
	}
	known := newest(func(e *Endpoint) uint64 { return e.highest.Number }, now)
	b := newBallot(s, Heads, needSound, now, func(votes []vote[uint64], now time.Time) (highest uint64, heard bool, _ progress) {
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
		return min(most, highest), heard, progress{wanting: most > max(supposing(0), known)}
	})
	b.limit, b.keepsSilence = check.limit, func(*Try) bool { return false } // Polls decide that.
	return b
}

// Showed takes a head that e gave to Served, and reports whether it was news.
func (s *Set) Showed(e *Endpoint, header Header, now, wall time.Time) bool {
	if header.Number <= e.highest.Number {
		return false
	}
	if s.report(e, header, now, wall); e.subscribed {
		e.missed++
		s.wake(e)
	}
	s.Review(now)
	return true
}
