package dst

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// These hold two promises against each other: a gap is filled within 60 s, and a no-op needs a reason.

// onEachPace runs a script on a public pool with each of these block times.
func onEachPace(t *testing.T, script func(w *world, c *modelChain)) {
	t.Helper()
	for _, every := range []time.Duration{blockTime, 2 * time.Second, slowBlockTime} {
		t.Run(every.String(), func(t *testing.T) { pacedScenario(t, publicPool, every, script) })
	}
}

// fills requires the first lane's nonces below next to be mined within 60 s of since.
func (w *world) fills(c *modelChain, next order.Nonce, since time.Duration) {
	require(w.until(since+gapLimit-w.now, func() bool { return c.head.nonces[0] >= next }), "the gap at %d is open after %s:%s", c.head.nonces[0], gapLimit, lazy(w.describe))
}

// runsWithoutNoop requires orders to confirm, with no no-op ever signed for them.
func (w *world) runsWithoutNoop(specs ...*order.Spec) {
	w.confirms(specs...)
	for _, spec := range specs {
		o := w.order(spec)
		noop := slices.ContainsFunc(o.Attempts, func(a order.Attempt) bool { return a.Kind == order.Noop })
		require(!noop && len(o.Tries) == 0, "%s got a no-op", spec.Key)
	}
}

// runsUncharged requires orders to confirm, with no try held against them.
func (w *world) runsUncharged(specs ...*order.Spec) {
	w.confirms(specs...)
	for _, spec := range specs {
		for _, try := range w.order(spec).Tries {
			require(try.Failure.Reason == order.Delayed, "%s is charged: %v", spec.Key, try.Failure)
		}
	}
}

func TestAGapIsFilledWithin60SecondsThroughRepeatedTakeovers(t *testing.T) {
	for name, takeOver := range map[string]func(*world){
		"holders": func(w *world) { w.holder().kill() },
		"leaders": func(w *world) { w.leader().kill() },
		"both":    func(w *world) { w.holder().kill(); w.leader().kill() },
	} {
		t.Run(name, func(t *testing.T) {
			onEachPace(t, func(w *world, c *modelChain) {
				c.shunned = func(tx *transaction) bool { return tx.nonce == 0 && calls(tx) }
				w.send(c)
				since, behind := w.now, w.send(c)
				for at := 7 * time.Second; at < gapLimit; at += 9 * time.Second {
					w.after(at, func() { takeOver(w); w.after(time.Second, w.startAll) })
				}
				w.fills(c, 1, since)
				w.runsWithoutNoop(behind)
				w.run(since + gapLimit - w.now)
			})
		})
	}
}

// Bug 33.
func TestALineOfShunnedSlotsIsClearedInTime(t *testing.T) {
	for _, length := range []int{2, 4, 10, 40} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			onEachPace(t, func(w *world, c *modelChain) {
				c.shunned = calls
				w.awaitState(order.Sent, w.submitPlain(c, length)...)
				w.fills(c, order.Nonce(length), w.now)
			})
		})
	}
}

func TestShunnedCallsOnSlowBlocksFailNoOrderThroughTakeovers(t *testing.T) {
	const window = 16
	for shunned := order.Nonce(1); shunned <= window; shunned++ {
		for _, takeovers := range []time.Duration{time.Hour, 9 * time.Second} {
			t.Run(fmt.Sprint(shunned, "/takeovers every ", takeovers), func(t *testing.T) {
				pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
					c.shunned = func(tx *transaction) bool { return tx.nonce < shunned && calls(tx) }
					specs := w.submitPlain(c, window)
					w.awaitState(order.Sent, specs...)
					since := w.now
					w.every(takeovers, func() {
						if c.head.nonces[0] < shunned {
							w.holder().kill()
							w.leader().kill()
							w.after(time.Second, w.startAll)
						}
					})
					w.run(3 * slowBlockTime)
					late := w.submitPlain(c, 1)[0]
					w.fills(c, shunned-1, since)
					require(!w.order(late).HasSlot(), "a new order joined the line")
					w.fills(c, window, since)
					w.runsWithoutNoop(late)
					if w.confirms(specs...); shunned == 1 {
						w.runsWithoutNoop(specs[1:]...)
					}
				})
			})
		}
	}
}

