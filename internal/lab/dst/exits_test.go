package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 253.
func TestASecondExclusiveExitWaitsForNoFinality(t *testing.T) {
	for name, follows := range map[string]bool{"behind an exit": true, "behind an order that needs no entry": false} {
		throughGuard(t, name, func(w *world, c *modelChain) {
			entry, first := w.guardedPair(c)
			if first.Exclusive = true; !follows {
				first.After = ""
			}
			w.submit(entry, first)
			w.runsWithin(3*time.Second, c, entry, first)
			second := w.exclusive(c)
			second.After = entry.Key
			w.submit(second)
			require(w.until(5*time.Second, func() bool { return w.ran(c, second) }), "the second exit waits")
		}, farFromFinal)
	}
}

// Bug 255.
func TestAnOrderThatMovedOffTheGuardHasNoDeadlineWhileItsPrerequisiteSettles(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		entry, exit := w.guardedPair(c)
		exit.MinBlock = c.head.Number + 20
		w.submit(entry, exit)
		w.runsWithin(3*time.Second, c, entry)
		w.move(false)
		w.run(10 * time.Second)
		require(w.order(exit).Deadline == 0, "its deadline is not lifted")
		w.confirms(exit)
		require(w.order(exit).Deadline != 0, "it gets no new hour")
	}, guarded, farFromFinal)
}

func TestAStepOfAGuardedChainOfOrdersLeavesItsTailAlone(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		specs := []*order.Spec{w.newOrder(c, 0)}
		for i := range 10 {
			specs = append(specs, w.newOrder(c, 0))
			specs[i+1].After = specs[i].Key
		}
		w.submit(specs...)
		w.awaitState(order.Included, specs[8])
		versions := len(w.checker.record(specs[10].Key).versions)
		require(versions == 1, "the last order has been written %d times", versions)
	}, guarded, farFromFinal)
}

// Urgent stops keep the tag from being final, so whatever waited with the named stop would wait for ever.
func TestAStopLossDoesNotWaitWithAStopThatNamesAnotherAddress(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := w.twap(c, 1)[0]
		w.awaitState(order.Sent, first)
		pinned, stopLoss := w.elsewhere(c, first), w.exclusive(c)
		pinned.Trigger, stopLoss.Trigger = priceIs(order.Eq, 0), priceIs(order.Eq, 0)
		w.submit(pinned)
		w.after(12*time.Second, func() { w.submit(stopLoss) })
		for range 15 {
			urgent := w.exclusive(c)
			urgent.Trigger, urgent.Priority = pinned.Trigger, order.Urgent
			w.submit(urgent)
			w.run(time.Second)
		}
		require(w.order(stopLoss).HasSlot(), "the stop-loss is still %s", w.order(stopLoss).State)
	}, threeKeys)
}

func TestAnOrderIsNotPricedOutOfItsTurnByOtherOrdersGas(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := w.exclusive(c)
		first.GasLimit = 10_000_000
		w.submit(first)
		w.awaitState(order.Included, first)
		pinned, next := w.elsewhere(c, first), w.exclusive(c)
		pinned.MaxFee[0] = 3 * tradeGas * usualBaseFee
		w.submit(pinned, next)
		w.awaitState(order.Sent, next)
		require(w.order(pinned).HasSlot(), "it was passed")
	}, threeKeys)
}

// Bug 334.
func TestAStopThatIsSkippedAgainAndAgainDoesNotStarveAnUrgentOrder(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop, urgent := w.exclusive(c), w.exclusive(c)
		stop.Trigger, stop.Priority, urgent.Priority = priceIs(order.Lt, 0), order.Low, order.Urgent
		flicker := func() {
			c.price = -1
			w.until(3*time.Second, func() bool { return w.order(stop).State == order.Sent })
			c.price = 0
			w.run(7 * time.Second)
		}
		w.submit(stop)
		flicker()
		require(slices.ContainsFunc(w.order(stop).Tries, func(try order.Try) bool { return try.Open }), "the stop was not skipped")
		w.submit(urgent)
		for range 4 {
			flicker()
		}
		require(w.order(urgent).HasSlot(), "the urgent order still waits")
	}, guarded, func(w *world) { w.confirmations = 40 })
}

