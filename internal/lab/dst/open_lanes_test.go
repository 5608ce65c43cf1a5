package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug898AChangeOfDelegationFailsNoOrder(t *testing.T) {
	knownbug.Expect(t, 898, `it fails as nonce_taken`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = calls
		spec := w.send(c)
		c.delegating[0], c.meddled = true, true
		w.await("the halt", func() bool { return w.lane().Halt != "" })
		w.settle()
		if o := w.order(spec); o.State == order.Failed {
			require(false, "it fails as %s", o.Failure.Reason)
		}
	})
}

// A change to the code may make these seeds draw other runs. The journal names the commit at which each failed.
func TestOpenBug899MarketsPass(t *testing.T) {
	knownbug.Rare(t, 899)
	defer func(seed, count uint64) { *firstSeed, *seedCount = seed, count }(*firstSeed, *seedCount)
	*firstSeed, *seedCount = 1, 5000
	t.Run("plain", TestMarkets)
	t.Run("guarded", TestGuardedMarkets)
}
