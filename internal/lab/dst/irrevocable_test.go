package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// What is signed cannot be taken back. These are the limits that follow from that.

func TestAFiredStopIsBumpedThroughAWick(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop := w.signedStop(c)
		c.price = 1
		w.run(time.Second)
		attempts := w.attempts(stop)
		w.run(10 * time.Second)
		require(w.attempts(stop) > attempts, "it was not bumped")
	})
}

func TestACallThatIsMinedAfterItsPreconditionTurnedFalseIsConfirmed(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.Preconditions, c.shunned = []order.Condition{*priceIs(order.Gte, c.price)}, everything
		w.submit(spec)
		w.awaitAttempts(spec, 1)
		c.price, c.shunned = c.price-1, nil
		w.confirms(spec)
	})
}

func TestARevertedAlternativeHoldsTheOthersUntilItIsFinal(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first, second := w.newOrder(c, 0), w.newOrder(c, 0)
		first.OCO, second.OCO, first.Call = "bracket", "bracket", w.call(trap, 0, anyPrice)
		w.submit(first)
		w.awaitState(order.Included, first)
		w.submit(second)
		w.awaitState(order.Sent, second)
		require(w.order(first).Ended(), "it went before the revert was final")
	})
}

// No entry can be taken back from the log, so it is the holder that keeps such a call from the chain.
func TestACallWhoseCheckGrewOldInASlowCommitIsNotSent(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		for _, n := range c.nodes {
			n.delay = w.tuning.MaxCheckAge / 2
		}
		w.run(5 * time.Second)
		spec := w.newOrder(c, 0)
		spec.Preconditions = []order.Condition{*priceIs(order.Gte, c.price)}
		w.ambush(afterSign, func(*host) {
			c.price--
			for _, s := range w.stores {
				s.stalledUntil = w.now + w.tuning.MaxCheckAge*6/10
			}
		})
		w.submit(spec)
		w.awaitAttempts(spec, 1)
		w.fails(order.PreconditionFailed, spec)
	})
}
