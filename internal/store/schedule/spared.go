package schedule

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A spared member's revert may be a lack of gas that those ahead have caused, and no run has shown how much it then needs.
// So its trial at the head waits until they are mined. See journal/bug-817-made-dearer-by-one-ahead.md.

// awaited is a lane's slots below a nonce.
type awaited struct {
	lane *Lane
	next order.Nonce
}

// pending reports whether they are on their way into a block. No order waits for a lane that is stuck.
func (a awaited) pending() bool {
	return a.lane != nil && a.lane.state.Mined < a.next && (a.lane.working() || a.lane.falters())
}

// revertedBehind takes the verdict on the ith item of a lane's batch, which says nothing of the order itself.
func (b *batch) revertedBehind(ln *Lane, i int, verdict *wire.Verdict) {
	isSigned := func(t *Ticket) bool { return t.state == gone }
	if b.items[i].SparesTrial && verdict.Failure.Reason == order.SimulationReverted && slices.ContainsFunc(b.tickets[:i], isSigned) {
		b.tickets[i].awaits = awaited{ln, ln.state.Next}
	}
}
