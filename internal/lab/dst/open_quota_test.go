package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// That is the soak's rate on one chain. Its providers' 10,000 units pay for a hundred checks of an order, which are 300 calls here.
func TestOpenBug772ThreeOrdinaryProvidersCarryNinetyOrdersASecondWithoutGasLimits(t *testing.T) {
	knownbug.Expect(t, 772, "are unsigned")
	behindProviders(t, 300, func(w *world, c *modelChain) {
		const perSecond = 90
		var specs []*order.Spec
		for range 20 {
			specs = append(specs, w.submitPlain(c, perSecond)...)
			w.run(time.Second)
		}
		require(len(specs)-w.signed(specs) <= 2*perSecond, "%d of %d orders are unsigned", len(specs)-w.signed(specs), len(specs))
	})
}
