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
					givenUp := w.until(22*time.Second, func() bool { return w.order(stops[1]).Newest().Kind == order.Noop })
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
	for _, f := range []flavour{publicPool, sequencer, privatePool} {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, f, func(w *world, c *modelChain) {
				const count, most = 40, 27 * time.Second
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

// refires has the pool lose an unfired stop, whose trigger holds again just before its 25 s are over. Miners still shun it.
func (w *world) refires(c *modelChain) *order.Spec {
	stops, _ := w.unfires(c, 1, 2)
	w.after(24*time.Second, func() { c.price = -1 })
	return stops[0]
}

// Bug 455.
func TestAStopThatFiresAgainGetsItsTurn(t *testing.T) {
	for name, killsHolder := range map[string]bool{"one holder": false, "two holders": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, privatePool, func(w *world, c *modelChain) {
				stop := w.refires(c)
				if w.run(20 * time.Second); killsHolder {
					w.holder().kill()
				}
				w.run(7 * time.Second)
				c.shunned = nil
				w.runsWithoutNoop(stop)
			})
		})
	}
}

func TestAStopIsNotChargedForBlocksThatNeverHadIt(t *testing.T) {
	scenario(t, privatePool, func(w *world, c *modelChain) {
		stop := w.refires(c)
		w.await("its no-op", func() bool { return w.order(stop).Newest().Kind == order.Noop })
		require(w.order(stop).Failure.Reason == order.Delayed, "it fails as %v", *w.order(stop).Failure)
		c.shunned = nil
		w.confirms(stop)
	})
}
