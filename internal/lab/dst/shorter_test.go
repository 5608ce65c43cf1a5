package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestAReorgToAShorterChainUndoesAnInclusion(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.rates.shorterFork = 1
		spec := w.send(c)
		w.awaitState(order.Included, spec)
		c.halted = true
		c.fork(w.order(spec).Inclusion.Block.Number-2, false)
		w.run(30 * time.Second)
		require(w.order(spec).State == order.Sent, "the order is %s", w.order(spec).State)
		c.halted = false
	})
}

func TestAnEndpointThatIsBehindOnAnOrphanHaltsNothing(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		spec := w.send(c)
		w.awaitState(order.Included, spec)
		w.run(2 * blockTime)
		orphan, n := c.head, c.nodes[0]
		c.fork(w.order(spec).Inclusion.Block.Number-1, true)
		w.confirms(spec)
		require(orphan.Number > c.final.Number && orphan.Number < c.head.Number, "the orphan is block %d, the final one %d and the head %d",
			orphan.Number, c.final.Number, c.head.Number)
		n.frozen, n.head, n.final = true, orphan, orphan.ancestor(orphan.Number-c.finality)
		w.restartExecutors()
		w.run(10 * time.Second)
	})
}

func TestAShorterChainThatLostAFinalBlockGetsNoCallAndHalts(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := w.send(c)
		w.confirms(first)
		c.halted = true
		c.fork(w.order(first).Inclusion.Block.Number-1, true)
		c.head = c.head.parent
		c.publish()
		w.run(3 * time.Second)
		spec, whole := w.submitPlain(c, 1)[0], w.checker.lane(order.LaneID{ChainID: c.ID})
		w.run(10 * time.Second)
		require(w.attempts(spec) == 0, "a call is signed on a chain that has lost a final block")
		c.halted = false
		w.await("a halt", func() bool { return whole.alarmed })
		require(w.attempts(spec) == 0, "a call is signed before the halt")
	})
}

// Bug 196.
func TestAReorgToAShorterChainIsFollowedWithinASlowBlock(t *testing.T) {
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		w.rates.shorterFork = 1
		spec := w.send(c)
		w.awaitState(order.Included, spec)
		orphan := w.order(spec).Inclusion.Block
		w.run(3 * slowBlockTime)
		c.fork(orphan.Number-1, false)
		w.run(slowBlockTime)
		in := w.order(spec).Inclusion
		require(in == nil || in.Block != orphan, "the order still shows its orphaned block")
	}, func(w *world) { w.confirmations = 4 })
}
