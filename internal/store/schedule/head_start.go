package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Lanes check side by side, so an urgent order that is handed out first may be signed last. When a queue begins to drain after a pause,
// the rest therefore wait until the urgent orders that stood in it are signed. Those that fall due later hold nothing back, or
// a steady flow of them would keep all lanes but one idle. See journal/bug-897-urgent-orders-in-a-slow-check.md.

// A head start follows leastPause without a batch, and lasts longestHeadStart at most.
const leastPause, longestHeadStart = time.Second, 2 * time.Second

type headStart struct {
	// since is when the first batch after the last pause went out, and handedAt when the latest did.
	since, handedAt time.Duration
	// holds is for the batch that is put together next.
	holds bool
}

func (h *headStart) handed(now time.Duration) {
	if h.handedAt == 0 || now-h.handedAt >= leastPause && now-h.since >= longestHeadStart+leastPause {
		h.since = now
	}
	h.handedAt = now
}

func (h *headStart) keepsBack(p order.Priority) bool { return h.holds && p != order.Urgent }

// urgentIsBeingChecked reports whether a queue is to wait for such an order. None waits for a source, or for an order that is known to be slow or failing.
func (c *Chain) urgentIsBeingChecked(now time.Duration) bool {
	if now >= c.headStart.since+longestHeadStart || c.ready() <= vanguardSize {
		return false
	}
	leads := func(t *Ticket) bool {
		return t != nil && t.priority() == order.Urgent && t.state != gone && t.due <= c.headStart.since && t.slow == 0 && !t.failing()
	}
	return leads(first(c.silent)) || slices.ContainsFunc(c.lanes, func(ln *Lane) bool { return ln.batch != nil && slices.ContainsFunc(ln.batch.tickets, leads) })
}
