package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug1114AGapIsFilledInTimeAfterAReorgToAFarShorterChain(t *testing.T) {
	knownbug.Expect(t, 1114, overAMinute)
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		w.run(8 * c.period)
		c.shunned, w.rates.shorterFork = calls, 1
		w.send(c)
		c.reorg(5, true)
		w.run(2 * gapLimit)
	}, func(w *world) { w.confirmations = 8 })
}
