package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// revertedInASpike returns a stop that has reverted once on chain. What is left of its max_fee is short of another try at that price.
func (w *world) revertedInASpike(c *modelChain) *order.Spec {
	const spike = 20
	c.baseFee, c.price = spike*usualBaseFee, 1
	w.run(3 * time.Second)
	stop, gas := w.newOrder(c, 0), uint64(tradeGas)
	if w.goesByGuard(stop) {
		gas = guardedTradeGas + tradeGas/2
	}
	stop.Trigger, stop.Call, stop.GasLimit, stop.MaxFee[0] = priceIs(order.Gte, 0), w.call(trade, 0, 1), tradeGas, 3*spike*usualBaseFee*gas/2
	stop.RetriesByDefault, c.shunned = true, everything
	w.submit(stop)
	w.awaitAttempts(stop, 1)
	c.price, c.shunned = 0, nil
	w.await("its revert", func() bool {
		return w.order(stop).Ended() || len(w.order(stop).Tries) > 0 && !w.order(stop).HasOpenTry()
	})
	c.price = 1
	w.run(2 * time.Minute)
	require(w.order(stop).State == order.Queued, "it is %s: %v", w.order(stop).State, w.order(stop).Failure)
	return stop
}

// Bug 853.
func TestAStopThatRevertsInASpikeWaitsForALowerPrice(t *testing.T) {
	onBothRoutes(t, func(w *world, c *modelChain) {
		stop := w.revertedInASpike(c)
		w.replaceLeader()
		c.baseFee = usualBaseFee
		w.confirms(stop)
	})
}

func TestAStopThatARevertHasLeftShortEndsIfNoLowerPriceComes(t *testing.T) {
	for name, reshape := range map[string][]func(*world){"plain": nil, "guarded": {guarded}} {
		t.Run(name, func(t *testing.T) {
			pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
				stop := w.revertedInASpike(c)
				w.run(time.Hour)
				w.fails(order.FeeLimit, stop)
			}, reshape...)
		})
	}
}
