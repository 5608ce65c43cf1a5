package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// throughGuard is a variant whose orders are guarded.
func throughGuard(t *testing.T, name string, script func(w *world, c *modelChain), reshape ...func(*world)) {
	t.Helper()
	t.Run(name, func(t *testing.T) {
		scenario(t, publicPool, script, append(reshape, guarded)...)
	})
}

func (w *world) seats(spec *order.Spec) []*seat { return w.checker.record(spec.Key).seats }

// together submits orders while miners take nothing, and waits until the chain has seen the one carrier that holds them.
func (w *world) together(c *modelChain, specs ...*order.Spec) *carrierRecord {
	c.shunned = everything
	w.submit(specs...)
	for _, spec := range specs {
		w.awaitAttempts(spec, 1)
		require(len(w.seats(spec)) == 1 && w.seats(spec)[0].carrier == w.seats(specs[0])[0].carrier, "%s is not carried with the first", spec.Key)
	}
	return w.seats(specs[0])[0].carrier
}

// awaitOutcome waits until the head shows what the guard did with an order's first try.
func (w *world) awaitOutcome(c *modelChain, spec *order.Spec, outcome carried.Outcome) {
	w.await("the outcome "+outcome.String(), func() bool { return w.seats(spec)[0].outcomeIn(c.head) == outcome })
}

func (w *world) ran(c *modelChain, spec *order.Spec) bool {
	return slices.ContainsFunc(w.seats(spec), func(s *seat) bool { return s.ranIn(c.head) })
}

// runsWithin requires guarded orders to be in the head's branch in time.
func (w *world) runsWithin(limit time.Duration, c *modelChain, specs ...*order.Spec) {
	all := func() bool {
		return !slices.ContainsFunc(specs, func(spec *order.Spec) bool { return !w.ran(c, spec) })
	}
	require(w.until(limit, all), "they have not run after %s:%s", limit, lazy(w.describe))
}

// farFromFinal makes finality a wait of 30 s.
func farFromFinal(w *world) { w.confirmations = 120 }

func TestGuardedOrders(t *testing.T) {
	throughGuard(t, "confirm alone", func(w *world, c *modelChain) {
		spec := w.send(c)
		w.confirms(spec)
		require(len(w.seats(spec)) == 1 && len(w.signatures) == 1, "it took %d seats and %d signatures", len(w.seats(spec)), len(w.signatures))
	})
	throughGuard(t, "share carriers in a burst", func(w *world, c *modelChain) {
		specs := w.submitPlain(c, 300)
		w.confirms(specs...)
		require(w.counts["carriers' members"] == len(specs) && w.counts["carriers"] <= len(specs)/10, "%d carriers held %d members", w.counts["carriers"], w.counts["carriers' members"])
	}, threeKeys)
	throughGuard(t, "run beside plain ones", func(w *world, c *modelChain) {
		member, twin, named := w.newOrder(c, 0), unguarded(w.newOrder(c, 0)), w.newOrder(c, 0)
		named.Signer = &w.lanes[0].Signer
		w.submit(member, twin, named)
		w.confirms(member, twin, named)
		require(w.counts["carriers' members"] == 1, "%d were carried", w.counts["carriers' members"])
	})
	throughGuard(t, "fail unsigned for their own checks", func(w *world, c *modelChain) {
		sound, untrue, hopeless := w.newOrder(c, 0), w.atPrice(c, 1), w.newOrder(c, 0)
		hopeless.Call = w.call(broken, 0, anyPrice)
		w.submit(untrue, hopeless, sound)
		w.confirms(sound)
		w.fails(order.PreconditionFailed, untrue)
		w.fails(order.SimulationReverted, hopeless)
		require(w.counts["carriers' members"] == 1, "%d were carried", w.counts["carriers' members"])
	})
	throughGuard(t, "pay no share past their max_fee", func(w *world, c *modelChain) {
		thrifty, other := w.newOrder(c, 0), w.newOrder(c, 0)
		thrifty.MaxFee, other.Call.Value = uint256.Int{10 * usualBaseFee * tradeGas}, uint256.Int{1e16}
		w.submit(thrifty, other)
		w.confirms(thrifty, other)
	})
	throughGuard(t, "are not sent by a key that is no keeper", func(w *world, c *modelChain) {
		c.denied = [keyRoom]bool{true, true, false}
		w.run(time.Second)
		w.confirms(w.flow(c, 20, 3*time.Second)...)
		require(c.head.spent[0]+c.head.spent[1] == 0, "they have paid for a carrier")
	}, threeKeys)
	throughGuard(t, "outlast a carrier that reverts as a whole", func(w *world, c *modelChain) {
		specs := []*order.Spec{w.newOrder(c, 0), w.newOrder(c, 0)}
		c.denied[keyOf(w.together(c, specs...).slot.Lane.Signer)], c.shunned = true, nil
		w.confirms(specs...)
	}, threeKeys)
}

