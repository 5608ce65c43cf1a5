package dst

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// These hold the system to bounds and behaviour that a random run, with its single deadline, cannot see.

func TestACalmChainCostsOneTransactionForEachOrder(t *testing.T) {
	for _, f := range flavours {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, f, func(w *world, c *modelChain) {
				specs := w.flow(c, 50, 3*time.Second)
				w.run(10 * time.Second)
				specs = append(specs, w.flow(c, 1, 5*time.Second)...)
				w.confirms(specs...)
				require(len(w.signatures) == len(specs) && w.counts["sends"] == len(specs),
					"%d orders took %d signatures and %d sends", len(specs), len(w.signatures), w.counts["sends"])
			})
		})
	}
}

func TestASlotThatBumpsCannotClearHasItsNoopWithin30Seconds(t *testing.T) {
	for name, takeOver := range map[string]func(*world){
		"calm":              nil,
		"its holder dies":   func(w *world) { w.holder().kill() },
		"the leader dies":   func(w *world) { w.leader().kill() },
		"its holder pauses": func(w *world) { w.holder().pause(time.Second) },
	} {
		variant(t, name, func(w *world, c *modelChain) {
			c.shunned = func(tx *transaction) bool { return tx.nonce == 0 && calls(tx) }
			stuck, since := w.send(c), w.now
			behind := w.flow(c, 10, 20*time.Second)
			if takeOver != nil {
				takeOver(w)
			}
			w.await("the no-op", func() bool { return c.head.nonces[0] > 0 })
			require(w.now-since < 30*time.Second, "the no-op took %s", w.now-since)
			w.confirms(behind...)
			require(w.order(stuck).Tries[0].Inclusion.Outcome == order.NoopMined, "the slot was cleared otherwise")
			w.confirms(stuck)
		})
	}
}

func TestATakeoverChecksAgainBeforeItResends(t *testing.T) {
	for reason, meanwhile := range map[order.Reason]func(*world, *modelChain, *order.Spec){
		order.Expired:            func(w *world, _ *modelChain, _ *order.Spec) { w.run(10 * time.Second) },
		order.PreconditionFailed: func(_ *world, c *modelChain, _ *order.Spec) { c.price = 1 },
		order.Cancelled:          func(w *world, _ *modelChain, spec *order.Spec) { w.cancel(spec.Key) },
	} {
		variant(t, string(reason), func(w *world, c *modelChain) {
			spec := w.newOrder(c, 0)
			spec.Preconditions, spec.ExpiresAt = []order.Condition{*priceIs(order.Eq, 0)}, w.wall().Add(8*time.Second)
			w.ambush(inBroadcast, func(*host) {
				for _, e := range w.executors {
					w.cut(e.host, c.host)
				}
			})
			w.submit(spec)
			w.awaitState(order.Sent, spec)
			meanwhile(w, c, spec)
			w.run(2 * time.Second)
			w.heal()
			w.fails(reason, spec)
			require(!slices.ContainsFunc(slices.Collect(maps.Values(c.transactions)), calls), "the call was sent as well as its no-op")
		})
	}
}

func TestASignatureThatOutlivesItsCheckIsRefused(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.Preconditions = []order.Condition{*priceIs(order.Eq, 0)}
		spec.Revision = 1 // So it is not handed out early, which has safeguards of its own.
		w.ambush(afterSign, func(signer *host) {
			signer.pause(w.tuning.MaxCheckAge + blockTime)
			c.price, w.rates.failedRead = 1, 1 // No later check ends the order first.
		})
		w.submit(spec)
		w.run(time.Second)
		w.rates.failedRead = 0
		w.fails(order.PreconditionFailed, spec)
	}, func(w *world) { w.signerCount = 1 })
}

func TestAFormerHoldersWriteIsFenced(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		former := w.lane().Epoch
		w.ambush(afterSign, func(signer *host) {
			signer.pause(w.tuning.MaxCheckAge / 2)
			w.holder().kill()
		})
		spec := w.newOrder(c, 0)
		spec.Revision = 1 // So it is not handed out early, which has safeguards of its own.
		w.submit(spec)
		w.awaitAttempts(spec, 1)
		require(w.order(spec).Attempts[0].Epoch > former && w.signatures[0].arrived != 0 && !w.signatures[0].committed, "the write was not refused")
	}, func(w *world) { w.signerCount = 1 })
}

func TestAnOldDiskCannotOutvoteAnAcceptedOrder(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		leader, followers := w.leader(), w.followers()
		behind, forgetful, backup := followers[0], followers[1], followers[1].storage
		behind.kill()
		spec := w.send(c)
		leader.kill()
		forgetful.kill()
		forgetful.storage = backup
		behind.start()
		forgetful.start()
		w.run(5 * time.Second)
		require(w.leader() == nil, "two voters that lack the order elected a leader")
		leader.start()
		w.confirms(spec)
	})
}

