package dst

import (
	"testing"
	"time"
)

// Only a fee bump gets past a node that has dropped a call and calls it "already known". On an idle
// chain without a pending nonce no no-op follows, since the drop looks like a halt.
func TestADroppedCallIsBumpedHoweverLongNoBumpCouldBeSigned(t *testing.T) {
	const outage = 26 * time.Second // Over eight rounds of waiting, and too short to earn a no-op.
	for name, hinder := range map[string]func(w *world, c *modelChain){
		"a wrong endpoint": func(w *world, c *modelChain) {
			c.nodes[0].tell(everyNonce)
			w.run(outage)
			c.nodes[0].tell("")
		},
		"reads that fail": func(w *world, _ *modelChain) {
			w.rates.failedRead = 1
			w.run(outage)
			w.rates.failedRead = 0
		},
		"no signer": func(w *world, _ *modelChain) {
			for _, s := range w.signers {
				s.kill()
			}
			w.run(outage)
			w.startAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, idleRollup, func(w *world, c *modelChain) {
				w.rates.droppedSend, w.rates.ghost = 1, 1
				w.send(c)
				w.rates.droppedSend = 0
				hinder(w, c)
				w.await("the gap being filled", func() bool { return w.lane().Mined == 1 })
			})
		})
	}
}
