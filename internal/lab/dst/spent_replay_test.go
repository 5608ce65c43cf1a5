package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// The no-op of the order's only try becomes final during a recovery, so the revision that its client replays can never be saved.
func TestAnOrderThatHasHadItsOnlyTryAwaitsNoRevision(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.once, w.checker.replays, c.shunned = true, duringTheRecovery, calls
		spec := w.newOrder(c, 0)
		spec.ExpiresAt = w.wall().Add(3 * time.Second)
		w.submit(spec)
		w.awaitState(order.Included, spec)
		w.goBack(w.mark(), true)
		revised := *spec
		revised.Revision++
		w.submit(&revised)
		w.awaitState(order.Failed, spec)
	}, smallWindow, guarded)
}
