package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (w *world) warns(kind wire.WarningKind) bool {
	return slices.ContainsFunc(w.leader().running.leader.Warnings(), func(warning wire.Warning) bool { return warning.Kind == kind })
}

func (w *world) chainHealth() wire.Health {
	return w.leader().running.leader.Overview().Chains[0].Health
}

func TestAChainWhoseLanesTakeNoOrdersIsNotHealthy(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.funds[0] = 0
		w.await("unfunded", func() bool { return w.chainHealth() == wire.Unfunded })
		c.funds[0], c.baseFee = usualFunds, 10_000*gwei
		w.await("fees_too_high", func() bool { return w.chainHealth() == wire.FeesTooHigh })
		c.baseFee = usualBaseFee
		w.await("healthy", func() bool { return w.chainHealth() == wire.Healthy })
	})
}

func TestOrdersThatCannotBeCheckedRaiseAWarningAndAnotherOnceTheyExpire(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		resting, due := w.newOrder(c, 0), w.newOrder(c, 0)
		resting.Trigger, resting.ExpiresAt, due.ExpiresAt = priceIs(order.Gt, c.price), w.wall().Add(5*time.Second), w.wall().Add(25*time.Second)
		c.gasCapped = true
		w.submit(resting)
		w.submit(due)
		w.await("a warning", func() bool { return w.warns(wire.OrdersStalled) })
		require(w.order(resting).Ended() && !w.warns(wire.OrdersLost), "a resting order's expiry is a loss")
		w.fails(order.Expired, due)
		w.await("the other", func() bool { return w.warns(wire.OrdersLost) && !w.warns(wire.OrdersStalled) })
		w.run(time.Minute + 2*time.Second)
		require(!w.warns(wire.OrdersLost), "the warning has not ended")
	})
}

func TestFinalityThatStandsStillRaisesAWarning(t *testing.T) {
	byTag := func(w *world) { w.addChain(publicPool, blockTime, 1, false) }
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.run(time.Minute)
		require(!w.warns(wire.FinalityStalled), "it warns of a sound chain")
		c.nodes[0].stuckFinal = true
		w.await("a warning", func() bool { return w.warns(wire.FinalityStalled) })
		c.nodes[0].stuckFinal = false
		w.await("its end", func() bool { return !w.warns(wire.FinalityStalled) })
	}, byTag)
}

func TestTheWarningOfStalledOrdersLastsAsLongAsItsCause(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.gasCapped = true
		spec := w.submitPlain(c, 1)[0]
		w.await("a warning", func() bool { return w.warns(wire.OrdersStalled) })
		for second := range 120 {
			if c.baseFee = usualBaseFee; second%20 == 10 { // The chain's health flickers too.
				c.baseFee = 1000 * gwei
			}
			require(!w.until(time.Second, func() bool { return !w.warns(wire.OrdersStalled) }), "it has ended after %d s", second)
		}
		c.gasCapped = false
		w.confirms(spec)
		w.await("its end", func() bool { return !w.warns(wire.OrdersStalled) })
	})
}
