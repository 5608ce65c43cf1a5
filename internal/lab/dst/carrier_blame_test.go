package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 1112. Each try has a carrier of its own, which has had no earlier one.
func TestAGuardedCallThatIsBlamedOnlyOnALaterTryEnds(t *testing.T) {
	ends := func(w *world, spec *order.Spec, meanwhile func()) {
		w.submit(spec)
		for end := w.now + 10*time.Minute; w.now < end && !w.order(spec).Ended(); w.run(10 * time.Second) {
			meanwhile()
		}
		require(w.order(spec).Ended(), "it is open after %d tries", len(w.order(spec).Tries))
		w.fails(order.Unincludable, spec)
	}
	t.Run("in the only lane behind a relay", func(t *testing.T) {
		scenario(t, publicPool, func(w *world, c *modelChain) {
			spec := w.newOrder(c, 0)
			c.shunOnEveryTry(spec)
			ends(w, spec, func() { w.submitPlain(c, 1) })
		}, guarded, relays(1))
	})
	t.Run("if one of two nodes refuses it", func(t *testing.T) {
		scenario(t, publicPool, func(w *world, c *modelChain) {
			twoNodes(w, c)
			c.feeCapped, c.shunned = c.nodes[0], calls
			ends(w, w.newOrder(c, 0), func() {})
			c.feeCapped = nil
		}, guarded)
	})
}
