package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug80ReopenedSlotsAreFilledWithinAMinute(t *testing.T) {
	knownbug.Expect(t, 80)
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

func TestOpenBug80ASoleEndpointsInventedRevertIsNotBelieved(t *testing.T) {
	knownbug.Expect(t, 80)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.nodes[0].lie = wrongStatus
		spec := w.submitPlain(c, 1)[0]
		w.run(30 * time.Second)
		require(w.order(spec).State != order.Failed, "a sound order has failed: %+v", w.order(spec).Failure)
		c.nodes[0].lie = ""
	})
}
