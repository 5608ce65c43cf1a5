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
		w.refuseForAMinute(c, "others")
	})
}

// TestAdaptersThatFrozeOnDifferentPricesFailNoOrder, in package schedule, is the other side.
func TestOpenBug299ARefusedOrderEndsBesideASteadySource(t *testing.T) {
	knownbug.Expect(t, 299, `it trades after the venue has refused it for a minute`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.source.steady = true
		w.refuseForAMinute(c, "prices")
	})
}

func (w *world) refuseForAMinute(c *modelChain, source string) {
	spec := fed(w.newOrder(c, 0), source, "a")
	spec.Call = w.call(trade, 0, 1)
	w.submit(spec)
	w.run(time.Minute)
	c.price = 1
	w.awaitState(order.Confirmed, spec)
	require(w.order(spec).State == order.Failed, "it trades after the venue has refused it for a minute")
}
