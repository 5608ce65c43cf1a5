package dst

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (w *world) exclusive(c *modelChain) *order.Spec {
	spec := w.newOrder(c, 0)
	spec.Exclusive = true
	return spec
}

// finalByTag adds a first chain whose finality a script can delay.
func finalByTag(w *world) { w.addChain(publicPool, blockTime, 1, false) }

// twap submits an exclusive order in each block.
func (w *world) twap(c *modelChain, count int) (specs []*order.Spec) {
	for range count {
		spec := w.exclusive(c)
		w.submit(spec)
		specs = append(specs, spec)
		w.run(blockTime)
	}
	return specs
}

// elsewhere returns an exclusive order that names another address than a signed one's.
func (w *world) elsewhere(c *modelChain, signed *order.Spec) *order.Spec {
	spec := w.exclusive(c)
	for _, id := range w.lanes {
		if id.Signer != w.order(signed).Signer {
			spec.Signer = &id.Signer
		}
	}
	return spec
}

func TestAFalseExclusiveOrderFailsWhileLaterOnesKeepComing(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		doomed := w.exclusive(c)
		doomed.Preconditions = []order.Condition{*priceIs(order.Eq, 1)}
		w.submit(doomed)
		later := w.twap(c, 40)
		require(w.order(doomed).State == order.Failed, "after 10 s it is %s", w.order(doomed).State)
		w.fails(order.PreconditionFailed, doomed)
		w.confirms(later...)
	}, threeKeys)
}

func TestAFalseExclusiveOrderNeitherRunsNorHoldsItsTagWhileItWaitsForFinality(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.finality = 1000
		first, doomed, next := w.exclusive(c), w.exclusive(c), w.exclusive(c)
		doomed.Preconditions = []order.Condition{*priceIs(order.Eq, 1)}
		w.submit(first, doomed)
		w.run(5 * time.Second)
		check := w.order(doomed).LastCheck
		require(check != nil && strings.Contains(check.Failure.Detail, "final"), "its last check is %v", check)
		c.price = 1
		w.submit(next)
		w.run(3 * time.Second)
		require(w.order(next).HasSlot() && w.order(doomed).State == order.Queued, "the next is %s, and it is %s", w.order(next).State, w.order(doomed).State)
		c.finality = finalityBlocks
		w.fails(order.PreconditionFailed, doomed)
	}, threeKeys, finalByTag)
}

func TestLaterExclusiveOrdersDoNotPassOneThatWaitsForFinality(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := w.twap(c, 1)[0]
		w.awaitState(order.Sent, first)
		pinned := w.elsewhere(c, first)
		w.submit(pinned)
		later := w.twap(c, 20)
		require(w.order(pinned).HasSlot(), "later orders have kept it waiting")
		w.confirms(later...)
	}, threeKeys)
}

func TestAStopDoesNotWaitForTheFinalityThatAnotherExclusiveOrderNeeds(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.finality = 1000
		c.shunned = everything
		first := w.twap(c, 1)[0]
		w.awaitState(order.Sent, first)
		pinned, plain, stop := w.elsewhere(c, first), w.exclusive(c), w.exclusive(c)
		stop.Trigger = priceIs(order.Eq, 0)
		w.submit(pinned, plain, stop)
		w.run(2 * blockTime)
		c.shunned = nil
		w.run(3 * time.Second)
		require(w.order(stop).HasSlot() && !w.order(plain).HasSlot(), "the stop is %s, and the plain order %s", w.order(stop).State, w.order(plain).State)
		c.finality = finalityBlocks
		w.confirms(pinned, plain, stop)
	}, threeKeys, finalByTag)
}

func TestAnExclusiveStopWhoseTriggerIsFalseAgainRestsBeforeItsTagIsFinal(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.finality = 1000
		rungs := []*order.Spec{w.exclusive(c), w.exclusive(c)}
		for _, rung := range rungs {
			rung.Trigger = priceIs(order.Eq, 1)
		}
		w.submit(rungs...)
		c.shunned, c.price = everything, 1
		w.awaitState(order.Sent, rungs[0])
		c.shunned, c.price = nil, 0
		w.run(3 * time.Second)
		require(w.order(rungs[1]).State == order.Waiting, "the second rung is %s", w.order(rungs[1]).State)
		c.finality = finalityBlocks
		c.price = 1
		w.confirms(rungs[1])
	}, threeKeys, finalByTag)
}

func TestExclusiveOrdersRunOldestFirstBesideAnEndpointThatLags(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.nodes[1].lag = blockTime
		w.run(time.Second)
		specs := make([]*order.Spec, 12)
		for i := range specs {
			specs[i] = w.exclusive(c)
		}
		w.submit(specs...)
		w.confirms(specs...)
		w.ranInTurn(specs)
	}, threeKeys, func(w *world) { w.addChain(publicPool, blockTime, 2, false) })
}

