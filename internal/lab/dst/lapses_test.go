package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestLapsedCallsHoldTheirLaneForTwoBlocks(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		specs := make([]*order.Spec, 50)
		for i := range specs {
			if specs[i] = w.newOrder(c, byte(i%positions)); i%5 == 0 {
				specs[i].Preconditions = []order.Condition{*priceIs(order.Eq, 0)}
			}
		}
		w.submit(specs...)
		w.awaitState(order.Included, specs...)
		c.price = 1
		c.reorg(finalityBlocks, false)
		forked := c.head.Number
		w.await("the lane being mined again", func() bool { return int(c.head.nonces[0]) == len(specs) })
		require(c.head.Number <= forked+2, "that took %d blocks", c.head.Number-forked)
		for i, spec := range specs {
			if i%5 == 0 {
				w.fails(order.PreconditionFailed, spec)
			} else {
				w.confirms(spec)
			}
		}
	})
}

func TestACheckThatRestsOnAnUndoneCallOfItsTagDoesNotLapse(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		opening := w.send(c)
		w.awaitState(order.Included, opening)
		closing := w.newOrder(c, 0)
		closing.Preconditions = []order.Condition{*condition(readPosition, 0, order.Ne, 0)}
		w.submit(closing)
		w.awaitState(order.Included, closing)
		c.shunned = func(tx *transaction) bool { return tx.call.Equal(opening.Call) }
		c.reorg(finalityBlocks, false)
		w.run(5 * time.Second)
		c.shunned = nil
		w.runsWithoutNoop(opening, closing)
	}, threeKeys)
}

// A nonce that was used without a transaction is believed later, and here no block comes to bring that news.
func TestALapsedCallDoesNotWaitForAnEarlierOneThatHasLostItsNonce(t *testing.T) {
	scenario(t, idlePool, func(w *world, c *modelChain) {
		c.shunned = everything
		earlier := w.send(c)
		c.delegating[0], c.meddled = true, true
		w.run(2 * blockTime)
		later := w.atPrice(c, 0)
		w.submit(later)
		w.awaitAttempts(later, 1)
		w.movePrice(c, 1)
		c.emptyPools()
		c.shunned = calls
		w.fails(order.NonceTaken, earlier)
		w.resume(c)
		w.fails(order.PreconditionFailed, later)
	})
}