func TestAnOutageThatShowsCostsNoNoop(t *testing.T) {
	for name, lasts := range map[string]func(w *world, c *modelChain, on bool){
		"sends hang":       func(w *world, _ *modelChain, on bool) { w.rates.hungSend = map[bool]float64{true: 1}[on] },
		"nothing can sign": func(w *world, _ *modelChain, on bool) { w.rates.keyFailure = map[bool]float64{true: 1}[on] },
		"no node answers":  func(_ *world, c *modelChain, on bool) { c.nodes[0].hangs = on },
		"no block comes":   func(_ *world, c *modelChain, on bool) { c.halted = on },
		"no funds": func(_ *world, c *modelChain, on bool) {
			c.funds[0] = map[bool]uint64{false: usualFunds}[on]
		},
		"a pause": func(w *world, _ *modelChain, on bool) {
			w.configure(wire.Configure{Lane: w.lanes[0], Mode: map[bool]order.Mode{true: order.Paused, false: order.Active}[on]})
		},
	} {
		t.Run(name, func(t *testing.T) {
			onEachPace(t, func(w *world, c *modelChain) {
				w.confirms(w.send(c))
				c.tipFloor = 3 * usualTip // So they need a bump.
				specs := w.submitPlain(c, 10)
				w.awaitState(order.Sent, specs...)
				lasts(w, c, true)
				w.run(3 * gapLimit)
				lasts(w, c, false)
				w.runsWithoutNoop(specs...)
			})
		})
	}
}

func TestANoopOutbidsItsCallAtAHighBaseFee(t *testing.T) {
	onEachPace(t, func(w *world, c *modelChain) {
		c.baseFee = 40 * gwei
		c.shunned = func(tx *transaction) bool { return tx.nonce == 0 && (calls(tx) || tx.fees.Tip < 20*gwei) }
		w.run(2 * c.BlockTime)
		w.send(c)
		since := w.now
		w.send(c)
		w.fills(c, 1, since)
	})
}

func TestAFeePastTheCeilingCostsNoOrder(t *testing.T) {
	for name, fee := range map[string]uint64{"for calls": 60 * gwei, "for no-ops too": 200 * gwei} {
		t.Run(name, func(t *testing.T) {
			onEachPace(t, func(w *world, c *modelChain) {
				c.baseFee = fee // Lanes know only the last block's.
				specs := w.submitPlain(c, 10)
				w.awaitState(order.Sent, specs...)
				w.run(3 * gapLimit)
				require(w.health() == wire.FeesTooHigh, "the lane is %s", w.health())
				c.baseFee = usualBaseFee
				if fee > w.policy.Ceilings.Noop {
					w.runsWithoutNoop(specs...)
					return
				}
				w.runsUncharged(specs...)
				for _, spec := range specs {
					require(len(w.order(spec).Tries) == 1, "%s lost %d tries", spec.Key, len(w.order(spec).Tries))
				}
			})
		})
	}
}

func TestAnIdleLaneHearsThatTipsHaveFallen(t *testing.T) {
	onEachPace(t, func(w *world, c *modelChain) {
		c.crowded(20, 10, 0)
		c.crowd.tip = 500 * gwei
		w.run(2 * c.BlockTime)
		specs := w.submitPlain(c, 100)
		require(w.until(10*c.BlockTime, func() bool { return w.health() == wire.FeesTooHigh }), "the lane is %s", w.health())
		c.crowd.demand = 0
		w.runsWithoutNoop(specs...)
	})
}

func TestAnOutageOfTheChainCostsNoOrder(t *testing.T) {
	for _, outage := range []time.Duration{35 * time.Second, 100 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			onEachPace(t, func(w *world, c *modelChain) {
				c.halted = true
				specs := w.submitPlain(c, 10)
				w.awaitState(order.Sent, specs...)
				w.run(outage)
				c.halted = false
				w.runsWithoutNoop(specs...)
			})
		})
	}
}

