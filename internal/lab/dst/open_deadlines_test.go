package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug385APriceBetweenTheCeilingsCostsALaneAtMostTwoTries(t *testing.T) {
	knownbug.Expect(t, 385, `\d+ sound orders have lost a try`)
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		c.tipFloor = w.policy.Ceilings.Call / 100 * 140
		specs := w.submitPlain(c, 10)
		w.run(2 * gapLimit)
		c.tipFloor = 0
		w.confirms(specs...)
		losers := count(specs, func(spec *order.Spec) bool { return len(w.order(spec).Tries) > 0 })
		require(losers <= 2, "%d sound orders have lost a try", losers)
	})
}
