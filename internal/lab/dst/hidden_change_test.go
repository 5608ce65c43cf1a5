package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// One endpoint is behind, and the other keeps quiet about its newer blocks.
func TestMinBlockKeepsAnEndpointFromHidingAChange(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		w.movePrice(c, 5)
		w.confirms(w.send(c))
		c.nodes[0].frozen, c.nodes[1].lag = true, time.Second
		c.price = 4
		w.await("the price moves", func() bool { return c.head.market.price == 4 })
		spec := w.newOrder(c, 0)
		spec.Preconditions, spec.MinBlock = []order.Condition{*priceIs(order.Eq, 5)}, c.head.Number
		w.submit(spec)
		w.run(time.Second)
		require(w.attempts(spec) == 0, "it is signed on a precondition that was false before it was submitted")
		c.calm()
	})
}
