package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// stopBehindTwoEndpoints returns one that rests until the price is negative.
func (w *world) stopBehindTwoEndpoints(c *modelChain) *order.Spec {
	c.addNode()
	w.restartExecutors()
	stop := w.newOrder(c, 0)
	stop.Trigger = priceIs(order.Lt, 0)
	w.submit(stop)
	w.run(10 * time.Second)
	return stop
}

// Bug 994.
func TestAFollowerThatLosesOneOfTwoEndpointsIsSoonReplaced(t *testing.T) {
	for _, elects := range []bool{false, true} {
		t.Run(fmt.Sprint("election ", elects), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				stop := w.stopBehindTwoEndpoints(c)
				for _, r := range c.clients {
					if r.host == w.follower(c) {
						r.lost = c.nodes[0]
					}
				}
				if elects {
					w.run(time.Second)
					w.replaceLeader()
				}
				c.price = -1
				require(w.until(5*time.Second, func() bool { return w.order(stop).HasSlot() }), "the stop is not signed within 5 s")
			})
		})
	}
}

func TestAnEndpointThatAllLoseMovesNoFollower(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.stopBehindTwoEndpoints(c)
		first := w.follower(c)
		for _, outage := range []time.Duration{time.Second, 3 * time.Second, 5500 * time.Millisecond, 8 * time.Second} {
			for _, hangs := range []bool{true, false} {
				c.nodes[0].hangs = hangs
				require(!w.until(outage, func() bool { return w.follower(c) != first }), "an outage of %v has moved it", outage)
			}
		}
	})
}
