package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// The order is queued already, so its lane checks it before the follower has reported anything.
func TestOpenBug105AnOrderThatWasSentByHandInAnOutageIsNotSignedAtItsEnd(t *testing.T) {
	knownbug.Expect(t, 105)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.Signer = new(keyAddress(0))
		w.longOutage(c, func() {
			w.submit(spec)
			c.meddle(1, spec.Call)
		})
		w.await("its hold or its signature", func() bool { return w.order(spec).Hold != 0 || w.attempts(spec) > 0 })
		require(w.attempts(spec) == 0, "it is signed")
	}, func(w *world) { w.keys = 2 })
}
