package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug591ARefusedOrderWithASteadySourceEndsThroughElections(t *testing.T) {
	knownbug.Expect(t, 591, "after the venue has refused it for a minute")
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.source.steady = true
		spec := fed(w.newOrder(c, 0), "prices", "a")
		spec.Call = w.call(trade, 0, 1)
		w.submit(spec)
		for range 3 {
			w.run(20 * time.Second)
			w.leader().kill()
			w.startAll()
		}
		require(w.order(spec).State == order.Failed, "it is %s after the venue has refused it for a minute", w.order(spec).State)
	})
}
