package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// TestEverNewBytesThatTheContractRefusesEndNoOrder is the other side, which a fix must keep.
func TestOpenBug247ARefusedOrderEndsBesideASourceWithNoUpdateCall(t *testing.T) {
	knownbug.Expect(t, 247, `it trades after the venue has refused it for a minute`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		spec := fed(w.newOrder(c, 0), "others", "a")
		spec.Call = w.call(trade, 0, 1)
		w.submit(spec)
		w.run(time.Minute)
		c.price = 1
		w.awaitState(order.Confirmed, spec)
		require(w.order(spec).State == order.Failed, "it trades after the venue has refused it for a minute")
	})
}
