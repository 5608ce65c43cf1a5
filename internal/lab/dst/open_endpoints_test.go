package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// justAfterAChange returns an order whose precondition has turned false in a block that only the first of three endpoints has.
func (w *world) justAfterAChange(c *modelChain, firstTells lie) *order.Spec {
	first := w.threeEndpoints(c)
	c.nodes[1].lag, c.nodes[2].lag = 4*blockTime, 4*blockTime
	w.run(3 * time.Second)
	first.tell(firstTells)
	w.movePrice(c, 1)
	spec := w.newOrder(c, 0)
	spec.GasLimit, spec.Preconditions = 100_000, []order.Condition{*priceIs(order.Eq, 0)}
	return spec
}

func (w *world) failsItsPreconditionUnsigned(c *modelChain, spec *order.Spec) {
	w.submit(spec)
	w.run(3 * time.Second)
	require(w.attempts(spec) == 0, "it is signed on a precondition that was false before it was submitted")
	c.calm()
	w.fails(order.PreconditionFailed, spec)
}

// Bug 223. Unlike that of bug 24, this wrong endpoint shows its newer blocks.
func TestAWrongEndpointThatIsAheadGetsNoCallSigned(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.failsItsPreconditionUnsigned(c, w.justAfterAChange(c, zeroPrice))
	})
}

func TestAChangeThatOnlyOneEndpointHasStopsACall(t *testing.T) {
	variant(t, "if that endpoint is right", func(w *world, c *modelChain) {
		w.failsItsPreconditionUnsigned(c, w.justAfterAChange(c, ""))
	})
	variant(t, "if the order has min_block", func(w *world, c *modelChain) {
		spec := w.justAfterAChange(c, zeroPrice)
		spec.MinBlock = c.head.Number
		w.failsItsPreconditionUnsigned(c, spec)
	})
}