func TestAnExclusiveOrderWithAfterGoesOnceItsPrerequisiteIsFinal(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.finality = 40
		entry := w.send(c)
		w.run(30 * blockTime)
		trim, stop := w.elsewhere(c, entry), w.exclusive(c)
		w.submit(trim)
		w.awaitState(order.Included, trim)
		stop.After = entry.Key
		w.submit(stop)
		w.confirms(entry)
		w.run(2 * time.Second)
		require(w.order(stop).HasSlot(), "it is still %s", w.order(stop).State)
		c.finality = finalityBlocks
	}, threeKeys, goingEarly, finalByTag)
}

func TestAnExclusiveOrderThatNamesAPausedLaneDoesNotHoldItsTag(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.finality = 1000
		first := w.twap(c, 1)[0]
		w.awaitState(order.Sent, first)
		pinned := w.elsewhere(c, first)
		lane := order.LaneID{ChainID: c.ID, Signer: *pinned.Signer}
		w.configure(wire.Configure{Lane: lane, Mode: order.Paused})
		w.run(time.Second)
		w.submit(pinned)
		later := w.twap(c, 4)
		require(w.until(10*time.Second, func() bool { return w.order(later[3]).HasSlot() }), "the last is still %s", w.order(later[3]).State)
		w.configure(wire.Configure{Lane: lane, Mode: order.Active})
		w.run(3 * time.Second)
		require(!w.order(pinned).HasSlot(), "it went before its tag was final")
		c.finality = finalityBlocks
		w.confirms(append(later, pinned)...)
	}, threeKeys, finalByTag)
}

func TestAnExclusiveOrderThatHasFailedItsCheckDoesNotRunAfterAnElection(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.finality = 1000
		first, doomed := w.exclusive(c), w.exclusive(c)
		doomed.Preconditions = []order.Condition{*priceIs(order.Eq, 1)}
		w.submit(first, doomed)
		w.run(5 * time.Second)
		check := w.order(doomed).LastCheck
		require(check != nil, "it has not been checked")
		c.price = 1
		w.leader().kill()
		w.run(10 * time.Second)
		require(!w.order(doomed).HasSlot(), "it is %s, after it had said: %s", w.order(doomed).State, check.Failure.Detail)
		w.startAll()
		c.finality = finalityBlocks
		w.fails(order.PreconditionFailed, doomed)
	}, threeKeys, finalByTag)
}

func TestAnExclusiveOrderThatHasFailedItsCheckStartsAfreshIfAReorgFollowsAnElection(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.finality = 1000
		first, doomed := w.exclusive(c), w.exclusive(c)
		doomed.Preconditions = []order.Condition{*priceIs(order.Eq, 1)}
		w.submit(first, doomed)
		w.run(5 * time.Second)
		w.leader().kill()
		c.price = 1
		w.run(5 * time.Second)
		require(!w.order(doomed).HasSlot(), "it went before the reorg")
		w.startAll()
		c.fork(w.order(first).Inclusion.Block.Number-1, false)
		w.awaitState(order.Sent, doomed)
		check := w.order(doomed).LastCheck
		require(!strings.Contains(check.Failure.Detail, "final"), "it is signed, and still says: %s", check.Failure.Detail)
		c.finality = finalityBlocks
		w.confirms(first, doomed)
	}, threeKeys, finalByTag)
}

func TestAnExclusiveOrderWhoseLaneIsPausedWhileItWaitsForFinalityLetsItsTagGo(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.finality = 1000
		first := w.twap(c, 1)[0]
		w.awaitState(order.Included, first)
		pinned := w.elsewhere(c, first)
		w.submit(pinned)
		later := w.twap(c, 4)
		lane := order.LaneID{ChainID: c.ID, Signer: *pinned.Signer}
		w.configure(wire.Configure{Lane: lane, Mode: order.Paused})
		require(w.until(10*time.Second, func() bool { return w.order(later[3]).HasSlot() }), "the last is still %s", w.order(later[3]).State)
		w.configure(wire.Configure{Lane: lane, Mode: order.Active})
		c.finality = finalityBlocks
		w.confirms(append(later, pinned)...)
	}, threeKeys, finalByTag)
}

