package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

func TestOpenBug211AKeyIsToppedUpThoughTheLeadersFileLacksItsChain(t *testing.T) {
	knownbug.Expect(t, 211, `the key has had no top-up`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.putInCharge(pki.Store, missingChain)
		c.setBalance(0, 0)
		require(w.until(time.Minute, func() bool { return c.head.paid() > 0 }), "the key has had no top-up")
	}, withTreasury(1000*milli))
}
