package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug823ADeclaredMemberThatOneAheadMakesDearerLosesNoTryInAnElection(t *testing.T) {
	knownbug.Expect(t, 823, "it has lost a try")
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		c.gasInHand = dearGas
		w.run(2 * time.Second)
		c.shunned = everything
		head, behind := w.newOrder(c, 0), dear(w.newOrder(c, 0))
		w.submit(head, behind)
		w.awaitAttempts(head, 1)
		w.replaceLeaderAfter(100 * time.Millisecond)
		w.run(2 * time.Second)
		c.shunned = nil
		w.await("its end", func() bool { return w.order(behind).State == order.Failed || w.order(behind).State == order.Confirmed })
		o := w.order(behind)
		require(o.State == order.Confirmed, "it has lost a try: %+v", o.Failure)
	}, guarded, declared)
}
