package schedule

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// An order that waits for its source is tried again after a share of the time that it has waited, within bounds.
	sourceNapShare, maxSourceNap = 2, time.Second
	// The wait is the order's last check after sourceShownAfter, and a warning after sourcePatience.
	sourceShownAfter, sourcePatience = 200 * time.Millisecond, 5 * time.Second
)

// unfed is the latest sign that an order has waited long for its source.
type unfed struct {
	at  time.Duration
	why string
}

// awaitSource sets an order aside whose source gives no bytes, or no new ones.
func (s *Scheduler) awaitSource(t *Ticket, block uint64, why string, r *rulings) {
	now := s.now.Monotonic
	t.unfedAt = cmp.Or(t.unfedAt, now)
	waited := now - t.unfedAt
	s.sleep(t, nap{reason: wire.ForSource, until: now + min(max(waited/sourceNapShare, firstNap), maxSourceNap)})
	if waited >= sourceShownAfter {
		s.show(t, block, order.Failure{Detail: why}, r)
	}
	if waited >= sourcePatience {
		t.chain.unfed = unfed{now, why}
	}
}

// Unfed returns why one order has long been waiting for its source, or "" if none has.
func (c *Chain) Unfed(now time.Duration) string {
	if now-c.unfed.at > sourcePatience {
		return ""
	}
	return c.unfed.why
}
