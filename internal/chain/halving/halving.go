// Package halving learns how large a thing a chain or an endpoint takes, from nothing but what failed and what passed.
//
// If a large thing fails and both its halves pass, the limit is half its size. That may have been chance, so the limit holds
// only for a time and then grows back. It holds for longer each time that it is met again. See journal/halving.md.
package halving

import (
	"math"
	"slices"
	"time"
)

const (
	// None is the size that is allowed while no limit is known.
	None = math.MaxInt
	// A limit that is met again holds lengthening times as long, up to longestHold.
	lengthening, longestHold = 4, 10 * time.Minute
	// A limit is gone once it has doubled so often.
	doublings = 10
)

// Limit is one measure of size, such as bytes. It reads no clock, and is not safe for concurrent use.
type Limit struct {
	// step is how long a new limit holds, and how long it then takes for each doubling.
	step time.Duration
	// failed, unless zero, is the size that was too large. Half of it holds for hold, which ends at until.
	failed      int
	hold, until time.Duration
	// passes has the latest of each size that no later one was as large as, so the largest and oldest is first.
	passes []pass
}

type pass struct {
	size int
	at   time.Duration
}

// New returns a Limit that allows any size. One that it learns holds for step at first.
func New(step time.Duration) Limit { return Limit{step: step} }

// Half returns the larger of a size's halves.
func Half(size int) int { return size - size/2 }

// Most returns the largest size to use now.
func (l *Limit) Most(now time.Duration) int {
	switch {
	case l.failed == 0 || now >= l.until+doublings*l.step:
		return None
	case now < l.until:
		return Half(l.failed)
	}
	return Half(l.failed) << (1 + (now-l.until)/l.step)
}

// Passed takes a thing that got through. One as large as what failed shows that the limit is gone.
func (l *Limit) Passed(size int, now time.Duration) {
	if size >= l.failed {
		l.failed = 0
	}
	l.passes = slices.DeleteFunc(l.passes, func(p pass) bool { return p.size <= size || now-p.at > longestHold })
	l.passes = append(l.passes, pass{size, now})
}

// Took reports whether a thing of at least this size has got through since a time.
func (l *Limit) Took(size int, since time.Duration) bool {
	return slices.ContainsFunc(l.passes, func(p pass) bool { return p.size >= size && p.at >= since })
}

// Halve takes a thing that failed, and whose halves have both passed. It reports whether that has lowered the limit.
// It has not if another as large got through since the given time, for then size was not the cause.
func (l *Limit) Halve(size int, since, now time.Duration) bool {
	if l.Took(size, since) || Half(size) >= l.Most(now) {
		return false
	}
	switch {
	case l.failed == 0 || now >= l.until+longestHold:
		l.hold = l.step
	case now >= l.until:
		l.hold = min(lengthening*l.hold, longestHold)
	}
	l.failed, l.until = size, now+l.hold
	return true
}