func TestAnOverdueExclusiveOrderHoldsNoStopAndNoOrderThatWouldExpire(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.finality = 40
		w.run(50 * blockTime)
		first := w.twap(c, 1)[0]
		w.awaitState(order.Sent, first)
		pinned := w.elsewhere(c, first)
		w.submit(pinned)
		urgent := func(edit func(*order.Spec)) (passed bool) {
			spec := w.exclusive(c)
			spec.Priority = order.Urgent
			edit(spec)
			w.submit(spec)
			w.run(8 * blockTime)
			return w.order(spec).HasSlot()
		}
		passes := 0
		for ; urgent(func(*order.Spec) {}); passes++ {
			require(passes < 20, "urgent orders pass it for ever")
		}
		require(passes >= 8 && !w.order(pinned).HasSlot(), "%d passed it, and it is %s", passes, w.order(pinned).State)
		require(urgent(func(s *order.Spec) { s.Priority, s.Trigger = order.Normal, priceIs(order.Eq, 0) }), "a stop waits")
		require(urgent(func(s *order.Spec) { s.ExpiresAt = w.wall().Add(5 * time.Second) }), "an order waits that would expire")
		w.confirms(pinned)
		c.finality = finalityBlocks
	}, threeKeys, finalByTag)
}

func TestUrgentExclusiveOrdersDoNotStarveOneThatWaitsForFinality(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := w.twap(c, 1)[0]
		w.awaitState(order.Sent, first)
		pinned := w.elsewhere(c, first)
		w.submit(pinned)
		for range 240 {
			urgent := w.exclusive(c)
			urgent.Priority = order.Urgent
			w.submit(urgent)
			w.run(blockTime)
		}
		require(w.order(pinned).HasSlot(), "after 240 blocks it is still %s", w.order(pinned).State)
	}, threeKeys)
}

// mayFollow reports whether an exclusive order may be signed behind an earlier one, on a check of a block of some chain.
// Unless the earlier one's nonce is final, its call must have succeeded: as the stores see it, and on the fork of the check.
func (k *checker) mayFollow(earlier *order.Order, checked *block, chainID uint64) bool {
	c := k.w.chain(earlier.Spec.ChainID)
	if consumed(c.final, earlier) || c.undid(earlier) {
		return true
	}
	if c.ID != chainID {
		checked = c.blocks[earlier.Inclusion.Block.Hash]
	}
	ran := checked.receipt(earlier.Signer, earlier.Nonce)
	return earlier.Inclusion.Outcome == order.CallSucceeded && ran != nil && !ran.reverted && !ran.noop()
}

func TestAnExclusiveOrderWaitsUntilANoopBeforeItIsFinal(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.finality, c.shunned = 1000, func(tx *transaction) bool { return !tx.noop() }
		first, next := w.exclusive(c), w.exclusive(c)
		w.submit(first, next)
		w.awaitState(order.Sent, first)
		w.cancel(first.Key)
		w.awaitState(order.Included, first)
		c.shunned = nil
		w.run(10 * time.Second)
		require(!w.order(next).HasSlot(), "the next is %s", w.order(next).State)
		c.finality = finalityBlocks
		w.confirms(next)
	}, threeKeys, finalByTag)
}

func TestAnExclusiveOrderThatTriesAgainKeepsItsPlace(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = func(tx *transaction) bool { return !tx.noop() }
		specs := w.twap(c, 3)
		w.await("its no-op", func() bool { return w.order(specs[0]).Inclusion != nil })
		c.shunned = nil
		w.confirms(specs...)
		require(len(w.order(specs[0]).Tries) == 1, "it has had %d earlier tries", len(w.order(specs[0]).Tries))
		w.ranInTurn(specs)
	}, threeKeys)
}

func (w *world) ranInTurn(specs []*order.Spec) {
	for i, spec := range specs[1:] {
		require(w.order(spec).Inclusion.Block.Number > w.order(specs[i]).Inclusion.Block.Number, "%s ran before %s", spec.Key, specs[i].Key)
	}
}

func TestAnOutageReordersNoTag(t *testing.T) {
	outages := map[string]func(w *world, c *modelChain, out bool){
		"one endpoint of two": func(_ *world, c *modelChain, out bool) { c.nodes[1].hangs = out },
		"both endpoints":      func(_ *world, c *modelChain, out bool) { c.nodes[0].hangs, c.nodes[1].hangs = out, out },
		"every signer": func(w *world, _ *modelChain, out bool) {
			if !out {
				w.startAll()
				return
			}
			for _, s := range w.signers {
				s.kill()
			}
		},
	}
	for name, outage := range outages {
		for _, span := range []time.Duration{6300 * time.Millisecond, 8 * time.Second, 12 * time.Second, 17500 * time.Millisecond, 31 * time.Second} {
			t.Run(name+" for "+span.String(), func(t *testing.T) {
				scenario(t, publicPool, func(w *world, c *modelChain) {
					specs := w.twap(c, 2)
					outage(w, c, true)
					specs = append(specs, w.twap(c, 10)...)
					w.run(span - 10*blockTime)
					outage(w, c, false)
					w.confirms(specs...)
					w.ranInTurn(specs)
				}, threeKeys, func(w *world) { w.addChain(publicPool, blockTime, 2, false) })
			})
		}
	}
}
