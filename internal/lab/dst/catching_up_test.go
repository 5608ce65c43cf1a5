package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// None of the outage's blocks is final, so the follower cannot leap.
func TestAStopFiresWhileTheFollowerCatchesUp(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		w.confirms(w.send(c))
		stop, rests := w.restingStop(c), w.newOrder(c, 2)
		rests.Trigger = priceIs(order.Lt, -1)
		w.submit(rests)
		c.finality = 1 << 20
		w.longOutage(c, func() {
			c.price = -5 // It comes back before the outage ends.
			w.after(time.Minute, func() { c.price = 0 })
		})
		require(w.until(5*time.Second, func() bool { return w.attempts(stop) > 0 }), "the stop is not signed")
		require(w.leader().running.ledger.Chain(c.ID).Cursor.Number+100 < c.head.Number, "the follower has already caught up")
		c.finality = finalityBlocks
		w.confirms(stop)
		require(w.order(rests).State == order.Waiting, "a stop fired on a price of the past")
	}, func(w *world) { w.addChain(publicPool, blockTime, 1, false) })
}

func TestAfterALongOutageOneEndpointIsEnoughToLeapWhereOneOpinionIs(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.MinEndpoints = 1
		c.addNode()
		w.confirms(w.send(c))
		w.longOutage(c, func() {})
		c.nodes[1].tell(silence)
		w.run(10 * time.Second) // Until then it is only late.
		require(w.catchesUp(c, 5*time.Second), "it has not caught up")
		c.calm()
	})
}

// A node that has fallen behind works through its backlog, under load and amid reorgs, and no healing helps it.
func TestANodeThatCatchesUpSlowlyCostsNoOrder(t *testing.T) {
	t.Parallel()
	sweep(t, *seedCount/20, func(w *world) {
		w.keys, w.gossip = 1+w.rand.IntN(2), w.chance(0.5)
		w.addChain(publicPool, blockTime, 1+w.rand.IntN(3), w.chance(0.5))
		c := w.chains[0]
		w.found()
		w.confirms(w.flow(c, 4, time.Second)...)
		n, lag := c.anyNode(), time.Second+w.upTo(5*time.Second)
		n.lag, n.importTime = lag, pick(w, blockTime/4, blockTime/2, 3*blockTime/4)
		specs := w.flow(c, 4, lag)
		for n.lag = 0; n.importAt > w.now; specs = append(specs, w.flow(c, 4, 2*time.Second)...) {
			require(w.now < 3*time.Minute, "the node never catches up")
			if w.chance(0.3) {
				c.reorg(1+w.rand.Uint64N(finalityBlocks), w.chance(0.5))
			}
		}
		w.runsWithoutNoop(specs...)
		w.settle()
	})
}
