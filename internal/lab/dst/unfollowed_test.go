package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 200. Without blocks, a signature still needs an agreed head, and nonces there that the journal explains.
func TestAnUnfollowedChainSignsOnlyOnWhatIsKnown(t *testing.T) {
	for name, doubt := range map[string]func(*world, *modelChain){
		"the head is known":      nil,
		"a person has sent":      func(w *world, c *modelChain) { c.meddle(0, w.call(trade, 0, anyPrice)) },
		"one endpoint is silent": func(_ *world, c *modelChain) { c.nodes[1].tell(silence) },
		"the head has grown old": func(_ *world, c *modelChain) { c.nodes[0].frozen, c.nodes[1].frozen = true, true },
	} {
		variant(t, name, func(w *world, c *modelChain) {
			c.addNode()
			stop, untrue := w.newOrder(c, 0), w.newOrder(c, 1)
			stop.Trigger, untrue.Trigger, untrue.Preconditions = priceIs(order.Eq, 5), priceIs(order.Eq, 5), []order.Condition{*priceIs(order.Eq, 0)}
			w.submit(stop, untrue)
			w.rates.failedBlocks = 1
			w.await("its health", func() bool { return w.chainHealth() == wire.NotFollowed })
			if doubt != nil {
				doubt(w, c)
			}
			w.run(c.MaxHeadAge + 3*time.Second)
			c.price = 5
			fresh := w.submitPlain(c, 1)[0]
			w.run(5 * time.Second)
			for _, spec := range []*order.Spec{stop, fresh} {
				require(w.order(spec).HasSlot() == (doubt == nil), "%s is %s", spec.Key, w.order(spec).State)
			}
			require(!w.order(untrue).HasSlot(), "a stop is signed on the last block that was followed")
			w.cancel(untrue.Key)
			w.cancel(stop.Key)
		})
	}
}
