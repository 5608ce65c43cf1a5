package endpoint

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/halving"
)

// sizeStep is how long an endpoint's new limit holds, and how long it then takes for each doubling. Meeting it again costs only a few requests.
const sizeStep = time.Second

// Size is a halving.Limit on one measure of an endpoint's requests. The zero Size allows any.
type Size struct {
	limit halving.Limit
	// origin is when it was first used. The limit's times count from there.
	origin time.Time
}

func (s *Size) at(t time.Time) time.Duration {
	if s.origin.IsZero() {
		s.limit, s.origin = halving.New(sizeStep), t
	}
	return t.Sub(s.origin)
}

// Most returns the largest size to ask for now.
func (s *Size) Most(now time.Time) int { return s.limit.Most(s.at(now)) }

// Passed takes a request that was answered.
func (s *Size) Passed(size int, now time.Time) { s.limit.Passed(size, s.at(now)) }

// Took reports whether one of a size has been answered since shortly before another began.
func (s *Size) Took(size int, began time.Time) bool { return s.limit.Took(size, s.at(began)-sizeStep) }

// Halve takes a request that failed where its halves passed. It reports whether that has lowered the limit.
func (s *Size) Halve(size int, began, now time.Time) bool {
	return s.limit.Halve(size, s.at(began)-sizeStep, s.at(now))
}
