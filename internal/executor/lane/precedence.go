package lane

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A member that must be checked again keeps its place: the lower priorities of its batch return to the queue with it.
// Second trials of a gas limit are common, and would starve those, so such a member only keeps them out of the lane's last room.

// lowestToSign returns the lowest priority of a checked batch that may be signed. fillsLane means that its carriers would leave no room.
func lowestToSign(carriers [][]check.Passage, fillsLane bool) order.Priority {
	lowest := order.Low
	for _, members := range carriers {
		for i := range members {
			p := &members[i]
			keepsPlace := p.Unreached || p.Untried && fillsLane
			if keepsPlace && outranks(p.Spec.Priority, lowest) {
				lowest = p.Spec.Priority
			}
		}
	}
	return lowest
}

func outranks(p, other order.Priority) bool {
	rising := []order.Priority{order.Low, order.Normal, order.Urgent}
	return slices.Index(rising, p) > slices.Index(rising, other)
}
