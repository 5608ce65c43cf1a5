package schedule

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// overhead returns what an order's max_fee must cover beside its call, which may be nil: as in its last try, or else the least.
func (t *Ticket) overhead() *order.Overhead {
	if !t.order.Spec.CountsOverhead || !t.guarded() {
		return nil
	}
	for _, try := range slices.Backward(t.order.Tries) {
		if try.Seat != nil && try.Seat.Overhead != nil && try.Revision == t.order.Spec.Revision {
			return try.Seat.Overhead
		}
	}
	return t.chain.Policy.LeastOverhead(t.order.Spec)
}
