package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// No flood of one tag, or of low orders, may take the room that others need to be accepted.

const (
	// fewTickets is how many orders a tag can have and not count as a flood.
	fewTickets = 100
	// Past reserveFrom of a bound, a tag may add only fewTickets resting orders in each rationPeriod.
	reserveFrom  = 0.9
	rationPeriod = time.Minute
)

// HasRoom reports whether a due order may be accepted. Once max_queued wait, each higher priority still
// has that much room for the tags that have only a few.
func (s *Scheduler) HasRoom(spec *order.Spec) bool {
	c := s.Chain(spec.ChainID)
	queued := c.Queued() - c.setAside()
	if spec.Fetches() { // Nothing else would bound those that wait for a source.
		queued += c.sleeping[wire.ForSource]
	}
	if queued < s.tuning.MaxQueued {
		return true
	}
	l := &c.lines[spec.Priority]
	own := l.tags[tagOf(spec)]
	return spec.Priority != order.Low && l.few < s.tuning.MaxQueued && (own == nil || own.tickets < min(fewTickets, s.tuning.MaxQueued))
}

// Ration shares out the end of a bound on orders that are too many to count by tag. The zero Ration is ready for use.
type Ration struct {
	added map[order.TagHash]int
	until time.Duration
}

// Take reports whether an order may be accepted when this part of the bound is used, and counts it if so.
func (r *Ration) Take(spec *order.Spec, used float64, now time.Duration) bool {
	if used < reserveFrom {
		return true
	}
	if now >= r.until {
		r.added, r.until = map[order.TagHash]int{}, now+rationPeriod
	}
	if used >= 1 || spec.Priority == order.Low || r.added[tagOf(spec)] >= fewTickets {
		return false
	}
	r.added[tagOf(spec)]++
	return true
}
