package dst

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug79TheFenceReachesPastADeepReorgWithEveryWitnessLost(t *testing.T) {
	knownbug.Expect(t, 79)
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
		for _, h := range w.signers {
			h.kill()
			h.witnessed = wire.Commit{}
			h.start()
		}
		w.restartExecutors()
		c.emptyPools()
		c.reorg(finalityBlocks, false)
		c.halted = false
		w.awaitResumed()
		c.favoured = firstAttempt
		w.confirms(slices.Concat(undone, kept)...)
	}, smallWindow)
}
