package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestLanesDoNotOutbidEachOtherForBlocksThatAreFullOfBytes(t *testing.T) {
	for name, submit := range map[string]func(*world, *modelChain) []*order.Spec{
		"at once":          func(w *world, c *modelChain) []*order.Spec { return w.submitPlain(c, 150) },
		"over some blocks": func(w *world, c *modelChain) []*order.Spec { return w.flow(c, 15, 10*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
				c.mostMined = 6
				w.run(c.BlockTime) // No real order is checked on a genesis block.
				flood := submit(w, c)
				w.run(2 * c.BlockTime)
				requireTipsUpTo := func(most uint64) {
					for _, spec := range flood {
						tip := w.order(spec).Newest().Fees.Tip
						require(tip <= most, "%s has come to offer %d, with nobody else on the chain", spec.Key, tip)
					}
				}
				requireTipsUpTo(usualTip)
				urgent, since := w.newOrder(c, 1), c.head.Number
				urgent.Priority = order.Urgent
				w.submit(urgent)
				w.confirms(urgent)
				w.confirms(flood...)
				waited := w.order(urgent).Inclusion.Block.Number - since
				require(waited <= 4, "an urgent order waited for %d blocks", waited)
				// A block that holds only what was ahead of it looks to the others like one with room, so they may double their tips twice.
				requireTipsUpTo(4*usualTip + 3)
			}, withKeys(maxKeys))
		})
	}
}
