package dst

import (
	"testing"
	"time"
)

// Bug 899. The pool keeps four calls of a sender, and no pending nonce shows what it has dropped.
func TestCallsThatAPoolHasDroppedWasteNoSlowBlock(t *testing.T) {
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			pacedScenario(t, privatePool, slowBlockTime, func(w *world, c *modelChain) {
				w.confirms(w.send(c))
				c.perSender = 4
				specs := w.submitPlain(c, 12)
				w.after(2*time.Second, func() { interrupt(w); w.after(time.Second, w.startAll) })
				w.runsWithoutNoop(specs...)
			}, roomy, withKeys(1))
		})
	}
}

// Bug 899. A sequencer forgets a call that the base fee has passed, and no pending nonce shows that.
func TestACallIsSentAgainAsSoonAsItsPriceWillDo(t *testing.T) {
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			pacedScenario(t, idleRollup, 2*time.Second, func(w *world, c *modelChain) {
				w.confirms(w.send(c))
				c.halted = true
				spec := w.send(c)
				w.run(time.Second)
				c.halted, c.baseFee = false, 60*gwei
				w.after(5*time.Second, func() { interrupt(w); w.after(time.Second, w.startAll) })
				w.run(24 * time.Second)
				c.baseFee = usualBaseFee
				w.runsWithoutNoop(spec)
			}, withKeys(1))
		})
	}
}