func TestAConditionThatTurnsFalseUnderTheGuard(t *testing.T) {
	throughGuard(t, "fails its order, and no other", func(w *world, c *modelChain) {
		lapsing, other := w.atPrice(c, 0), w.newOrder(c, 0)
		w.together(c, lapsing, other)
		c.price, c.shunned = 1, nil
		w.fails(order.PreconditionFailed, lapsing)
		w.runsWithoutNoop(other)
	})
	throughGuard(t, "lets a stop rest, as often as it takes", func(w *world, c *modelChain) {
		stop := w.newOrder(c, 0)
		stop.Trigger = priceIs(order.Lt, 0)
		w.submit(stop)
		for wick := range defaultRearm + 2 {
			c.price, c.shunned = -1, everything
			w.await("its next try", func() bool { return len(w.seats(stop)) > wick })
			c.price, c.shunned = 0, nil
			w.await("its rest", func() bool { return w.order(stop).State == order.Waiting })
		}
		c.price = -1
		w.confirms(stop)
	})
	throughGuard(t, "leaves a stop ready before that is final", func(w *world, c *modelChain) {
		stop := w.signedStop(c)
		c.price, c.shunned = 0, nil
		w.awaitOutcome(c, stop, carried.ConditionFalse)
		c.price = -1
		w.runsWithin(3*time.Second, c, stop)
	}, farFromFinal)
}

// skipped returns a stop that the guard has skipped in a block that is not final, and that rests again.
func (w *world) skipped(c *modelChain) *order.Spec {
	stop := w.signedStop(c)
	c.price, c.shunned = 0, nil
	w.await("its rest", func() bool { return w.order(stop).State == order.Waiting })
	return stop
}

func (c *modelChain) revive() {
	c.favoured = anyCarrier
	c.reorg(c.finality, false)
}

func TestAReorgAfterWhichMinersTakeEveryCarrier(t *testing.T) {
	throughGuard(t, "confirms a stop that had gone back to rest", func(w *world, c *modelChain) {
		stop := w.skipped(c)
		c.price = -1
		c.revive()
		w.confirms(stop)
	}, farFromFinal)
	throughGuard(t, "runs a stop once that has two tries", func(w *world, c *modelChain) {
		stop := w.skipped(c)
		c.price = -1
		w.runsWithin(3*time.Second, c, stop)
		c.revive()
		w.confirms(stop)
		require(w.order(stop).Slot() == w.seats(stop)[0].carrier.slot, "its first try did not run")
	}, farFromFinal)
	throughGuard(t, "can run a stop whose cancellation said so", func(w *world, c *modelChain) {
		stop := w.skipped(c)
		w.cancel(stop.Key)
		w.run(time.Second)
		require(w.checker.record(stop.Key).cancelAnswers[0] == wire.MayExecute, "its cancellation was answered as final")
		c.price = -1
		c.revive()
		w.confirms(stop)
	}, farFromFinal)
	throughGuard(t, "runs one revision, and shows which", func(w *world, c *modelChain) {
		stop := w.skipped(c)
		moved := *stop
		moved.Revision, moved.Call, moved.Trigger = 1, w.call(trade, 0, anyPrice), priceIs(order.Lt, -5)
		w.submit(&moved)
		w.run(time.Second)
		c.price = -1
		c.revive()
		w.awaitState(order.Included, stop)
		w.submit(stop) // A late retry of what has run must not be refused.
		w.confirms(stop)
		require(w.order(stop).Spec.Revision == 0, "it shows revision %d", w.order(stop).Spec.Revision)
	}, farFromFinal)
	throughGuard(t, "finds no plain try of a stop that was revised to be one", func(w *world, c *modelChain) {
		stop := w.skipped(c)
		plain := *stop
		plain.Revision, plain.Trigger = 1, nil
		w.submit(unguarded(&plain))
		w.run(5 * time.Second)
		c.price = -1
		c.revive()
		w.confirms(stop)
	}, farFromFinal)
	throughGuard(t, "runs one of an oco set", func(w *world, c *modelChain) {
		stop, target := w.newOrder(c, 0), w.newOrder(c, 0)
		stop.OCO, stop.Trigger, target.OCO, target.Trigger = "set", priceIs(order.Lt, 0), "set", priceIs(order.Ne, 0)
		c.price = -1
		w.together(c, stop)
		c.price, c.shunned = 1, nil
		w.submit(target)
		w.runsWithin(3*time.Second, c, target)
		c.price = -1
		c.revive()
		w.confirms(stop)
		w.fails(order.Superseded, target)
	}, farFromFinal)
}

