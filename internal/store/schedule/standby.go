package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Orders that wait for a source are the oldest, so their retries would stand before every other order while lanes cannot keep up.
// They leave an eighth of a lane's window. The rest stand by outside the line, by priority and then in turn, until such a batch ends.

func (c *Chain) mostRetries() int { return c.laneWindow() - c.laneWindow()/8 }

// isRetry reports whether an order has waited for its source, or has failed with its bytes and may come to.
func (t *Ticket) isRetry() bool {
	return t.unfedAt != 0 || t.failures.Strength != 0 && t.order.Spec.Fetches()
}

// standsBy reports whether an order is a retry that neither a lane nor any other can take now. only, if set, is the one that may send it.
func (s *Scheduler) standsBy(t *Ticket, ln, only *Lane) bool {
	if !t.isRetry() || !cmp.Or(only, ln).swamped(t) {
		return false
	}
	return only != nil || !slices.ContainsFunc(t.chain.lanes, func(other *Lane) bool { return !other.swamped(t) && s.free(other) })
}

func (s *Scheduler) standBy(t *Ticket) {
	s.sleep(t, nap{reason: wire.ForSource, until: s.now.Monotonic + maxSourceNap, sources: sourcesOf(t.order.Spec)})
	t.standingSince = cmp.Or(t.standingSince, s.now.Monotonic)
	t.chain.standby.Set(t)
}

func (t *Ticket) calledSooner(u *Ticket) bool {
	if t.priority() != u.priority() || t.standingSince == u.standingSince {
		return t.servedSooner(u)
	}
	return t.standingSince < u.standingSince
}

// callStandby readies the next batch of them.
func (s *Scheduler) callStandby(c *Chain) {
	for range min(c.standby.Len(), c.mostRetries()) {
		s.enter(first(c.standby), ready)
	}
}
