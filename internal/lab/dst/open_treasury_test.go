package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug984TopUpsInAnIncidentsFirstSecondsLeaveTheCapWhole(t *testing.T) {
	knownbug.Expect(t, 984, `the cap has gone on top-ups that paid nothing`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		c.setRelays(relaySwallows)
		c.setBalance(0, 0)
		c.setBalance(1, 0)
		w.run(time.Minute)
		c.setRelays(relayWorks)
		require(w.until(time.Minute, func() bool { return c.head.paid() >= 2*topUpTarget }), "the cap has gone on top-ups that paid nothing")
	}, relays(2), withTreasury(2*topUpTarget+milli))
}
