package dst

import (
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// blip signs a stop that miners leave out, so that it needs bumps, and has its precondition false for a while.
func (w *world) blip(c *modelChain, lasting time.Duration) *order.Spec {
	stop := w.newOrder(c, 0)
	stop.Trigger, stop.Preconditions, c.shunned = priceIs(order.Lt, 0), []order.Condition{*priceIs(order.Gte, -1)}, calls
	w.submit(stop)
	w.awaitState(order.Waiting, stop)
	c.price = -1
	w.awaitAttempts(stop, 1)
	c.price = -2
	w.run(lasting)
	c.price, c.shunned = -1, nil
	return stop
}

func TestASignedStopWhosePreconditionTurnsFalse(t *testing.T) {
	variant(t, "outlasts a few seconds of that", func(w *world, c *modelChain) { w.runsWithoutNoop(w.blip(c, 4*time.Second)) })
	variant(t, "frees its lane if that lasts", func(w *world, c *modelChain) {
		stop := w.blip(c, 10*time.Second)
		require(c.head.nonces[0] == 1, "it still holds its nonce")
		w.triesAgain(1, order.PreconditionFailed, stop)
		w.confirms(stop)
	})
}

func TestASignedStopOutlastsAFeePastItsLimit(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop := w.newOrder(c, 0)
		stop.Trigger, stop.GasLimit, stop.MaxFee = priceIs(order.Lt, 0), tradeGas, uint256.Int{3 * usualBaseFee * tradeGas}
		w.submit(stop)
		w.awaitState(order.Waiting, stop)
		c.price, c.shunned = -1, calls
		w.awaitAttempts(stop, 1)
		c.baseFee, c.shunned = 10*usualBaseFee, nil
		w.run(40 * time.Second)
		c.baseFee = usualBaseFee
		w.confirms(stop)
	})
}

func TestAStopThatRevertsOnChainRestsAgainIfItAsks(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop := w.newOrder(c, 0)
		stop.Trigger, stop.Call, stop.RetryReverts, c.price = priceIs(order.Lt, 0), w.call(trap, 0, anyPrice), 1, -1
		w.submit(stop)
		w.awaitState(order.Included, stop)
		c.price = 0
		w.triesAgain(1, order.Reverted, stop)
		require(w.order(stop).State == order.Waiting, "it is %s", w.order(stop).State)
	})
}
