package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// Bug 906. Blocks come in a burst just after the carrier ahead of it has been mined, and leave it out for a second.
func TestACarriersTimeToBeCalledTooLargeRunsFromWhenItStandsFirst(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		w.burst(c)
		c.shunned = everything
		first := w.send(c)
		behind := w.submitPlain(c, 20)
		w.run(4 * time.Second)
		c.shunned = func(tx *transaction) bool { return tx.nonce != w.order(first).Nonce }
		for range 12 {
			c.mine(true)
			c.finalize()
			c.publish()
			w.run(200 * time.Millisecond)
		}
		c.shunned = nil
		w.confirms(behind...)
		require(w.counts["carriers' attempts: noop"] == 0, "%d carriers got no-ops", w.counts["carriers' attempts: noop"])
	}, guarded, roomy, withKeys(1))
}

// Miners want more than endpoints suggest, and the lane's raises have not got there within 3 s.
func TestOpenBug906ACarrierThatOnlyTipsTooLittleGetsNoEarlyNoop(t *testing.T) {
	knownbug.Expect(t, 906, "carriers got no-ops")
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		w.burst(c)
		c.shunned = everything
		first := w.send(c)
		specs := w.submitPlain(c, 20)
		w.run(100 * time.Millisecond)
		c.shunned = func(tx *transaction) bool { return tx.nonce != w.order(first).Nonce && tx.fees.Tip < 3*usualTip }
		w.confirms(specs...)
		require(w.counts["carriers' attempts: noop"] == 0, "%d carriers got no-ops", w.counts["carriers' attempts: noop"])
	}, guarded, roomy, withKeys(1))
}
