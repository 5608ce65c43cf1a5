package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// While a chain's next block is late, every new order comes back as too early. If each asked again after its nap, a busy chain's
// would take all of the leader's time. So only a few do, and the rest wake once an order gets through. See journal/leader-at-30000.md.

// mostScouts is how many orders of a chain take their own naps.
const mostScouts = 64

// scouting is a chain's wait for a block that is as new as its orders. It lasts for mostEarlyNap at most, since its scouts may all have ended.
type scouting struct {
	// since, unless zero, is when the first scout came back.
	since  time.Duration
	scouts int
	// behind are the other orders, some of which may have woken.
	behind []*Ticket
}

// leavesToScouts reports whether an order that has come too early is to wait for others to get through.
func (s *Scheduler) leavesToScouts(t *Ticket) bool {
	w := &t.chain.scouting
	if w.since == 0 || s.now.Monotonic >= w.since+mostEarlyNap {
		s.endScouting(w)
		w.since = s.now.Monotonic
	}
	switch {
	case t.scoutedIn == w.since, t.priority() == order.Urgent, t.order.Spec.Exclusive:
		return false
	case w.scouts < mostScouts:
		w.scouts, t.scoutedIn = w.scouts+1, w.since
		return false
	}
	w.behind = append(w.behind, t)
	return true
}

// noteThrough takes a ticket that has been signed. A scout shows that the block has come, and so does a new order that could have been one.
func (s *Scheduler) noteThrough(t *Ticket) {
	w, spec := &t.chain.scouting, t.order.Spec
	if w.since == 0 || t.batch == nil || t.batch.handedAt <= w.since {
		return
	}
	if t.scoutedIn != 0 || len(spec.Preconditions) > 0 && spec.Trigger == nil && !t.guarded() {
		s.endScouting(w)
	}
}

func (s *Scheduler) endScouting(w *scouting) {
	s.later(w.behind, func(t *Ticket) {
		if t.nap.behindScouts {
			s.enter(t, ready)
		}
	})
	*w = scouting{}
}
