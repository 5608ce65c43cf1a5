package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// noopLimit is how long a slot may block its lane before its no-op is out.
const noopLimit = 30 * time.Second

// reopenedDelay is zero inside the fault model. A confirmed call whose final block was undone can have
// no bump, so if a node will never take its bytes again, it blocks its lane until it gets a no-op.
// Such calls in one lane wait one after another.
func (w *world) reopenedDelay() (delay time.Duration) {
	perLane, counted := map[order.LaneID]time.Duration{}, map[*transaction]bool{}
	for _, c := range w.chains {
		for _, b := range c.onceFinal {
			for ; !c.head.descendsFrom(b); b = b.parent {
				for _, r := range b.receipts {
					dropped := slices.ContainsFunc(c.nodes, func(n *node) bool { return n.ghosts[r.transaction] })
					if dropped && !r.noop() && !r.reverted && r.nonce >= c.head.nonces[keyOf(r.from)] && !counted[r.transaction] {
						lane := order.LaneID{ChainID: c.ID, Signer: r.from}
						counted[r.transaction] = true
						perLane[lane] += noopLimit
						delay = max(delay, perLane[lane])
					}
				}
			}
		}
	}
	return delay
}

func TestReopenedSlotsThatANodeWillNotTakeGetNoopsInTurn(t *testing.T) {
	scenario(t, idlePool, func(w *world, c *modelChain) {
		var specs []*order.Spec
		for range 3 {
			specs = append(specs, w.send(c))
		}
		w.confirms(specs...)
		for _, spec := range specs {
			c.nodes[0].ghosts[c.seen[w.order(spec).Slot()][0]] = true
		}
		require(w.reopenedDelay() == 0, "recovery gets more time inside the fault model")
		w.undo(c, specs[0], false)
		require(w.reopenedDelay() == 3*noopLimit, "three dropped calls get %s", w.reopenedDelay())
	})
}