func TestNoMemberHarmsAnother(t *testing.T) {
	throughGuard(t, "by burning its gas", func(w *world, c *modelChain) {
		burner, other := w.newOrder(c, 0), w.newOrder(c, 0)
		burner.Call, burner.GasLimit = w.call(trap, 0, anyPrice), 2_000_000
		w.together(c, burner, other)
		c.shunned = nil
		w.fails(order.Reverted, burner)
		w.confirms(other)
	})
	throughGuard(t, "by being cancelled, however many are", func(w *world, c *modelChain) {
		specs := make([]*order.Spec, defaultRearm+3)
		for i := range specs {
			specs[i] = w.newOrder(c, 0)
		}
		w.together(c, specs...)
		c.shunned = calls
		for _, spec := range specs[1:] {
			w.awaitState(order.Sent, spec)
			w.cancel(spec.Key)
			w.fails(order.Cancelled, spec)
		}
		c.shunned = nil
		w.confirms(specs[0])
		shared := count(w.seats(specs[0]), func(s *seat) bool { return len(s.carrier.seats) > 1 })
		require(shared <= 2, "the others have cost it %d carriers", shared)
	})
	throughGuard(t, "by taking what it needs, unless it then fails alone", func(w *world, c *modelChain) {
		first, second := w.newOrder(c, 0), w.newOrder(c, 0)
		second.Call, second.GasLimit, second.SkipSimulate = w.call(trade, 0, onlyFlat), tradeGas, true
		w.together(c, first, second)
		c.shunned = nil
		w.fails(order.Reverted, second)
		require(len(w.seats(second)) == 2, "it had %d tries", len(w.seats(second)))
	})
	throughGuard(t, "by leaving a postcondition false", func(w *world, c *modelChain) {
		undone, other := w.newOrder(c, 0), w.newOrder(c, 0)
		undone.Postconditions = []order.Condition{*priceIs(order.Eq, 0)}
		w.together(c, undone, other)
		c.price, c.shunned = 1, nil
		w.fails(order.PreconditionFailed, undone)
		w.confirms(other)
	})
	throughGuard(t, "by expiring", func(w *world, c *modelChain) {
		brief, other := w.newOrder(c, 0), w.newOrder(c, 0)
		brief.ExpiresAt = w.wall().Add(2 * time.Second)
		w.together(c, brief, other)
		w.run(5 * time.Second)
		c.shunned = nil
		w.fails(order.Expired, brief)
		w.confirms(other)
	})
	throughGuard(t, "by being against the signers' policy", func(w *world, c *modelChain) {
		refused, other := w.newOrder(c, 0), w.newOrder(c, 0)
		refused.Call = w.call(forbidden, 0, anyPrice)
		w.submit(refused, other)
		w.runsWithin(3*time.Second, c, other)
	})
}

