package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// It plants a run of bad luck.
func TestOpenBug169ALineIsInTimeThroughALongRunOfHungSends(t *testing.T) {
	knownbug.Expect(t, 169, overAMinute)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		c.shunned, w.rates.hungSend = calls, 0.999999
		w.submitPlain(c, 8)
		w.run(25 * time.Second)
		w.rates.hungSend = 0
		w.run(gapLimit)
	})
}
