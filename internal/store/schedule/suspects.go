package schedule

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A suspect is an order whose call has blocked a lane by itself, and may well do so again. It goes where it blocks the fewest:
// last in its batch, in a lane that then takes only what no other can. See journal/suspects.md.

const (
	// suspectsRest is how long after its no-op a suspect leaves the lanes to others, unless one is spare. It has blocked its own for about as long.
	suspectsRest = 25 * time.Second
	// sparePeriod is how often it looks for a spare lane meanwhile.
	sparePeriod = time.Second
	// yieldsFor is how long it then waits for a batch of its own, since others of a batch may come back for a second check.
	yieldsFor = time.Second
	// blamesFrom is the first version whose tries are unincludable only for their own call.
	blamesFrom = 7
)

// blockedAt returns when the last no-op was signed that an order's present call had brought on itself, or zero.
func blockedAt(o *order.Order) (at order.Time) {
	for i := range o.Tries {
		try := &o.Tries[i]
		alone := try.Seat == nil || try.Seat.Members == 1
		if alone && try.Failure.Reason == order.Unincludable && try.SignedIn >= blamesFrom && try.Revision == o.Spec.Revision {
			at = max(at, try.Attempts[len(try.Attempts)-1].At)
		}
	}
	return at
}

func (t *Ticket) isSuspect() bool { return blockedAt(t.order) != 0 }

// holdsSuspect reports whether such a call is unmined in the lane.
func (ln *Lane) holdsSuspect() bool { return ln.state.Mined < min(ln.suspectUntil, ln.state.Next) }

// rests reports whether an order is a suspect that is not to block a lane yet. The scheduler's own clock bounds that, should the stores' be wrong.
// Suspects that took turns would leave a lane no time, so it rests after another's try too while other orders are ready.
func (s *Scheduler) rests(t *Ticket, ln *Lane) bool {
	at := blockedAt(t.order)
	if at == 0 {
		return false
	}
	if s.now.Wall >= at.Add(suspectsRest) || s.now.Monotonic >= t.checkableSince+suspectsRest {
		if at = s.now.Wall; s.now.Monotonic >= ln.owedUntil || t.chain.ready() <= 1 {
			return false
		}
	}
	hurried := t.priority() == order.Urgent || t.order.ExpiredAt(at.Add(2*suspectsRest))
	return !hurried && (t.order.Spec.Signer != nil || !ln.isSpare())
}

func (s *Scheduler) rest(t *Ticket) {
	wait := sparePeriod
	if left := blockedAt(t.order).Add(suspectsRest).Sub(s.now.Wall); left > 0 {
		wait = min(wait, left)
	}
	s.sleep(t, nap{reason: wire.ForLane, cause: order.ByEarlierTry, until: s.now.Monotonic + wait})
}

// isSpare reports whether half of the lanes that any order may use would go on without this one.
func (ln *Lane) isSpare() bool {
	shared, others := 0, 0
	for _, other := range ln.chain.lanes {
		if other.NamedOnly || other.Treasury {
			continue
		}
		if shared++; other != ln && other.working() && !other.holdsSuspect() && (other.batch == nil || !other.batch.endsInSuspect) {
			others++
		}
	}
	return 2*others >= shared
}

// keepForLast sets a suspect apart until the rest of the batch is chosen. Of several, the one that has waited longest gets the place.
func (s *Scheduler) keepForLast(f *filling, t *Ticket) {
	if f.last == nil {
		f.limit--
	}
	if f.last == nil || t.priority() == f.last.priority() && blockedAt(t.order) < blockedAt(f.last.order) {
		f.last = t
	}
	s.setApart(f, t)
}

// offerLast gives it the place that was kept.
func (s *Scheduler) offerLast(f *filling) {
	t := f.last
	if t == nil || t.state != ready && t.nap.lane != f.lane {
		return
	}
	t.yieldsUntil = cmp.Or(t.yieldsUntil, s.now.Monotonic+yieldsFor)
	if len(f.items) == 0 || s.now.Monotonic >= t.yieldsUntil {
		f.limit, f.closing = len(f.items)+1, true
		s.offer(f, t, true)
		f.endsInSuspect = t.state == inHand
		s.putBack(f)
	}
}
