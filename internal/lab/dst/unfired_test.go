package dst

import (
	"maps"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// unfires signs some stops and then a sound call, which the pool takes. A reorg then removes the block that fired the stops, and the
// pool loses the nonces below lost.
func (w *world) unfires(c *modelChain, count int, lost order.Nonce) (stops []*order.Spec, sound *order.Spec) {
	for range count {
		stop := w.newOrder(c, 0)
		stop.Trigger = priceIs(order.Lt, 0)
		stops = append(stops, stop)
	}
	w.submit(stops...)
	w.run(2 * time.Second)
	before, pool := c.head.Number, c.nodes[0].pool[0]
	c.price, c.shunned, sound = -1, everything, w.newOrder(c, 0)
	w.await("a signed stop", func() bool { return len(pool) > 0 })
	w.submit(sound)
	w.await("all being pooled", func() bool { return len(pool) == count+1 })
	require(w.order(sound).Nonce == order.Nonce(count) && c.final.Number <= before, "the calls are out of order, or their block is final")
	c.price = 1
	c.fork(before, false)
	maps.DeleteFunc(pool, func(nonce order.Nonce, _ *transaction) bool { return nonce < lost })
	return stops, sound
}

// Bug 437.
func TestAnUnfiredStopThatAPoolHoldsKeepsItsTry(t *testing.T) {
	for _, f := range []flavour{publicPool, privatePool} {
		for name, lost := range map[string]order.Nonce{"in line": 0, "behind a gap": 1} {
			t.Run(f.name+", "+name, func(t *testing.T) {
				scenario(t, f, func(w *world, c *modelChain) {
					stops, _ := w.unfires(c, 2, lost)
					reorged := w.now
					givenUp := w.until(20*time.Second, func() bool { return w.order(stops[1]).Newest().Kind == order.Noop })
					require(!givenUp, "a stop that the pool holds gets a no-op %s after the reorg", w.now-reorged)
					c.price, c.shunned = -1, nil
					w.runsWithoutNoop(stops[1])
					w.confirms(stops...)
				})
			})
		}
	}
}

func TestUnfiredStopsThatNodesHaveLostCostNoSoundCallItsTry(t *testing.T) {
	for f, most := range map[flavour]time.Duration{publicPool: 10 * time.Second, sequencer: 7 * time.Second, privatePool: 30 * time.Second} {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, f, func(w *world, c *modelChain) {
				const count = 40
				stops, sound := w.unfires(c, count, count+1)
				reorged := w.now
				c.shunned = nil
				require(w.until(most, func() bool { return c.head.nonces[0] > count }), "the lane is at %d after %s", c.head.nonces[0], most)
				t.Logf("the lane was clear after %s", w.now-reorged)
				w.runsWithoutNoop(sound)
				c.price = -1
				w.confirms(stops...)
			})
		})
	}
}
