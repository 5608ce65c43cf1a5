package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 166. Only the calls ahead of an urgent order may come to offer its tip.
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
				requireTipsUpTo(2 * usualTip)
			}, withKeys(maxKeys))
		})
	}
}
