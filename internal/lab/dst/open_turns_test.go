package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug357AnExclusiveOrderFollowsOneThatRanAgainAfterAReorg(t *testing.T) {
	knownbug.Expect(t, 357, `it waits for the finality of a success`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first, second, from := w.exclusive(c), w.exclusive(c), c.head.Number
		first.Trigger, second.Trigger = priceIs(order.Gte, 0), priceIs(order.Eq, 0)
		w.submit(first)
		w.runsWithin(3*time.Second, c, first)
		w.submit(second)
		w.runsWithin(3*time.Second, c, first, second)
		c.price = -1
		for w.ran(c, first) {
			c.reorg(c.head.Number-from, false)
		}
		w.run(25 * time.Second)
		c.price = 1
		w.runsWithin(3*time.Second, c, first)
		w.await("the skip's finality", func() bool { return !w.order(second).HasOpenTry() })
		c.price = 0
		require(w.until(5*time.Second, func() bool { return w.ran(c, second) }), "it waits for the finality of a success")
	}, guarded, farFromFinal)
}