func TestGuardedOrdersDoNotWaitForFinality(t *testing.T) {
	throughGuard(t, "behind a lane that sticks", func(w *world, c *modelChain) {
		specs := []*order.Spec{w.newOrder(c, 0), w.newOrder(c, 0)}
		stuck := w.together(c, specs...).slot.Lane.Signer
		c.shunned = func(tx *transaction) bool { return tx.from == stuck }
		w.runsWithin(3*time.Second, c, specs...)
		w.run(10 * time.Second)
		c.shunned, c.favoured = nil, anyCarrier
		w.confirms(specs...)
	}, threeKeys, farFromFinal)
	throughGuard(t, "after their entry", func(w *world, c *modelChain) {
		entry, exit := w.guardedPair(c)
		w.submit(entry, exit)
		w.runsWithin(2*time.Second, c, entry, exit)
		c.price = -1
		c.revive()
		w.fails(order.PreconditionFailed, entry)
		w.fails(order.DependencyFailed, exit)
	}, threeKeys, farFromFinal, func(w *world) { w.afterIncluded = false })
	throughGuard(t, "in an exclusive tag", func(w *world, c *modelChain) {
		specs := []*order.Spec{w.exclusive(c), w.exclusive(c), w.exclusive(c), w.exclusive(c)}
		w.submit(specs...)
		w.runsWithin(5*time.Second, c, specs...)
		c.revive()
		w.confirms(specs...)
	}, threeKeys, farFromFinal)
}

func TestARecoveryOfGuardedOrders(t *testing.T) {
	for name, announced := range map[string]bool{"after a restore": true, "after a rollback": false} {
		throughGuard(t, name+" runs none twice, and reuses no ticket", func(w *world, c *modelChain) {
			w.confirms(w.send(c))
			kept := w.newOrder(c, 0)
			kept.Trigger = priceIs(order.Lt, 0)
			w.submit(kept)
			w.run(2 * time.Second)
			m := w.mark()
			c.price = -1
			ran := append(w.submitPlain(c, 5), kept)
			w.confirms(ran...)
			c.shunned = everything
			unmined := w.send(c)
			w.run(time.Second)
			w.goBack(m, announced)
			w.run(2 * time.Second)
			c.shunned, c.favoured = nil, anyCarrier
			w.confirms(append(ran, unmined)...)
			w.confirms(w.submitPlain(c, 10)...)
		}, smallWindow)
	}
}

func TestGuardedOrdersOutlastOneOddFile(t *testing.T) {
	for _, s := range []slip{noGuard, missingChain} {
		for _, role := range s.roles {
			throughGuard(t, string(role)+" with "+s.name, func(w *world, c *modelChain) {
				w.putInCharge(role, s)
				w.confirms(w.submitPlain(c, 20)...)
				require(w.counts["carriers' members"] >= 20, "%d were carried", w.counts["carriers' members"])
				require(w.counts["carriers"] < w.counts["carriers' members"], "none was batched")
			})
		}
	}
}

func TestARevertThatAReorgTakesBackDuringARecoveryEndsNoOrder(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		spec := w.newOrder(c, 0)
		spec.Call = w.call(trade, 0, 0)
		w.together(c, spec)
		w.goBack(w.mark(), true)
		w.await("the recovery", func() bool { return w.checker.recovering })
		c.price, c.favoured = -1, firstAttempt
		w.await("the news of its revert", func() bool { return len(w.order(spec).Tries) > 0 })
		c.price, c.favoured, c.shunned = 0, nil, calls
		c.reorg(c.finality, false)
		w.await("the recovery's end", func() bool { return !w.checker.recovering })
		c.shunned = nil
		w.confirms(spec)
	}, guarded, smallWindow, func(w *world) { w.confirmations = 40 })
}

func TestARecoveryBlamesNoRevisionForTheCheckOfAnEarlierOne(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		spec := w.atPrice(c, 0)
		w.together(c, spec)
		c.price, c.shunned = 1, nil
		w.await("its verdict", func() bool { return w.order(spec).Failure != nil })
		w.checker.replays = duringTheRecovery
		w.goBack(w.mark(), true)
		w.await("its try's end", func() bool { return w.checker.recovering && !hasOpenTry(w.order(spec)) })
		sound := *spec
		sound.Revision, sound.Preconditions = 1, nil
		w.submit(&sound)
		w.confirms(&sound)
		require(w.order(spec).Spec.Revision == 1, "it ran in revision 0")
	}, guarded, smallWindow, func(w *world) { w.confirmations = 40 })
}

func TestOneWrongEndpointChangesNoMembersFate(t *testing.T) {
	for _, l := range allLies {
		throughGuard(t, string(l), func(w *world, c *modelChain) { w.outlastLie(c, l, blockTime, 0) })
	}
}
