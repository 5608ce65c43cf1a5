package dst

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// These are faults that people who run other transaction managers have reported.

func TestField01TwoWorkersPrepareOneOrder(t *testing.T) {
	const nap = 30 * time.Second
	for _, at := range steps {
		variant(t, string(at), func(w *world, c *modelChain) {
			w.ambush(at, func(h *host) { h.pause(nap) })
			paused := w.now
			spec := w.submitPlain(c, 1)[0]
			w.confirms(spec)
			require(len(w.ambushes) == 0 && w.now-paused < nap/2, "the order waited for the paused process")
			w.confirms(w.flow(c, 2, nap)...)
			require(w.attempts(spec) == 1, "the process that woke got another attempt journaled")
		})
	}
}

func TestField02AFeeRetryKeepsItsNonce(t *testing.T) {
	variant(t, "held", func(w *world, c *modelChain) {
		c.shunned = everything
		spec := w.send(c)
		w.awaitAttempts(spec, 4)
		c.shunned = nil
		w.confirms(spec)
		require(len(c.seen) == 1, "the attempts used %d nonces", len(c.seen))
	})
	variant(t, "mined but hidden", func(w *world, c *modelChain) {
		c.nodes[0].lag = 9 * blockTime
		w.confirms(w.send(c))
		require(len(c.seen) == 1, "the attempts used %d nonces", len(c.seen))
	})
}

func TestField03ALostReplyGetsNoFreshNonce(t *testing.T) {
	scenario(t, sequencer, func(w *world, c *modelChain) {
		c.nodes[0].lag = 8 * blockTime
		// Whether a retry is answered before the follower sees the block depends on when the hung sends arrive.
		for sent := order.Nonce(1); w.counts["replies of nonce too low"] == 0; sent++ {
			require(sent <= 20, "no retry is told that its nonce is too low")
			w.rates.hungSend = 1
			nonce := w.lane().Next
			spec := w.send(c)
			w.await("a block with it", func() bool { return c.head.nonces[0] > nonce })
			w.rates.hungSend = 0
			w.confirms(spec)
			next := nonce + 1
			if r := w.checker.slots[order.Slot{Lane: w.lanes[0], Nonce: next}]; r != nil && r.order().FillsFence() { // Its sends hung for long enough to be probed.
				next++
			}
			require(w.order(spec).Nonce == nonce && w.lane().Next == next, "the order took a second nonce")
		}
	})
}

func TestField04TheEarlierAttemptWins(t *testing.T) {
	for name, last := range map[string]func(*world, *order.Spec){
		"over bumps":   func(*world, *order.Spec) {},
		"over a no-op": func(w *world, spec *order.Spec) { w.cancel(spec.Key) },
		"over a no-op, restart": func(w *world, spec *order.Spec) {
			w.cancel(spec.Key)
			w.awaitAttempts(spec, 3)
			w.losePower()
		},
	} {
		variant(t, name, func(w *world, c *modelChain) {
			c.shunned = everything
			spec := w.send(c)
			w.awaitAttempts(spec, 2)
			last(w, spec)
			w.awaitAttempts(spec, 3)
			c.favoured = firstAttempt
			w.confirms(spec)
			o := w.order(spec)
			require((o.Newest().Kind == order.Noop) == strings.Contains(name, "no-op"), "the last attempt is a %s", o.Newest().Kind)
			require(o.Inclusion.Hash == o.Attempts[0].Hash, "it confirms with another hash than the first")
		})
	}
}

func TestField05NonceTooLowIsNotSuccess(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.ambush(inBroadcast, func(*host) {
			c.meddle(0, order.Call{})
			c.tick()
		})
		w.fails(order.NonceTaken, w.send(c))
	})
}

func TestField06AnIndexingErrorEndsNoWait(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.rates.failedBlocks = 1
		spec := w.send(c)
		w.run(20 * time.Second)
		require(w.order(spec).State == order.Sent && w.attempts(spec) == 1, "something was concluded without receipts")
		w.rates.failedBlocks = 0
		w.confirms(spec)
	})
}

func TestField07NoCounterRunsAheadOfTheChain(t *testing.T) {
	for _, at := range steps {
		variant(t, string(at), func(w *world, c *modelChain) {
			w.ambush(at, (*host).powerOff)
			w.confirms(w.flow(c, 20, time.Second)...)
			require(len(w.ambushes) == 0 && w.lane().Next == 20, "20 orders took %d nonces", w.lane().Next)
		})
	}
	variant(t, "the key store fails", func(w *world, c *modelChain) {
		w.rates.keyFailure = 1
		specs := w.flow(c, 5, 2*time.Second)
		require(w.lane().Next == 0, "a nonce exists without signed bytes")
		w.rates.keyFailure = 0
		w.confirms(specs...)
	})
}

