package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 896. The checker's auditBlame judges the try.
func TestACallThatNodesHaveDroppedIsNotCharged(t *testing.T) {
	bothRoutes(t, func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		c.nodes[0].swallows, c.shunned, spec.NoRearm = true, calls, true
		w.submit(spec)
		w.awaitState(order.Sent, spec)
		slot := w.order(spec).Slot()
		w.await("a no-op", func() bool { return w.checker.slots[slot].order().InSlot(slot).Newest().Kind == order.Noop })
		c.nodes[0].swallows = false
		w.run(time.Second)
		c.shunned = nil
		w.confirms(spec)
	})
}

// Bug 896. Nodes keep the call only once its lane has been built anew, so that never sees it dropped.
func TestACallThatNodesHaveDroppedIsNotChargedAfterAFailover(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"an election":  func(w *world) { w.leader().kill() },
		"a new holder": func(w *world) { w.holder().kill() },
	} {
		variant(t, name, func(w *world, c *modelChain) {
			spec := w.newOrder(c, 0)
			c.nodes[0].swallows, c.shunned, spec.NoRearm = true, calls, true
			w.submit(spec)
			w.run(24 * time.Second)
			fault(w)
			c.nodes[0].swallows = false
			w.run(3 * time.Second)
			c.shunned = nil
			w.confirms(spec)
		})
	}
}
