package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 299.
func TestARefusedOrderEndsBesideASteadySource(t *testing.T) {
	for name, route := range map[string]func(*world){"plain": func(*world) {}, "guarded": guarded} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.addNode()
				c.source.steady = true
				o := w.refuseForAMinute(c, "prices")
				require(o.EndedAt.Sub(o.AcceptedAt) < 35*time.Second, "it ended after %s", o.EndedAt.Sub(o.AcceptedAt))
			}, route)
		})
	}
}

// TestAdaptersThatFrozeOnDifferentPricesFailNoOrder, in package schedule, is the other side.
func TestOpenBug299ARefusedOrderEndsBesideASteadySourceWhoseBytesNeverAge(t *testing.T) {
	knownbug.Expect(t, 299, `it trades after the venue has refused it for a minute`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.source.steady, c.source.takesAnyAge = true, true
		w.refuseForAMinute(c, "prices")
	})
}

func (w *world) refuseForAMinute(c *modelChain, source string) *order.Order {
	spec := fed(w.newOrder(c, 0), source, "a")
	spec.Call = w.call(trade, 0, 1)
	w.submit(spec)
	w.run(time.Minute)
	c.price = 1
	w.awaitState(order.Confirmed, spec)
	require(w.order(spec).State == order.Failed, "it trades after the venue has refused it for a minute")
	return w.order(spec)
}

// The API now refuses such an order, but an older build may have accepted it. TestEverNewBytesThatTheContractRefusesEndNoOrder is the other side.
func TestOpenBug247ARefusedOrderEndsBesideASourceWithNoUpdateCall(t *testing.T) {
	knownbug.Expect(t, 247, `it trades after the venue has refused it for a minute`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.refuseForAMinute(c, "others")
	})
}

func TestAnOrderThatWantsItsSourcesNextPriceGetsIt(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		spec := fed(w.newOrder(c, 0), "prices", "a")
		spec.Call, c.source.steady = w.call(trade, 0, 1), true
		w.submit(spec)
		w.run(20 * time.Second)
		c.price = 1
		w.run(blockTime)
		c.source.fetches++
		w.confirms(spec)
	})
}