func (w *world) followers() (followers []*storeHost) {
	for _, s := range w.stores {
		if s != w.leader() {
			followers = append(followers, s)
		}
	}
	return followers
}

func TestACheckBehindTheClientIsNoVerdict(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.nodes[0].lag = blockTime / 2
		w.run(time.Second)
		c.price = 1
		w.await("the block that the client sees", func() bool { return c.head.market.price == 1 })
		spec := w.newOrder(c, 0)
		spec.Preconditions = []order.Condition{*priceIs(order.Eq, 1)}
		w.submit(spec)
		w.confirms(spec)
	})
}

func TestAWickDoesNotDeleteAStop(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop := w.newOrder(c, 0)
		stop.Trigger = priceIs(order.Lte, -5)
		w.submit(stop)
		w.configure(wire.Configure{Lane: w.lanes[0], Mode: order.Draining})
		c.price = -5
		w.awaitState(order.Queued, stop)
		c.price = 0
		w.run(time.Second)
		w.resume(c)
		w.await("its rest", func() bool { return w.order(stop).State == order.Waiting })
		c.price = -6
		w.confirms(stop)
	})
}

func TestAnOrderThatTwoLanesSignGetsOneSlot(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		// The first write is slow to commit, so its batch is taken back and given to another lane.
		w.ambush(beforePropose, func(*host) {
			for _, s := range w.stores {
				s.stalledUntil = w.now + w.tuning.MaxCheckAge + 100*time.Millisecond
			}
		})
		w.confirms(w.send(c))
		require(slices.ContainsFunc(w.signatures, func(s *signature) bool { return s.signer != w.signatures[0].signer }), "only one lane signed it")
	}, func(w *world) { w.keys = 2 })
}

func TestABumpThatCrossesACancellationIsRefused(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = calls
		spec := w.send(c)
		w.ambush(afterSign, func(signer *host) {
			signer.pause(100 * time.Millisecond)
			w.cancel(spec.Key)
		})
		w.fails(order.Cancelled, spec)
		require(w.attempts(spec) == 2 && len(w.signatures) > 2, "%d of %d signatures were journaled", w.attempts(spec), len(w.signatures))
	}, func(w *world) { w.signerCount = 1 })
}

func TestAGapThatOnlyAPriceNearTheCeilingFillsIsFilledWithin60Seconds(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.InclusionBlocks = 12 // Doubling the tip then takes 3 s or more, as on a chain with slower blocks.
		w.restartExecutors()
		price := w.policy.Ceilings.Noop / 10 * 9
		c.shunned = func(tx *transaction) bool { return tx.nonce == 0 && tx.fees.Tip < price }
		since := w.now
		w.send(c)
		behind := w.send(c)
		w.await("the no-op", func() bool { return c.head.nonces[0] > 0 })
		require(w.now-since < 60*time.Second, "the gap took %s", w.now-since)
		w.confirms(behind)
	})
}

func TestANoopThatWaitedForFundsIsNotRaisedToItsCeiling(t *testing.T) {
	for name, f := range map[string]flavour{"public": publicPool, "private": privatePool, "sequencer": sequencer} {
		for size, ceilings := range map[string]float64{"small": 0.5, "ample": 100} {
			t.Run(name+"/"+size, func(t *testing.T) {
				scenario(t, f, func(w *world, c *modelChain) {
					ceiling := w.policy.Ceilings.Noop * plainGas
					w.ambush(afterSign, func(*host) { c.funds[0] = 0; c.tick() })
					w.send(c)
					w.run(50 * time.Second)
					require(c.head.nonces[0] == 0, "it was mined without funds")
					c.funds[0] = uint64(ceilings * float64(ceiling))
					w.await("the gap's end", func() bool { return c.head.nonces[0] > 0 })
					require(c.head.spent[0] < ceiling/2, "it paid %d", c.head.spent[0])
				})
			})
		}
	}
}

func TestALateNoopHasItsChanceBeforeItIsRaisedToItsCeiling(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.InclusionBlocks = 12
		w.restartExecutors()
		var first time.Duration
		c.shunned = func(tx *transaction) bool {
			if tx.noop() && first == 0 {
				first = w.now
			}
			return !tx.noop() || w.now-first < 4*blockTime
		}
		w.send(c)
		w.rates.keyFailure = 1
		w.run(50 * time.Second)
		w.rates.keyFailure = 0
		w.await("the no-op", func() bool { return c.head.nonces[0] > 0 })
		require(c.head.spent[0] < w.policy.Ceilings.Noop*plainGas/2, "it paid %d", c.head.spent[0])
	})
}
