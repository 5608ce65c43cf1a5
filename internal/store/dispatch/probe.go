package dispatch

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// probe has a lane with nothing to do send a no-op, so that a chain without empty blocks makes one unless it has halted.
// Only one is out at a time, so a halt costs one.
func (l *Leader) probe(c *chainState) {
	var free *laneState
	for _, ln := range c.lanes {
		if first := l.ledger.At(order.Slot{Lane: ln.id, Nonce: ln.state.Mined}); first != nil && first.FillsFence() {
			return
		}
		if free == nil && ln.open() && ln.queue.Health == wire.Healthy && l.ledger.MayProbe(ln.id) {
			free = ln
		}
	}
	if free != nil {
		m := free.header()
		m.Probe = true
		free.holder.Send(&wire.Message{LaneState: m})
	}
}
