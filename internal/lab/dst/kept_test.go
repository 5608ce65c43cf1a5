package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The first call's lane is cleared only after the usual 25 s, so the second must wait for longer than those.
func TestACallOutlastsTheClearingOfTheLaneThatItsTagWaitsFor(t *testing.T) {
	for _, pace := range []time.Duration{blockTime, 2 * time.Second} {
		t.Run(pace.String(), func(t *testing.T) {
			pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
				other, opening, closing := w.newOrder(c, 1), w.newOrder(c, 0), w.newOrder(c, 0)
				other.Signer, opening.Signer, closing.Signer = new(keyAddress(0)), new(keyAddress(0)), new(keyAddress(1))
				closing.Preconditions = []order.Condition{*condition(readPosition, 0, order.Ne, 0)}
				w.submit(other, opening)
				w.awaitState(order.Included, other, opening)
				w.submit(closing)
				w.awaitState(order.Included, closing)
				c.shunned = func(tx *transaction) bool { return tx.from == keyAddress(0) && tx.nonce == 0 && calls(tx) }
				c.reorg(finalityBlocks, false)
				w.triesAgain(1, order.Unincludable, other)
				w.confirms(other)
				w.runsWithoutNoop(opening, closing)
			}, threeKeys)
		})
	}
}

// Bug 43.
func TestAStuckLaneFailsNoOrderOfAnotherThroughItsTag(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		opening, closing := w.newOrder(c, 0), w.newOrder(c, 0)
		opening.Signer, closing.Signer = &w.lanes[0].Signer, &w.lanes[1].Signer
		closing.Preconditions = []order.Condition{*condition(readPosition, 0, order.Ne, 0)}
		for _, spec := range []*order.Spec{opening, closing} {
			w.submit(spec)
			w.awaitState(order.Included, spec)
		}
		w.configure(wire.Configure{Lane: w.lanes[0], Mode: order.Paused})
		c.reorg(finalityBlocks, false)
		w.run(50 * time.Second)
		w.resume(c)
		w.confirms(opening, closing)
	}, threeKeys)
}

// Bug 43.
func TestAnOrderWhosePriceAgesBehindAStopTriesAgain(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop, pulled := w.newOrder(c, 0), w.newOrder(c, 1)
		stop.Trigger, pulled.Append = priceIs(order.Eq, 1), &order.Feed{Source: "prices", ID: "a"}
		w.submit(stop)
		c.shunned, c.price = everything, 1
		w.awaitAttempts(stop, 1)
		w.submit(pulled)
		w.awaitAttempts(pulled, 1)
		c.shunned, c.price = nil, 0
		c.emptyPools()
		c.reorg(finalityBlocks, false)
		w.confirms(pulled)
	})
}

// Each one's failed check counts only once the one before has been mined, so they would get their no-ops in turn.
func TestALineOfOneTagWhosePreconditionAReorgHasUndoneIsClearedWithinAMinute(t *testing.T) {
	undoneLineIsCleared(t, 1, false)
}

// Bug 132.
func TestAnUndoneLineBetweenSoundCallsIsClearedWithinAMinute(t *testing.T) {
	undoneLineIsCleared(t, 1, true)
}

// Bug 132.
func TestAnUndoneLineInTwoLanesIsClearedWithinAMinute(t *testing.T) {
	undoneLineIsCleared(t, 2, false)
}

func undoneLineIsCleared(t *testing.T, lanes int, mixed bool) {
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		var sound []*order.Spec
		for i := range finalityBlocks {
			spec := w.newOrder(c, 0)
			spec.Signer, spec.Preconditions = new(keyAddress(i%lanes)), []order.Condition{*priceIs(order.Eq, 0)}
			if w.submit(spec); mixed {
				other := w.newOrder(c, 1)
				other.Signer, sound = spec.Signer, append(sound, other)
				w.submit(other)
			}
			w.awaitState(order.Included, spec)
		}
		used := c.head.nonces
		c.price = 1
		c.emptyPools()
		c.reorg(finalityBlocks, false)
		w.run(time.Minute)
		require(c.head.nonces == used, "the nonces are %d, and were %d", c.head.nonces, used)
		w.runsWithoutNoop(sound...)
	}, threeKeys)
}
