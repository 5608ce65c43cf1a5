package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bugs 223 and 24, beyond their first cases.
func TestNoEndpointHidesAChangeFromBeforeAnOrder(t *testing.T) {
	t.Run("where blocks come on demand", func(t *testing.T) {
		scenario(t, idlePool, func(w *world, c *modelChain) {
			w.failsItsPreconditionUnsigned(c, w.justAfterAChange(c, zeroPrice))
		})
	})
	variant(t, "whose min_block is older", func(w *world, c *modelChain) {
		spec := w.justAfterAChange(c, zeroPrice)
		spec.MinBlock = c.head.Number - 4
		w.failsItsPreconditionUnsigned(c, spec)
	})
	variant(t, "or from before its revision", func(w *world, c *modelChain) {
		first := w.submitTimed(c, time.Hour, 2*time.Hour)
		w.run(10 * time.Second)
		terms, revised := w.justAfterAChange(c, zeroPrice), *first
		revised.Revision, revised.NotBefore, revised.GasLimit, revised.Preconditions = 1, 0, terms.GasLimit, terms.Preconditions
		w.failsItsPreconditionUnsigned(c, &revised)
	})
	variant(t, "though the last one was held", func(w *world, c *modelChain) {
		w.failsItsPreconditionUnsigned(c, w.revisionOfAHeldOrder(c, nil))
	})
}

// revisionOfAHeldOrder returns that of an order which waits for endpoints that lag. Its new precondition has just turned false.
func (w *world) revisionOfAHeldOrder(c *modelChain, trigger *order.Condition) *order.Spec {
	w.threeEndpoints(c)
	for _, n := range c.nodes {
		n.lag = 6 * blockTime
	}
	w.run(3 * time.Second)
	first := w.newOrder(c, 0)
	first.GasLimit, first.Trigger, first.Preconditions = 100_000, trigger, []order.Condition{*priceIs(order.Gte, 0)}
	first.Revision = 1
	w.submit(first)
	w.awaitState(order.Queued, first)
	w.run(blockTime)
	c.price = 1
	w.run(2 * blockTime)
	revised := *first
	revised.Revision, revised.Preconditions = 2, []order.Condition{*priceIs(order.Eq, 0)}
	return &revised
}

// Bug 395.
func TestNoChangeIsHiddenFromAHeldStopsRevision(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		revised := w.revisionOfAHeldOrder(c, priceIs(order.Gte, 0))
		w.submit(revised)
		w.run(3 * time.Second)
		require(w.order(revised).Spec.Revision == 2, "the revision came too late")
		require(w.attempts(revised) == 0, "it is signed on a precondition that was false before its revision")
	})
}

func TestANewOrderWaitsOnlyForTheSecondEndpointsLag(t *testing.T) {
	for _, lag := range []time.Duration{0, 4 * blockTime} {
		variant(t, lag.String(), func(w *world, c *modelChain) {
			w.threeEndpoints(c)
			c.nodes[1].lag, c.nodes[2].lag = lag, lag
			w.run(3 * time.Second)
			for range 20 {
				spec, since := w.newOrder(c, 0), w.now
				spec.GasLimit, spec.Preconditions = 100_000, []order.Condition{*priceIs(order.Eq, 0)}
				w.submit(spec)
				w.awaitAttempts(spec, 1)
				require(w.now-since < lag+2*blockTime, "it waited %s", w.now-since)
				w.run(137 * time.Millisecond)
			}
		})
	}
}

func TestRevisionsThatOutrunTheEndpointsHoldNoOrderForEver(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.threeEndpoints(c)
		c.nodes[1].lag, c.nodes[2].lag = 4*blockTime, 4*blockTime
		w.run(3 * time.Second)
		spec := w.newOrder(c, 0)
		spec.GasLimit, spec.Preconditions = 100_000, []order.Condition{*priceIs(order.Eq, 0)}
		for w.attempts(spec) == 0 {
			require(spec.Revision < 5, "it is still unsigned")
			spec = new(*spec)
			spec.Revision++
			w.submit(spec)
			w.run(2 * blockTime)
		}
	})
}

// Bug 395. Each revision moves the trigger, sooner than the endpoints get the block of the last.
func TestATrailingStopIsSignedSoonAndOnNoBlockFromBeforeItsRevision(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.threeEndpoints(c)
		c.nodes[1].lag, c.nodes[2].lag = 6*blockTime, 6*blockTime
		w.run(3 * time.Second)
		spec, sentAt := w.newOrder(c, 0), map[uint64]uint64{}
		spec.GasLimit = 100_000
		for w.attempts(spec) == 0 {
			require(spec.Revision < 10, "it is still unsigned")
			spec = new(*spec)
			spec.Revision++
			spec.Trigger, sentAt[spec.Revision] = priceIs(order.Lte, 100+int64(spec.Revision)), c.head.Number
			w.submit(spec)
			w.run(2 * blockTime)
		}
		signed := w.order(spec)
		checked, since := signed.Attempts[0].RestsOn().Number, sentAt[signed.Spec.Revision]
		require(checked >= since, "revision %d came at block %d, and is checked on block %d", signed.Spec.Revision, since, checked)
	})
}
