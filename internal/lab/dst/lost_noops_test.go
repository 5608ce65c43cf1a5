package dst

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// shunLine has miners shun so many calls, and returns just after the block at which the first gets its no-op.
func (w *world) shunLine(c *modelChain, length int) (first order.Nonce) {
	first, c.shunned = c.head.nonces[0], calls
	w.submitPlain(c, length)
	w.await("a pooled no-op", func() bool {
		tx := c.nodes[0].pool[0][first]
		return tx != nil && tx.noop()
	})
	return first
}

func (w *world) runUntilBeforeBlock(c *modelChain, lead time.Duration) {
	w.run(c.head.minedAt + c.BlockTime - lead - w.now)
}

func TestANoopThatPoolsLoseBetweenSlowBlocksMissesNone(t *testing.T) {
	for name, test := range map[string]struct {
		flavour
		callReturns bool
	}{"public": {publicPool, false}, "private": {privatePool, false}, "gossip brings its call back": {publicPool, true}} {
		t.Run(name, func(t *testing.T) {
			pacedScenario(t, test.flavour, slowBlockTime, func(w *world, c *modelChain) {
				first := w.shunLine(c, 1)
				w.runUntilBeforeBlock(c, 2*time.Second)
				c.emptyPools()
				if test.callReturns {
					c.nodes[0].accept(c.seen[order.Slot{Lane: c.laneOf(0), Nonce: first}][0])
				}
				w.run(3 * time.Second)
				require(c.head.nonces[0] > first, "the no-op has missed its block")
			})
		})
	}
}

// The promise has one block to spare for a single call.
func TestANoopThatMissesASlowBlockIsStillInTime(t *testing.T) {
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) { w.loseNoopAtTheLastMoment(c, 1) })
}

// Bug 33.
func TestALineWhoseFirstNoopMissesASlowBlockIsClearedInTime(t *testing.T) {
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) { w.loseNoopAtTheLastMoment(c, 3) })
}

func (w *world) loseNoopAtTheLastMoment(c *modelChain, length int) {
	since := w.now
	first := w.shunLine(c, length)
	w.runUntilBeforeBlock(c, time.Microsecond)
	c.emptyPools()
	w.fills(c, first+order.Nonce(length), since)
}

func TestSoundCallsThatPoolsLoseWithANoopAreMinedWithIt(t *testing.T) {
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		first := w.shunLine(c, 3)
		c.shunned = nil
		w.runUntilBeforeBlock(c, 2*time.Second)
		c.emptyPools()
		w.run(3 * time.Second)
		require(c.head.nonces[0] == first+3, "only %d of 3 nonces are filled", c.head.nonces[0]-first)
	})
}

func TestTheCheckerNoticesAGapThatTheSixthSlowBlockFills(t *testing.T) {
	for shunned, late := range map[time.Duration]bool{4 * slowBlockTime: false, 5 * slowBlockTime: true} {
		w := tracedWorld(*firstSeed)
		failure := w.play(func() {
			w.addChain(publicPool, slowBlockTime, 1, true)
			c := w.chains[0]
			w.found()
			c.shunned = everything
			w.send(c)
			w.run(shunned)
			c.shunned = nil
			w.settle()
		})
		if late != (failure != "") || late && !strings.Contains(failure, "leaves a gap") {
			t.Errorf("blocks left a nonce out for %s, and the checker says: %.200s", shunned, failure)
		}
	}
}