// pricedOut sends an order whose max_fee is soon under the base fee.
func (w *world) pricedOut(c *modelChain) *order.Spec {
	spec := w.newOrder(c, 0)
	spec.GasLimit, spec.MaxFee = tradeGas, uint256.Int{3 * usualBaseFee * tradeGas}
	c.baseFee = 10 * usualBaseFee
	w.submit(spec)
	w.awaitAttempts(spec, 1)
	return spec
}

func TestAnOrdersOwnMaxFee(t *testing.T) {
	t.Run("outlasts a short spike", func(t *testing.T) {
		onEachPace(t, func(w *world, c *modelChain) {
			spec, behind := w.pricedOut(c), w.send(c)
			w.run(15 * time.Second)
			c.baseFee = usualBaseFee
			w.runsWithoutNoop(spec, behind)
		})
	})
	t.Run("holds no other past 60 s", func(t *testing.T) {
		onEachPace(t, func(w *world, c *modelChain) {
			w.once = true
			spec, since := w.pricedOut(c), w.now
			behind := w.send(c)
			w.fills(c, 1, since)
			w.runsWithoutNoop(behind)
			w.fails(order.FeeLimit, spec)
		})
	})
	t.Run("nor with a no-op between two that miners find too cheap", func(t *testing.T) {
		pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
			c.shunned = calls
			var specs []*order.Spec
			for range 3 {
				spec := w.newOrder(c, 0)
				spec.GasLimit, spec.MaxFee = tradeGas, uint256.Int{13 * usualBaseFee / 10 * tradeGas}
				w.submit(spec)
				w.awaitAttempts(spec, 1)
				specs = append(specs, spec)
			}
			w.cancel(specs[1].Key)
			w.fills(c, 2, w.now)
			w.fills(c, 3, w.now-slowBlockTime) // The third has a trial of three blocks.
		})
	})
	t.Run("nor behind a call that blocks until it is cancelled", func(t *testing.T) {
		onEachPace(t, func(w *world, c *modelChain) {
			w.once = true
			c.shunned = func(tx *transaction) bool { return tx.nonce == 0 && calls(tx) }
			first, since := w.send(c), w.now
			spec := w.pricedOut(c)
			w.run(max(24*time.Second, 5*c.BlockTime/2))
			w.cancel(first.Key)
			w.fills(c, 2, since)
			w.fails(order.Cancelled, first)
			w.fails(order.FeeLimit, spec)
		})
	})
}

func (w *world) signedStop(c *modelChain) *order.Spec {
	stop := w.newOrder(c, 0)
	stop.Trigger, c.shunned = priceIs(order.Lt, 0), everything
	w.submit(stop)
	w.awaitState(order.Waiting, stop)
	c.price = -1
	w.awaitAttempts(stop, 1)
	return stop
}

func TestASignedStopHasFired(t *testing.T) {
	variant(t, "so a wick does not stop its bumps", func(w *world, c *modelChain) {
		stop := w.signedStop(c)
		c.price, c.tipFloor, c.shunned = 1, 4*usualTip, nil
		w.restartExecutors()
		w.runsWithoutNoop(stop)
	})
	variant(t, "unless its block is reorganised away", func(w *world, c *modelChain) {
		stop := w.signedStop(c)
		c.price = 1
		c.reorg(finalityBlocks, true)
		w.run(2 * time.Second)
		attempts := w.attempts(stop)
		w.run(10 * time.Second)
		require(w.attempts(stop) == attempts, "it was bumped on a trigger that no block shows")
		c.price, c.shunned = -1, nil
		w.runsWithoutNoop(stop)
	})
	variant(t, "but is not bumped on that a minute later", func(w *world, c *modelChain) {
		stop := w.signedStop(c)
		c.price, c.baseFee, c.shunned = 1, 200*gwei, nil
		w.run(firedFor + 5*time.Second)
		attempts := w.attempts(stop)
		c.baseFee = 30 * gwei
		w.run(5 * time.Second)
		require(w.attempts(stop) == attempts, "it was bumped while its trigger was false")
		c.price = -1
		w.runsWithoutNoop(stop)
	})
}

