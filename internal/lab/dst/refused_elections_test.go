package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func (w *world) replaceLeaderAfter(span time.Duration) {
	w.run(span)
	w.leader().kill()
	w.startAll()
}

// Bug 591. Where the source is down at first, that is the last check which the refusal must replace.
func TestARefusedOrderWithASteadySourceEndsThroughElections(t *testing.T) {
	for name, outage := range map[string]time.Duration{"sound": 0, "down at first": 2 * time.Second} {
		onEitherRoute(t, name, func(w *world, c *modelChain) {
			c.source.steady, c.source.down = true, outage > 0
			spec := fed(w.newOrder(c, 0), "prices", "a")
			spec.Call = w.call(trade, 0, 1)
			w.submit(spec)
			w.run(outage)
			c.source.down = false
			for range 8 {
				w.replaceLeaderAfter(7 * time.Second)
			}
			w.run(5 * time.Second)
			o := w.order(spec)
			require(o.State == order.Failed, "it is %s after the venue has refused it for a minute", o.State)
			require(o.EndedAt.Sub(o.AcceptedAt) < outage+bytesPatience+5*time.Second, "it ended after %s", o.EndedAt.Sub(o.AcceptedAt))
		})
	}
}

func TestAnElectionDoesNotShortenTheWaitForTheNextPrice(t *testing.T) {
	onEitherRoute(t, "just in time", func(w *world, c *modelChain) {
		spec := fed(w.newOrder(c, 0), "prices", "a")
		spec.Call, c.source.steady = w.call(trade, 0, 1), true
		w.submit(spec)
		w.replaceLeaderAfter(10 * time.Second)
		w.run(bytesPatience - 13*time.Second)
		c.price = 1
		w.run(blockTime)
		c.source.fetches++
		w.confirms(spec)
	})
}