func TestField08AJamOnAChainWithoutAPool(t *testing.T) {
	const inFlight = 16
	scenario(t, sequencer, func(w *world, c *modelChain) {
		w.every(time.Millisecond, func() { require(w.lane().Unmined() <= inFlight, "%d slots are in flight", w.lane().Unmined()) })
		specs := w.flow(c, 20, time.Second)
		w.ambush(inBroadcast, func(*host) {
			for _, e := range w.executors {
				w.cut(e.host, c.host)
			}
		})
		specs = append(specs, w.flow(c, 20, 10*time.Second)...)
		jammed := w.checker.open
		w.heal()
		specs = append(specs, w.flow(c, 20, 10*time.Second)...)
		require(jammed > 150 && w.checker.open < 50, "the backlog went from %d to %d under load", jammed, w.checker.open)
		w.confirms(specs...)
	}, func(w *world) { w.inFlight = inFlight })
}

func TestField09AFailedEstimateBurnsNoNonce(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		specs := make([]*order.Spec, 100)
		for i := range specs {
			if specs[i] = w.newOrder(c, 0); i%10 == 0 {
				specs[i].Call = w.call(broken, 0, anyPrice)
			}
		}
		w.submit(specs...)
		for ten := range slices.Chunk(specs, 10) {
			w.fails(order.SimulationReverted, ten[0])
			w.confirms(ten[1:]...)
		}
		require(w.lane().Next == 90, "90 orders took %d nonces", w.lane().Next)
	})
}

func TestField10ACancellationLeavesNoHole(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.once = true
		c.shunned = everything
		large := w.newOrder(c, 0)
		large.GasLimit = 2_000_000
		w.submit(large)
		w.awaitState(order.Sent, large)
		behind := w.submitPlain(c, 100)
		w.awaitState(order.Sent, behind...)
		c.shunned, c.gasLimit = nil, 1_000_000
		w.fails(order.Unincludable, large)
		require(w.order(large).Inclusion.Outcome == order.NoopMined, "no no-op took the nonce")
		w.confirms(behind...)
	})
}

func TestField11TheNodeReturnsAHashAndDropsTheTransaction(t *testing.T) {
	for _, f := range []flavour{publicPool, privatePool} {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, f, func(w *world, c *modelChain) {
				c.addNode()
				w.rates.droppedSend, w.rates.rerouting = 0.02, 0.5
				w.confirms(w.submitPlain(c, 500)...)
				require(w.counts["sends"] > 550, "nothing had to be sent again")
			})
		})
	}
}

func TestField12EvictedTransactionsAreResent(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.gasLimit = 4 * usualGasLimit // Only a second of the chain's capacity is signed ahead.
		w.run(time.Second)
		c.halted = true
		specs := w.submitPlain(c, 2400)
		w.await("2,400 in the pool", func() bool { return len(c.nodes[0].pool[0]) == 2400 })
		c.emptyPools()
		c.halted = false
		specs = append(specs, w.flow(c, 50, 5*time.Second)...)
		require(c.head.nonces[0] >= 2400, "only %d are mined 5 s later", c.head.nonces[0])
		w.confirms(specs...)
	})
}

func TestField13AStaleNonceFromALoadBalancer(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		for behind := 1; behind <= 3; behind++ {
			c.addNode()
			c.nodes[behind].lag = time.Duration(behind) * blockTime
		}
		w.rates.rerouting = 1
		specs := w.flow(c, 20, 3*time.Second)
		w.holder().kill()
		specs = append(specs, w.flow(c, 20, 3*time.Second)...)
		w.confirms(specs...)
		require(int(w.lane().Next) == len(specs), "%d orders took %d nonces", len(specs), w.lane().Next)
	})
}

func TestField14NoConfirmationSurvivesAReorg(t *testing.T) {
	orphan := func(w *world, c *modelChain, spec *order.Spec, kept bool, before func()) {
		w.awaitState(order.Included, spec)
		included := w.order(spec).Inclusion.Block
		w.await("the last block before finality", func() bool { return c.head.Number == included.Number+finalityBlocks-1 })
		w.run(blockTime / 2)
		before()
		c.reorg(finalityBlocks, kept)
		w.awaitState(order.Confirmed, spec)
		require(w.order(spec).Inclusion.Block != included, "it ends in the orphaned block")
	}
	for name, kept := range map[string]bool{"mined again": true, "dropped": false} {
		variant(t, name, func(w *world, c *modelChain) {
			spec := w.send(c)
			orphan(w, c, spec, kept, func() {})
			w.confirms(spec)
		})
	}
	variant(t, "reverts the second time", func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.Call = w.call(trade, 0, 0)
		w.submit(spec)
		orphan(w, c, spec, true, func() { c.price = -1 })
		w.fails(order.Reverted, spec)
	})
	variant(t, "the no-op wins", func(w *world, c *modelChain) {
		c.shunned = everything
		spec := w.send(c)
		w.cancel(spec.Key)
		w.awaitAttempts(spec, 2)
		c.favoured = firstAttempt
		orphan(w, c, spec, false, func() { c.favoured = func(seen []*transaction) *transaction { return seen[1] } })
		w.fails(order.Cancelled, spec)
	})
}

