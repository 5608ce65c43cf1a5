package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 168.
func TestAnOrderThatNoBlockCouldTakeRaisesNoTip(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.suggestedTip = 1 // So the offer is the least tip, and no trial is due.
		w.run(5 * time.Second)
		w.awaitState(order.Included, w.send(c)) // A block has just been made.
		brief := w.submitTimed(c, 0, blockTime/3)
		w.run(2 * time.Second)
		attempts := w.order(brief).Attempts
		require(len(attempts) == 2 && attempts[1].Kind == order.Noop, "it was not signed and then stopped: %+v", attempts)
		w.confirms(w.flow(c, 2, 2*time.Second)...)
		for _, r := range w.checker.records {
			first := r.order().Attempts[0]
			require(first.Kind != order.Noop && first.Fees.Tip <= attempts[1].Fees.Tip, "the offer has risen: %s begins as a %s at %d", r.key, first.Kind, first.Fees.Tip)
		}
	})
}
