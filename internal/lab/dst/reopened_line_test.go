package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestReopenedSlotsAreFilledWithinAMinute(t *testing.T) {
	scenario(t, idlePool, func(w *world, c *modelChain) {
		specs := w.submitPlain(c, 30)
		w.confirms(specs...)
		for _, spec := range specs {
			c.nodes[0].ghosts[c.seen[w.order(spec).Slot()][0]] = true
		}
		w.undo(c, slices.MinFunc(specs, func(a, b *order.Spec) int { return int(w.order(a).Nonce) - int(w.order(b).Nonce) }), false)
		w.run(time.Minute)
		require(c.head.nonces[0] == w.lane().Next, "%d of %d nonces are used", c.head.nonces[0], w.lane().Next)
	})
}
