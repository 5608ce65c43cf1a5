package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestTheFenceReachesPastAReorgOfSeveralWindows(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		m := w.mark()
		undone := w.submitPlain(c, 2*maxFence)
		w.awaitState(order.Included, undone...)
		c.halted = true
		kept := w.submitPlain(c, maxFence)
		for _, spec := range kept {
			w.awaitAttempts(spec, 1)
		}
		w.goBack(m, true)
		w.restartExecutors()
		c.emptyPools()
		c.reorg(finalityBlocks, false)
		c.halted = false
		w.awaitResumed()
		c.favoured = firstAttempt
		w.confirms(append(undone, kept...)...)
	}, smallWindow)
}