func TestField15FeesDoNotRunAway(t *testing.T) {
	hold := func(w *world, c *modelChain, stop func()) []*order.Spec {
		stop()
		specs := w.submitPlain(c, 1000)
		w.awaitState(order.Sent, specs...)
		w.run(5 * time.Minute)
		for _, spec := range specs[1:] {
			attempts := w.order(spec).Attempts
			onlyCleared := !c.halted && len(attempts) == 2 && attempts[1].Kind == order.Noop && attempts[1].Fees.Tip <= usualTip*6/5
			require(len(attempts) == 1 || onlyCleared, "%s was bumped for waiting behind another", spec.Key)
		}
		return specs
	}
	variant(t, "no blocks", func(w *world, c *modelChain) {
		specs := hold(w, c, func() { c.halted = true })
		require(w.attempts(specs[0]) == 1, "a halted chain was bid against")
		c.halted = false
		w.confirms(specs...)
	})
	variant(t, "empty blocks", func(w *world, c *modelChain) {
		specs := hold(w, c, func() { c.shunned, w.beyondRemedy = everything, true })
		first := w.order(specs[0])
		require(len(first.Attempts) < order.MaxCallAttempts && first.Newest().Fees.Cap <= w.policy.Ceilings.Noop, "the blocking slot has %d attempts", len(first.Attempts))
		c.shunned = nil
		w.confirms(specs[1:]...)
	})
}

func TestField16ReplacementsReplace(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned, c.suggestedTip = everything, 16*usualTip
		w.run(blockTime)
		spec := w.send(c)
		for bumps := 1; bumps <= 3; bumps++ {
			c.suggestedTip /= 2
			w.restartExecutors()
			w.awaitAttempts(spec, 1+bumps)
			require(c.nodes[0].pool[0][0].hash == w.order(spec).Newest().Hash, "the pool refused bump %d", bumps)
		}
		c.shunned = nil
		w.confirms(spec)
	})
}

func TestField17AnotherWalletTakesTheNonce(t *testing.T) {
	take := func(w *world, c *modelChain) *order.Spec {
		w.ambush(inBroadcast, func(*host) {
			for _, e := range w.executors {
				e.kill()
			}
		})
		spec := w.submitPlain(c, 1)[0]
		w.await("the stop", func() bool { return len(w.ambushes) == 0 })
		outside := c.meddle(0, order.Call{})
		c.tick()
		w.startAll()
		w.await("an alarm that names the hash", func() bool { return strings.Contains(w.lane().Halt, outside.hash.Hex()) })
		require(!w.order(spec).Ended(), "the order ended before the outside transaction was final")
		return spec
	}
	variant(t, "for good", func(w *world, c *modelChain) {
		spec := take(w, c)
		w.fails(order.NonceTaken, spec)
		require(w.attempts(spec) == 1, "a taken nonce was bumped")
	})
	variant(t, "until a reorg", func(w *world, c *modelChain) {
		spec := take(w, c)
		c.reorg(finalityBlocks, false)
		w.run(gapLimit)
		require(c.head.nonces[0] == 0, "a halted lane sent its call")
		w.resume(c)
		w.runsWithoutNoop(spec)
	})
}

func TestField18ADelegatedSigner(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		specs := w.flow(c, 20, time.Second)
		c.delegating[0], c.meddled = true, true
		specs = append(specs, w.flow(c, 20, 8*time.Second)...)
		require(strings.Contains(w.lane().Halt, "EIP-7702"), "the lane does not report the cause: %q", w.lane().Halt)
		w.confirms(specs[len(specs)-1])
		w.settle()
		require(w.counts["ended: confirmed"]+w.counts["ended: nonce_taken"] == len(specs) && w.counts["ended: nonce_taken"] <= 1, "orders failed falsely: %v", w.counts)
	}, func(w *world) { w.keys = 2 })
}

func TestField19RevertsDoNotDrainTheSigner(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		for range 20 {
			spec := w.newOrder(c, 0)
			spec.Call = w.call(trap, 0, anyPrice)
			w.submit(spec)
			w.fails(order.Reverted, spec)
			require(w.order(spec).Inclusion.GasUsed < 2*tradeGas, "a revert burnt %d gas", w.order(spec).Inclusion.GasUsed)
		}
		require(len(c.transactions) == 20, "20 orders made %d transactions", len(c.transactions))
	})
}

func TestField20ATimeoutIsNotASecondOrder(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		var answers []wire.Status
		submit := func(e *executorHost, spec *order.Spec) {
			w.checker.submitting(spec)
			e.running.store.ask(wire.Request{Submit: []wire.Submission{{Spec: spec}}}, func(reply *wire.Reply) {
				answers = append(answers, reply.Results[0].Status)
			})
		}
		spec := w.newOrder(c, 0)
		submit(w.executors[2], spec)
		w.executors[2].powerOff()
		w.awaitState(order.Queued, spec)
		changed := *spec
		changed.Call = w.call(trade, 0, anyPrice)
		submit(w.executors[0], spec)
		submit(w.executors[1], spec)
		w.run(blockTime)
		submit(w.executors[0], &changed)
		w.confirms(spec)
		require(slices.Equal(answers, []wire.Status{wire.AlreadySaved, wire.AlreadySaved, wire.Conflict}), "the retries were answered %v", answers)
	}, func(w *world) { w.executorCount = 3 })
}
