package dst

import (
	"testing"
	"time"
)

// Another follower would meet the same endpoints, and begin the read again.
func TestAFollowerKeepsItsLeaseWhileOtherExecutorsChecksAreLateToo(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.run(40 * c.BlockTime)
		state := w.leader().running.ledger.Chain(c.ID)
		epoch := state.Epoch
		delay := func(trip time.Duration) {
			for _, n := range c.nodes {
				n.delay = trip
			}
		}
		delay(1500 * time.Millisecond)
		specs := w.submitPlain(c, 60)
		w.run(1200 * time.Millisecond)
		delay(0)
		w.confirms(specs...)
		require(state.Epoch == epoch, "the lease moved %d times", state.Epoch-epoch)
	}, threeKeys)
}
