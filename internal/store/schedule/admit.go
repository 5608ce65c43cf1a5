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
	// ReserveFrom is the part of a bound past which a tag may add only fewTickets orders in each rationPeriod.
	// An order counts once more for each rationBytes of its size.
	ReserveFrom  = 0.9
	rationPeriod = time.Minute
	rationBytes  = 16 << 10
	// A bound stretches by one part in stretch for a token that has none of what is used.
	stretch = 10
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

// Excess counts the due orders that are past their chain's max_queued.
func (s *Scheduler) Excess() (count int) {
	for _, c := range s.chains {
		count += max(c.Queued()-c.setAside()-s.tuning.MaxQueued, 0)
	}
	return count
}

// Used returns the part of a bound that is used, for a token that has own of the total. A token that has it all stops at the
// bound. Whoever has less than it still has room then.
func Used(total, own, bound int) float64 {
	return float64(stretch*total+min(own, total)) / (float64(bound) * (stretch + 1))
}

// Ration shares out the end of a bound on orders that are too many to count by tag. The zero Ration is ready for use.
type Ration struct {
	added map[order.TagHash]int
	until time.Duration
}

// Take reports whether an order may be accepted when this part of the bound is used, and counts it if so.
func (r *Ration) Take(spec *order.Spec, used float64, now time.Duration) bool {
	if used < ReserveFrom {
		return true
	}
	if now >= r.until {
		r.added, r.until = map[order.TagHash]int{}, now+rationPeriod
	}
	added := r.added[tagOf(spec)] + 1 + spec.Msgsize()/rationBytes
	if used >= 1 || spec.Priority == order.Low || added > fewTickets {
		return false
	}
	r.added[tagOf(spec)] = added
	return true
}
