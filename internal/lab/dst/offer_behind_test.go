package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// The sound call's first attempt is never mined, as when a relay has dropped it for its age. So it misses a block after the no-op, and is raised.
func TestACallThatWaitedBehindAStuckOneDoesNotRaiseTheOffer(t *testing.T) {
	pacedScenario(t, publicPool, 100*time.Millisecond, func(w *world, c *modelChain) {
		stuck := w.newOrder(c, 0)
		stuck.Call, stuck.Once = w.call(trap, 0, anyPrice), true
		w.submit(stuck)
		w.awaitState(order.Sent, stuck)
		behind := w.send(c)
		w.awaitAttempts(behind, 1)
		lost := w.order(behind).Attempts[0].Hash
		c.shunned = func(tx *transaction) bool { return tx.hash == lost }
		w.run(30 * time.Second)
		w.confirms(behind)
		require(len(w.order(behind).Attempts) > 1, "the call behind it was not raised")
		later := w.send(c)
		w.confirms(later)
		before, after := w.order(behind).Attempts[0].Fees.Tip, w.order(later).Attempts[0].Fees.Tip
		require(after <= before, "the offer rose from %d to %d, though miners take any tip", before, after)
	}, relays(1))
}
