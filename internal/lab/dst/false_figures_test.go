package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 271.
func TestAnOrderThatNamesAPausedLaneHasNotStalled(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.configure(wire.Configure{Lane: w.lanes[0], Mode: order.Paused})
		spec := w.newOrder(c, 0)
		spec.Signer = &w.lanes[0].Signer
		w.submit(spec)
		require(!w.until(time.Minute, func() bool { return w.warns(wire.OrdersStalled) }), "it warns of a stall")
		c.gasCapped = true
		w.submitPlain(c, 1)
		w.await("a true warning", func() bool { return w.warns(wire.OrdersStalled) })
	}, threeKeys)
}

func TestOpenBug265AWarningOfLowFundsOutlastsAnElection(t *testing.T) {
	knownbug.Expect(t, 265, `the election has ended the warning`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(w.flow(c, 2, 2*time.Minute)...)
		c.setBalance(0, 5*c.head.spent[0])
		w.await("a warning", func() bool { return w.warns(wire.FundsLow) })
		w.leader().kill()
		w.run(10 * time.Second)
		require(w.warns(wire.FundsLow), "the election has ended the warning")
	})
}
