package dst

import "testing"

// The order is queued already, so its lane could check it before the follower has reported anything.
func TestAnOrderThatWasSentByHandInAnOutageIsNotSignedAtItsEnd(t *testing.T) {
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
