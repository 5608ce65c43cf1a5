package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Each test here holds the bound of a limit that docs/guarantees.md states.

// The limit of bug 24.
func TestOnAnIdleChainAChangeStaysHiddenOnlyWhileNobodyNamesItsBlock(t *testing.T) {
	for name, clientKnows := range map[string]bool{"the client names it": true, "one endpoint shows it": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, idlePool, func(w *world, c *modelChain) {
				c.addNode()
				w.movePrice(c, 5)
				w.confirms(w.send(c))
				c.nodes[0].frozen, c.nodes[1].lag = clientKnows, 5*time.Second
				w.movePrice(c, 4)
				spec := w.newOrder(c, 0)
				if spec.Preconditions, spec.MinBlock = []order.Condition{*priceIs(order.Eq, 5)}, 0; clientKnows {
					spec.MinBlock = c.head.Number
				}
				w.submit(spec)
				w.run(4 * time.Second)
				c.calm()
				w.fails(order.PreconditionFailed, spec)
				require(w.attempts(spec) == 0, "it is signed on a precondition that was false before it was submitted")
			})
		})
	}
}

// The limit of bug 375.
func TestARollbackOfEveryDiskHaltsEveryChainOnceOneShowsALostCall(t *testing.T) {
	for name, outage := range map[string]time.Duration{"at once": 0, "after an outage": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				other, stop := w.chains[1], w.newOrder(c, 0)
				stop.Trigger = priceIs(order.Lt, -5)
				w.submit(stop)
				w.awaitState(order.Waiting, stop)
				w.run(3 * w.savePeriod)
				m := w.mark()
				w.cancel(stop.Key)
				w.fails(order.Cancelled, stop)
				w.confirms(w.send(other))
				w.rollBackEveryDisk(m)
				if w.startAll(); outage > 0 {
					w.cutOff(other)
					w.run(outage)
					w.mendNetwork()
					clear(other.cutFrom)
					require(w.until(10*time.Second, func() bool { return w.health() == wire.Halted }), "the shard trades on")
				}
				c.price = -10
				w.run(20 * time.Second)
				require(w.attempts(stop) == 0, "a cancelled stop is signed")
				w.replayAndRecover()
				w.awaitResumed()
				w.fails(order.Cancelled, stop)
			}, twoChains, smallWindow)
		})
	}
}

// The limit of bug 215.
func TestALostCallThatAReorgPutsInPlaceOfTheFenceHaltsTheShard(t *testing.T) {
	scenario(t, privatePool, func(w *world, c *modelChain) {
		lost := w.loseUnmined(c)
		before := c.head.Number
		c.shunned = calls
		w.startAll()
		w.await("the end of the fence", func() bool { return w.health() == wire.Healthy && w.lane().Mined > maxFence })
		c.shunned, c.favoured = nil, firstAttempt
		c.reorg(c.head.Number-before, false)
		w.await("the halt", func() bool { return w.health() == wire.Halted })
		w.replayAndRecover()
		w.awaitResumed()
		w.confirms(lost)
	}, smallWindow, func(w *world) { w.confirmations = 64 })
}
