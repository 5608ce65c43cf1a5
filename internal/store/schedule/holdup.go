package schedule

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Holdup says, for a benchmark's trace, why no more of a chain's orders were handed out just now. Where several limits
// are reached, it names the one that is furthest from Kestrel's own choosing.
func (s *Scheduler) Holdup(c *Chain) string {
	u, now := c.survey(), s.now.Monotonic
	switch {
	case c.Queued() == c.out:
		return "no order is due"
	case c.ready() == 0:
		return "the orders wait for other things"
	case !c.wantsLane(u) && c.market.budget(order.Normal) < c.market.Limit:
		return "the budget for the base fee"
	case !c.wantsLane(u):
		return "room in the next blocks"
	case c.paidAt-quotaAhead > now:
		return "the providers' quotas"
	case c.gasWindow.isFull():
		return "the window on simulated gas"
	case c.vanguardRoom(now) <= 0:
		return "the vanguard"
	case c.room(u.working) <= 0:
		return "the window on orders"
	case s.batchLimit(c, u) <= 0:
		return "max_in_flight"
	case !slices.ContainsFunc(c.lanes, func(ln *Lane) bool { return ln != c.reserved && ln != c.express && s.free(ln) }):
		return "a lane with room"
	}
	return "company, or the gap between batches"
}
