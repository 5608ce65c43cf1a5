package endpoint

import (
	"math"
	"time"
)

// A block's age is counted by this machine's clock and by the time that the stores agree on, and the greater holds.
// A clock that is behind would otherwise take old blocks for current ones, and its executor would get every lane.

// agreedTimeLasts is how long a reading of that time stands against later ones that make it earlier. Those may only have been long on their way.
const agreedTimeLasts = 2 * time.Second

// agreedTime says that the true time was at least earliest, at a moment. It is zero until the stores have said so.
type agreedTime struct{ earliest, at time.Time }

// TimeIs takes the earliest that the true time can now be. It reports whether that is news, and Review must follow.
func (s *Set) TimeIs(earliest, now time.Time) (news bool) {
	known := &s.agreedTime
	if known.at.IsZero() {
		*known = agreedTime{earliest, now}
		return true
	}
	gain := earliest.Sub(known.earliest) - now.Sub(known.at)
	if gain < 0 && now.Sub(known.at) < agreedTimeLasts {
		return false
	}
	*known = agreedTime{earliest, now}
	return gain.Abs() > grace
}

// born returns the latest moment at which a block can have been made.
func (s *Set) born(block *sighting) time.Time {
	if s.agreedTime.at.IsZero() {
		return block.born
	}
	return earlier(block.born, s.agreedTime.at.Add(endOfSecond(block.Time).Sub(s.agreedTime.earliest)))
}

// endOfSecond allows for a timestamp's being rounded down.
func endOfSecond(timestamp uint64) time.Time {
	return time.Unix(int64(min(timestamp, math.MaxUint32))+1, 0)
}
