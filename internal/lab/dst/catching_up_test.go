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
