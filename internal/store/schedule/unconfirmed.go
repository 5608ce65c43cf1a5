package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An order whose failure awaits its cross-check is checked again each second, in case that was lost or the order now passes.
// Behind a rate limit cross-checks fall behind, and those checks would take the whole quota. They are the oldest, so they would go first.

const (
	// recheckGap is the time that each order that sleeps for a check adds to their wait, up to longestRecheck.
	recheckGap, longestRecheck = 20 * time.Millisecond, 15 * time.Second
	// giveWayFor is how long one of them then waits before it looks again.
	giveWayFor = time.Second
)

// givesWay reports whether the next check of such an order is put off, because they are many or other orders are queueing.
func (t *Ticket) givesWay(now time.Duration) bool {
	if t.failures.Strength != evidence.Unconfirmed {
		return false
	}
	c, overdue := t.chain, now-t.failures.RetryAt
	crowd := time.Duration(c.sleeping[wire.ForCheck]-cheapBatch) * recheckGap
	return overdue < min(crowd, longestRecheck) && crowd > 0 || c.ready() > cheapBatch && overdue < setAsideFor
}
