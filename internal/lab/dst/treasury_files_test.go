package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

func TestAKeyIsToppedUpThoughTheLeadersFileLacksItsChain(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.putInCharge(pki.Store, missingChain)
		c.setBalance(0, 0)
		require(w.until(time.Minute, func() bool { return c.head.paid() > 0 }), "the key has had no top-up")
		handOvers := w.counts["hand-overs"]
		w.run(time.Minute)
		require(w.counts["hand-overs"] == handOvers, "the lead is passed around")
	}, withTreasury(1000*milli))
}
