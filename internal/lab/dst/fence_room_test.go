package dst

import (
	"testing"
	"time"
)

// Bug 387. The fence needs about 90 s of blocks.
func TestAFenceSignsNoMoreThanBlocksTakeInTime(t *testing.T) {
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		c.capacity, c.gasLimit = 300_000, 300_000
		w.confirms(w.send(c))
		w.cutThePower()
		w.signsWithin(3*gapLimit, c)
		require(w.lane().Mined > 256, "its fence has only come to nonce %d", w.lane().Mined)
	}, func(w *world) { w.keys, w.inFlight = 2, 256 })
}
