package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// TestAnAcknowledgementWipesOutNoRefusal has the same outage without the failover.
func TestOpenBug339ARelaysOutageCostsNoTryThroughAFailover(t *testing.T) {
	knownbug.Expect(t, 339, `delayed it blocked its lane for \d+s \(the relay has refused it, and then only acknowledged it\)`)
	pacedScenario(t, publicPool, blockTime, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		w.once = true
		c.setRelays(relayErrsOnce)
		specs := w.submitPlain(c, 1)
		w.run(18 * time.Second)
		w.holder().kill()
		w.run(17 * time.Second)
		c.setRelays(relayWorks)
		w.confirms(specs...)
	}, relays(1))
}