// Bug 336.
func TestAnExclusiveOrderThatNoBlockHoldsIsPassed(t *testing.T) {
	scenario(t, publicPool, func(w *world, _ *modelChain) {
		c := w.chains[0]
		vast, stop := w.exclusive(c), w.exclusive(c)
		vast.GasLimit, stop.Trigger = c.capacity+1, priceIs(order.Eq, 0)
		w.submit(vast, stop)
		require(w.until(5*time.Second, func() bool { return w.order(stop).HasSlot() }), "it holds up its tag:%s", lazy(w.describe))
		w.cancel(vast.Key)
	}, func(w *world) {
		w.addChain(publicPool, blockTime, 1, true, func(c *modelChain) { c.capacity = 3_000_000 })
	})
}

// Bug 212. A change to the code may make the seed draw another run.
func TestAnUrgentOrderGoesFirstAfterAnOutage(t *testing.T) {
	defer func(was bool) { *ofEndpoints = was }(*ofEndpoints)
	*ofEndpoints = true
	playSeed(t, 7231)
}

// Bug 355.
func TestAnOrderThatCouldNotGoAnywayDoesNotHoldItsTagUntilFinality(t *testing.T) {
	for name, hinder := range map[string]func(*order.Spec){
		"its trigger is false again": func(s *order.Spec) { s.Trigger = priceIs(order.Eq, 0) },
		"its max_fee is short":       func(s *order.Spec) { s.GasLimit, s.MaxFee[0] = tradeGas, tradeGas*usualBaseFee/2 },
		"and it has no gas_limit":    func(s *order.Spec) { s.MaxFee[0] = tradeGas * usualBaseFee / 2 },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				first := w.twap(c, 1)[0]
				w.awaitState(order.Included, first)
				pinned, next := w.elsewhere(c, first), w.exclusive(c)
				hinder(pinned)
				w.submit(pinned)
				w.awaitState(order.Queued, pinned)
				c.price = 1
				w.submit(next)
				require(w.until(5*time.Second, func() bool { return w.order(next).HasSlot() }), "it holds up its tag")
			}, threeKeys, farFromFinal)
		})
	}
}

// The order ahead in its tag runs without the entry, so only the second ticket keeps the exit back.
func TestASecondExitDoesNotRunWithoutItsEntryAfterAReorg(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		entry, exit := w.guardedPair(c)
		ahead, from := w.exclusive(c), c.head.Number
		exit.Exclusive = true
		w.submit(entry, ahead)
		w.runsWithin(3*time.Second, c, entry, ahead)
		w.submit(exit)
		w.runsWithin(3*time.Second, c, exit)
		c.price = -1
		for c.head.tickets[w.seats(entry)[0].Ticket] {
			c.reorg(c.head.Number-from, false)
		}
		w.run(10 * time.Second)
		require(w.ran(c, ahead) && !w.ran(c, entry) && !w.ran(c, exit), "the exit has run without its entry, or the case is not reached")
		w.fails(order.DependencyFailed, exit)
	}, guarded, func(w *world) { w.confirmations = 40 })
}

// Bug 357.
func TestAnExclusiveOrderFollowsOneThatRanAgainAfterAReorg(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first, second, from := w.exclusive(c), w.exclusive(c), c.head.Number
		first.Trigger, second.Trigger = priceIs(order.Gte, 0), priceIs(order.Eq, 0)
		w.submit(first)
		w.runsWithin(3*time.Second, c, first)
		w.submit(second)
		w.runsWithin(3*time.Second, c, first, second)
		c.price = -1
		for w.ran(c, first) {
			c.reorg(c.head.Number-from, false)
		}
		w.run(25 * time.Second)
		c.price = 1
		w.runsWithin(3*time.Second, c, first)
		w.await("the skip's finality", func() bool { return !w.order(second).HasOpenTry() })
		c.price = 0
		require(w.until(5*time.Second, func() bool { return w.ran(c, second) }), "it waits for the finality of a success")
	}, guarded, farFromFinal)
}

func TestAPostconditionThatRevertsFailsTheCheckOfASecondExit(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		entry, exit := w.guardedPair(c)
		ahead := w.exclusive(c)
		exit.Exclusive, exit.Postconditions = true, []order.Condition{*condition(readPrice, whileOpen, order.Eq, 0)}
		w.submit(entry, ahead)
		w.runsWithin(3*time.Second, c, entry, ahead)
		w.movePrice(c, -1)
		w.submit(exit)
		w.run(10 * time.Second)
		check := w.order(exit).LastCheck
		require(check != nil && check.Doom != nil, "its check has not failed: %+v", check)
	}, guarded, farFromFinal)
}
