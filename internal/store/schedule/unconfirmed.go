package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An order whose failure awaits its cross-check is checked again each second, in case that was lost or the order now passes.
// Behind a rate limit cross-checks fall behind, and those checks would take the whole quota. They are the oldest, so they would go first.

const (
	// longestRecheck is about as long as a cross-check that has been asked for may take.
	longestRecheck = 30 * time.Second
	// giveWayFor is how long such an order then waits before it looks again.
	giveWayFor = time.Second
	// revertGivesWay is the longest that an order that has reverted lets others pass, while checks and not blocks are short of room.
	revertGivesWay = 15 * time.Second
)

// givesWay reports whether the next check of an order that keeps failing is put off. room is how many orders the lane can take.
// A stop awaits no cross-check: its round of the addresses ends by itself, and until then nothing sifts it.
func (t *Ticket) givesWay(room int, now time.Duration, wall order.Time) bool {
	if t.order.Spec.Trigger != nil {
		return false
	}
	c, f := t.chain, &t.failures
	overdue := now - f.RetryAt
	switch scarce := room < cheapBatch && c.ready() > room; f.Strength {
	case evidence.Unconfirmed:
		thinned := c.sleeping[wire.ForCheck] > cheapBatch && overdue < min(2*(f.RetryAt-f.Since), longestRecheck)
		return thinned || (scarce || c.ready() > cheapBatch) && overdue < setAsideFor
	case evidence.Lone, evidence.Old:
		// It may be sound, so it must not lose its priority or run out of time.
		hurried := t.order.Spec.Priority == order.Urgent || t.order.ExpiredAt(wall.Add(revertGivesWay))
		return scarce && !hurried && !c.backlog && len(t.reverts) > 0 && t.backTo == nil && overdue < revertGivesWay
	}
	return false
}
