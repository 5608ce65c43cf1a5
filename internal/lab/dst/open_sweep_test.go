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

// A change to the code may make the seed draw another run.
func TestOpenBug212AnUrgentOrderGoesFirstAfterAnOutage(t *testing.T) {
	knownbug.Rare(t, 212)
	defer func(was bool) { *ofEndpoints = was }(*ofEndpoints)
	*ofEndpoints = true
	playSeed(t, 7231)
}
