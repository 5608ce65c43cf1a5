package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug355AnOrderWhosePreconditionIsFalseHoldsNoOther(t *testing.T) {
	knownbug.Expect(t, 355, `it holds up its tag`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := w.twap(c, 1)[0]
		w.awaitState(order.Included, first)
		pinned, next := w.elsewhere(c, first), w.exclusive(c)
		pinned.Preconditions = []order.Condition{*priceIs(order.Eq, 1)}
		w.submit(pinned, next)
		require(w.until(5*time.Second, func() bool { return w.order(next).HasSlot() }), "it holds up its tag")
	}, threeKeys, farFromFinal)
}
