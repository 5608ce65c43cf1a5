package dst

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// lowCaps are the nodes whose cap on gas is too low for a carrier. Executors' tests have found that from foundAt.
type lowCaps struct {
	nodes   []*node
	foundAt time.Duration
}

func (c *modelChain) lowerCaps(nodes ...*node) {
	for _, r := range c.clients {
		r.lowCaps = lowCaps{nodes, c.w.now + 10*time.Second}
	}
}

// cutShort answers for a carrier on such a node.
func (r *rpcClient) cutShort(b *block, q *chain.Query) chain.Answer {
	if r.w.now >= r.lowCaps.foundAt {
		return chain.Answer{Limit: chain.LowCap, Detail: chain.LowCapAt(0, q.NeedsCap)}
	}
	cut := *q
	cut.Gas = q.NeedsCap / 2
	return b.askGuard(&cut)
}

// Bug 222.
func TestALowCapOnGasHoldsGuardedOrdersAndEndsNone(t *testing.T) {
	for name, sound := range map[string]int{"on every endpoint": 0, "on all but one": 1} {
		throughGuard(t, name, func(w *world, c *modelChain) {
			c.addNode()
			c.addNode()
			w.run(5 * time.Second)
			c.lowerCaps(c.nodes[sound:]...)
			specs := make([]*order.Spec, 6)
			for i := range specs {
				specs[i] = w.newOrder(c, 0)
				specs[i].GasLimit = 0
			}
			w.submit(specs...)
			for _, spec := range specs {
				w.await("the lack to be named", func() bool {
					o := w.order(spec)
					return o != nil && o.LastCheck != nil && strings.Contains(o.LastCheck.Failure.Detail, "Raise its cap on gas")
				})
			}
			w.run(time.Minute)
			for _, spec := range specs {
				require(w.order(spec).State == order.Queued && len(w.seats(spec)) == 0, "%s has not waited", spec.Key)
			}
			c.lowerCaps()
			w.confirms(specs...)
		})
	}
}
