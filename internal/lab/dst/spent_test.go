package dst

import (
	"cmp"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func paidForSkip(try *order.Try) bool {
	record := try.Inclusion.Record
	return record != nil && try.Seat != nil && try.Seat.PaysSkips && carried.Outcome(record.Outcome) == carried.ConditionFalse
}

// cannotPay reports whether what is left of an order's max_fee is short of a try at the chain's least price. After a skip or a revert, the
// least in an hour for which it was due will do.
func (k *checker) cannotPay(o *order.Order) bool {
	c, price := k.w.chain(o.Spec.ChainID), uint64(0)
	for try := range o.AllTries {
		if !paidForSkip(try) && try.Inclusion.Outcome != order.CallReverted || o.EndedAt.Sub(o.DueAt) < time.Hour {
			continue
		}
		lowest := c.head.BaseFee
		for back := range min(uint64(time.Hour/c.BlockTime), c.head.Number) {
			lowest = min(lowest, c.atHeight[c.head.Number-back][0].BaseFee)
		}
		price = lowest*9/8 + max(c.tipFloor, usualTip)
	}
	another := (cmp.Or(o.Spec.GasLimit, 2*tradeGas) + markGas) * max(price, c.LeastPrice())
	if o.Spec.CountsOverhead && o.Spec.Guarded {
		another += overheadAtMost(o.Spec, max(price, c.LeastPrice()))
	}
	return !o.Spec.MaxFee.IsZero() && o.Spec.MaxFee.LtUint64(costBeside(o, order.Slot{})+another)
}

func endsForAHopelessMaxFee(w *world, c *modelChain) {
	hopeless, thrifty := w.newOrder(c, 0), w.newOrder(c, 0)
	hopeless.MaxFee[0] = tradeGas / 2 * c.LeastPrice()                                                         // That covers its data, so the API takes it.
	if thrifty.MaxFee[0] = 3 * tradeGas * c.LeastPrice(); isGuarded(thrifty.Call) && w.policy.Guard == guard { // With the guard's gas it needs 3.7.
		thrifty.MaxFee[0] = 4 * tradeGas * c.LeastPrice()
	}
	w.submit(hopeless, thrifty)
	w.run(2 * time.Minute)
	require(w.order(hopeless).Ended(), "it still waits: %+v", w.order(hopeless).LastCheck)
	w.fails(order.FeeLimit, hopeless)
	require(w.order(thrifty).State == order.Queued, "one that a lower price would fit is %s", w.order(thrifty).State)
}

// Bug 163.
func TestAnOrderEndsIfNoPriceCouldFitItsMaxFee(t *testing.T) {
	variant(t, "plain", endsForAHopelessMaxFee)
	throughGuard(t, "guarded", endsForAHopelessMaxFee)
	variant(t, "where data may cost gas", func(w *world, c *modelChain) {
		c.DataCostsGas = true
		w.restartExecutors()
		endsForAHopelessMaxFee(w, c)
	})
}

// wick fires a stop, and takes the price back before its carrier is mined. If it is not signed, the price stays.
func (w *world) wick(c *modelChain, stop *order.Spec) (skipped bool) {
	tries := len(w.seats(stop))
	c.price, c.shunned = -1, everything
	skipped = w.until(10*time.Second, func() bool { return len(w.seats(stop)) > tries })
	if c.shunned = nil; skipped {
		c.price = 0
		w.await("its rest", func() bool { return w.order(stop).State == order.Waiting })
	}
	return skipped
}

func (w *world) thriftyStop(c *modelChain, gasLimit uint64) *order.Spec {
	stop := w.newOrder(c, 0)
	stop.Trigger, stop.GasLimit, stop.MaxFee[0] = priceIs(order.Lt, 0), gasLimit, 3*usualBaseFee*guardedTradeGas
	w.submit(stop)
	w.awaitState(order.Waiting, stop)
	require(w.wick(c, stop), "it has had no try")
	return stop
}

func (w *world) spendOnWicks(c *modelChain, stop *order.Spec) {
	for w.wick(c, stop) {
		paid := w.order(stop).PaidBefore()
		require(!paid.Gt(&stop.MaxFee), "it has paid %s of a max_fee of %s", &paid, &stop.MaxFee)
	}
}

// Bug 231.
func TestAStopPaysForItsSkipsFromItsMaxFee(t *testing.T) {
	for name, gasLimit := range map[string]uint64{"with a gas_limit": tradeGas, "without one": 0} {
		t.Run(name, func(t *testing.T) {
			pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
				stop := w.thriftyStop(c, gasLimit)
				w.spendOnWicks(c, stop)
				w.run(time.Hour + time.Minute)
				w.fails(order.FeeLimit, stop)
			}, guarded)
		})
	}
	throughGuard(t, "and outlasts a spike", func(w *world, c *modelChain) {
		stop := w.thriftyStop(c, tradeGas)
		c.baseFee = 10 * usualBaseFee
		w.run(time.Second)
		c.price = -1
		w.run(3 * time.Minute)
		require(w.order(stop).State == order.Queued, "it is %s", w.order(stop).State)
		c.baseFee = usualBaseFee
		w.confirms(stop)
	})
	throughGuard(t, "and one in which it was skipped", func(w *world, c *modelChain) {
		c.baseFee = 2 * usualBaseFee
		w.run(time.Second)
		stop := w.thriftyStop(c, tradeGas)
		w.spendOnWicks(c, stop)
		w.run(3 * time.Minute)
		c.baseFee = usualBaseFee / 4
		w.confirms(stop)
	})
	throughGuard(t, "and takes a higher one until they are final", func(w *world, c *modelChain) {
		c.finality = 1 << 20
		stop := w.thriftyStop(c, tradeGas)
		w.spendOnWicks(c, stop)
		require(w.order(stop).State == order.Queued && w.order(stop).Failure == nil, "it is stopped: %v", w.order(stop).Failure)
		raised := *stop
		raised.Revision, raised.MaxFee[0], c.finality = 1, 2*stop.MaxFee[0], finalityBlocks
		w.submit(&raised)
		w.confirms(stop)
	}, farFromFinal)
}
