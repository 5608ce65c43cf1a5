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

// takenRoom counts the tickets of a chain that max_queued bounds. Stops are not among them: nobody chooses when those
// fire, and they count against max_waiting as they did at rest.
type takenRoom struct {
	// tickets counts them all, and few, by priority, those among the first fewTickets of their tag.
	tickets int
	few     [order.Priorities]int
	// forbidden wait for the policy, a suspension or a resolver, and unfed for a source.
	forbidden, unfed int
}

// count adds a ticket, or with a sign of -1 takes it off.
func (r *takenRoom) count(t *Ticket, sign int) {
	if t.order.Spec.Trigger != nil {
		return
	}
	if min(t.tag.takenRoom, t.tag.takenRoom+sign) < fewTickets {
		r.few[t.priority()] += sign
	}
	r.tickets, t.tag.takenRoom = r.tickets+sign, t.tag.takenRoom+sign
}

// countNap is count for a ticket's sleep.
func (r *takenRoom) countNap(t *Ticket, sign int) {
	switch {
	case t.order.Spec.Trigger != nil:
	case t.nap.reason == wire.ForPolicy, t.nap.reason == wire.ForSuspension, t.nap.reason == wire.ForAnswer, t.isUnasked():
		r.forbidden += sign
	case t.nap.reason == wire.ForSource:
		r.unfed += sign
	}
}

func (r *takenRoom) due() int { return r.tickets - r.forbidden - r.unfed }

// HasRoom reports whether a due order may be accepted. Once max_queued wait, each higher priority still
// has that much room for the tags that have only a few. Keys without a tag get it only beside a flood, since they may be the flood.
func (s *Scheduler) HasRoom(spec *order.Spec) bool {
	c, most := s.Chain(spec.ChainID), s.tuning.MaxQueued
	queued := c.takenRoom.due()
	if spec.Fetches() { // Nothing else would bound those that wait for a source.
		queued += c.takenRoom.unfed
	}
	if queued < most {
		return true
	}
	own := c.lines[spec.Priority].tags[spec.Share()]
	isSmall := own == nil || own.takenRoom < min(fewTickets, most)
	return spec.Priority != order.Low && isSmall && (c.takenRoom.few[spec.Priority] < most || queued < 2*most && order.Tag(spec.Key) != "")
}

// AsWaiting counts the queued orders that count against max_waiting: stops, those that wait for the policy or for a source,
// and those that are past their chain's max_queued.
func (s *Scheduler) AsWaiting() (count int) {
	for _, c := range s.listed {
		count += c.Queued() - min(c.takenRoom.due(), s.tuning.MaxQueued)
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
	added := r.added[spec.Share()] + 1 + spec.Msgsize()/rationBytes
	if used >= 1 || spec.Priority == order.Low || added > fewTickets {
		return false
	}
	r.added[spec.Share()] = added
	return true
}
