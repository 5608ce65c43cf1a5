package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug53ExclusiveStopsDoNotStarveOneThatWaitsForFinality(t *testing.T) {
	knownbug.Expect(t, 53, `after 240 blocks it is still queued`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := w.twap(c, 1)[0]
		w.awaitState(order.Sent, first)
		pinned := w.elsewhere(c, first)
		w.submit(pinned)
		for range 240 {
			stop := w.exclusive(c)
			stop.Trigger = priceIs(order.Eq, 0)
			w.submit(stop)
			w.run(blockTime)
		}
		require(w.order(pinned).HasSlot(), "after 240 blocks it is still %s", w.order(pinned).State)
	}, threeKeys)
}

// Bug 24. One endpoint is behind, and the other keeps quiet about its newer blocks.
func TestNoChangeIsHiddenWhileTheOtherEndpointIsBehind(t *testing.T) {
	scenario(t, publicPool, hideAChange)
}

func hideAChange(w *world, c *modelChain) {
	c.addNode()
	w.movePrice(c, 5)
	w.confirms(w.send(c))
	c.nodes[0].frozen, c.nodes[1].lag = true, time.Second
	c.price = 4
	w.await("the price moves", func() bool { return c.head.market.price == 4 })
	spec := w.newOrder(c, 0)
	spec.Preconditions, spec.MinBlock = []order.Condition{*priceIs(order.Eq, 5)}, 0
	w.submit(spec)
	w.run(time.Second)
	require(w.attempts(spec) == 0, "it is signed on a precondition that was false before it was submitted")
	c.calm()
}

func TestOpenBug78ARevertedAlternativeHoldsNoOther(t *testing.T) {
	knownbug.Expect(t, 78, `it waited until the revert was final`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first, second := w.newOrder(c, 0), w.newOrder(c, 0)
		first.OCO, second.OCO, first.Call = "bracket", "bracket", w.call(trap, 0, anyPrice)
		w.submit(first)
		w.awaitState(order.Included, first)
		w.submit(second)
		w.awaitState(order.Sent, second)
		require(!w.order(first).Ended(), "it waited until the revert was final")
	})
}

// The checker fails at a halt that has no cause.
func TestOpenBug82BalancersWithANodeOnALostForkHaltNothing(t *testing.T) {
	knownbug.Expect(t, 82, `a false alarm halts chain 1: final block|being confirmed did not come`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		w.confirms(w.send(c))
		lost := c.head
		w.every(blockTime, func() {
			lost = c.seal(c.open(lost))
			for _, n := range c.nodes {
				if n.astray = lost; w.healed {
					n.astray = nil
				}
			}
		})
		w.confirms(w.flow(c, 4, time.Minute)...)
	})
}

func TestOpenBug80ASoleEndpointsInventedRevertIsNotBelieved(t *testing.T) {
	knownbug.Expect(t, 80, `ends failed .*reverted.* against the chain`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.nodes[0].lie = wrongStatus
		spec := w.submitPlain(c, 1)[0]
		w.run(30 * time.Second)
		require(w.order(spec).State != order.Failed, "a sound order has failed: %+v", w.order(spec).Failure)
		c.nodes[0].lie = ""
	})
}