func TestAPolicyHoldsOrders(t *testing.T) {
	variant(t, "until it allows them", func(w *world, c *modelChain) {
		allow := w.forbidTrades()
		specs := w.submitPlain(c, 20)
		w.run(2 * gapLimit)
		w.leader().kill()
		w.run(10 * time.Second)
		allow()
		w.runsWithoutNoop(specs...)
	})
	variant(t, "not for long after a slip that no report showed", func(w *world, c *modelChain) {
		allow := w.forbidTrades()
		w.files.forbidding = nil
		spec := w.submitPlain(c, 1)[0]
		w.await("its being held", func() bool { return w.order(spec).LastCheck != nil })
		allow()
		require(w.until(3*time.Second, func() bool { return w.order(spec).HasSlot() }), "it is still held")
	})
	variant(t, "nor after one that a second refusal has met", func(w *world, c *modelChain) {
		allow := w.forbidTrades()
		w.files.forbidding = nil
		spec := w.submitPlain(c, 1)[0]
		w.run(3 * time.Second)
		allow()
		require(w.until(6*time.Second, func() bool { return w.order(spec).HasSlot() }), "it is still held")
	})
	variant(t, "and they hold up no sibling", func(w *world, c *modelChain) {
		held, sibling := w.newOrder(c, 0), w.newOrder(c, 0)
		held.Call = w.call(forbidden, 0, anyPrice)
		held.Exclusive, held.OCO, sibling.Exclusive, sibling.OCO = true, "set", true, "set"
		w.submit(held, sibling)
		w.confirms(sibling)
		w.fails(order.Superseded, held)
	})
	variant(t, "a signed one too", func(w *world, c *modelChain) {
		c.shunned = everything
		spec := w.send(c)
		allow := w.forbidTrades()
		w.run(15 * time.Second)
		allow()
		c.shunned = nil
		w.runsWithoutNoop(spec)
	})
	variant(t, "but not its lane past 60 s", func(w *world, c *modelChain) {
		c.shunned = calls
		spec, since := w.send(c), w.now
		allow := w.forbidTrades()
		w.fills(c, 1, since)
		w.triesAgain(1, order.Policy, spec)
		c.shunned = nil
		allow()
		w.confirms(spec)
	})
}

// The pool keeps an earlier attempt, so the pending nonce counts the slot.
func TestANoopAtItsCeilingThatANodeHasDroppedIsSignedAnew(t *testing.T) {
	for _, pace := range []time.Duration{blockTime, slowBlockTime} {
		t.Run(pace.String(), func(t *testing.T) {
			pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
				ceiling := w.policy.Ceilings.Noop
				c.shunned = func(tx *transaction) bool { return tx.fees.Tip < ceiling/10*9 }
				spec := w.send(c)
				w.cancel(spec.Key)
				w.awaitAttempts(spec, 2)
				w.rates.droppedSend, w.rates.ghost = 1, 1
				w.await("a no-op at the ceiling", func() bool { return w.order(spec).Newest().Fees.Cap == ceiling })
				w.awaitAttempts(spec, w.attempts(spec))
				w.rates = calmRates
				w.fails(order.Cancelled, spec)
			})
		})
	}
}

// Bug 77. Builders may pass a sound call over by chance.
func TestACallThatThreeSlowBlocksPassOverIsOnlyDelayed(t *testing.T) {
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		until := c.head.Number + 3
		c.shunned = func(*transaction) bool { return c.head.Number < until }
		spec := w.send(c)
		w.triesAgain(1, order.Unincludable, spec)
		w.confirms(spec)
	})
}

// Bug 77.
func TestACallThatThreeSlowBlocksPassOverTradesOnce(t *testing.T) {
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		spec, last := w.send(c), c.head.Number+3
		c.shunned = func(*transaction) bool { return c.head.Number < last }
		w.fills(c, 1, w.now)
		w.run(gapLimit)
		w.confirms(spec)
		require(len(w.order(spec).Tries) == 1, "it had %d void tries", len(w.order(spec).Tries))
	})
}
