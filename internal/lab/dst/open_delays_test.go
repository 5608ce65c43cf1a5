package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug188ALoneStopThatTheRelayDropsPaysNoNoopsWithoutEnd(t *testing.T) {
	knownbug.Expect(t, 188, `it has taken \d+ nonces in 15 minutes, and still takes more`)
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		stop := w.newOrder(c, 0)
		stop.Call, stop.Trigger = w.call(trap, 0, anyPrice), priceIs(order.Eq, 0)
		w.submit(stop)
		w.run(15 * time.Minute)
		taken := w.lane().Next
		require(!w.until(15*time.Minute, func() bool { return w.lane().Next > taken }), "it has taken %d nonces in 15 minutes, and still takes more", taken)
		w.cancel(stop.Key)
	}, relays(1))
}
