package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestEndpointsThatAlwaysLagLeaveNoGap(t *testing.T) { lineBehindALag(t, time.Minute) }

func TestOpenBug457EndpointsThatBeginToLagLeaveNoGap(t *testing.T) {
	knownbug.Expect(t, 457, "leaves a gap for 1m0s")
	lineBehindALag(t, 0)
}

// lineBehindALag has miners shun a line on 12 s blocks, once every endpoint has been two blocks behind for a time.
func lineBehindALag(t *testing.T, lagged time.Duration) {
	t.Helper()
	pacedScenario(t, publicPool, 12*time.Second, func(w *world, c *modelChain) {
		w.run(3 * c.period)
		c.nodes[0].lag = 2 * c.period
		w.run(lagged)
		c.shunned = calls
		line := []*order.Spec{w.newOrder(c, 0), w.newOrder(c, 0), w.newOrder(c, 0)}
		w.submit(line...)
		w.awaitAttempts(line[2], 1)
		signed := w.now
		w.await("the line's end", func() bool { return c.head.nonces[0] >= 3 })
		require(w.now-signed <= gapLimit, "the line was open for %s", w.now-signed)
		c.shunned, c.nodes[0].lag = nil, 0
		w.confirms(line...)
	})
}
