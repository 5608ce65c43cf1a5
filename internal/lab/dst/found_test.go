package dst

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Each of these is a bug that the simulation found.

func TestALeaderWhoseStateIsAheadOfItsCommitIndexSendsSnapshots(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		leader, followers := w.leader(), w.followers()
		s := leader.running
		checkpoint := func() {
			taken := s.ledger.Checkpoint()
			taken.Write(s.disk.Table())
			s.ledger.Saved(taken)
			s.disk.applied = taken.Applied
			s.flush()
		}
		followers[0].kill()
		spec := w.send(c)
		checkpoint()
		s.with(func(core *consensus.Core) { core.Compact(s.Durable(), s.Durable(), s.Durable()) })
		w.run(time.Second)
		w.await("an entry whose commit is not on disk", func() bool { return s.ledger.Applied() > leader.log.State().Commit })
		checkpoint()
		leader.powerOff()
		followers[1].powerOff()
		followers[1].storage = storage{}
		w.startAll()
		w.confirms(spec, w.send(c))
	}, func(w *world) { w.savePeriod = time.Hour })
}

func TestAnExclusiveOrderDoesNotFailOnOneThatOvertookIt(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		overtaken, other := w.newOrder(c, 0), w.newOrder(c, 0)
		overtaken.Exclusive, other.Exclusive = true, true
		overtaken.Preconditions = []order.Condition{*priceIs(order.Eq, 1), *condition(readPosition, 0, order.Eq, 0)}
		other.Call = w.call(trade, 0, 0)
		head := c.head
		w.await("a new block", func() bool { return c.head != head })
		w.run(blockTime / 10)
		w.submit(overtaken, other) // The first check is false of a price that is about to change.
		w.awaitState(order.Sent, other)
		c.price = 1
		w.awaitState(order.Included, other)
		w.run(blockTime)
		c.price = -1
		c.reorg(finalityBlocks, true)
		c.price = 1
		w.fails(order.Reverted, other)
		w.confirms(overtaken)
	})
}

// undo reorgs an ended order's final block away, waits for the chain to halt, and resumes it.
func (w *world) undo(c *modelChain, spec *order.Spec, kept bool) { w.undoSlot(c, w.order(spec), kept) }

func (w *world) undoSlot(c *modelChain, o *order.Order, kept bool) {
	c.fork(o.Inclusion.Block.Number-1, kept)
	w.await("the halt", func() bool { return w.checker.lane(order.LaneID{ChainID: c.ID}).Halt != "" })
	w.resume(c)
}

func TestAnOCOSetGoesOnAfterAFinalBlockIsReorged(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first, second := w.newOrder(c, 0), w.newOrder(c, 0)
		first.OCO, second.OCO, first.Call = "bracket", "bracket", w.call(trap, 0, anyPrice)
		w.submit(first)
		w.fails(order.Reverted, first)
		c.shunned = everything
		w.undo(c, first, true)
		c.shunned = nil
		w.await("the slot being filled again", func() bool { return w.lane().Mined == 1 })
		w.resume(c)
		w.submit(second)
		w.confirms(second)
	})
}

func TestAFailedOrderIsNotResentAfterAFinalBlockIsReorged(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.ambush(inBroadcast, func(*host) { c.meddle(0, order.Call{}) })
		spec := w.send(c)
		w.fails(order.NonceTaken, spec)
		w.undo(c, spec, false)
		w.settle()
		require(c.head.market.positions[0] == 0, "an order that had failed took effect")
	})
}

func TestAReopenedSlotThatANodeWillNotTakeGetsANoop(t *testing.T) {
	scenario(t, idleRollup, func(w *world, c *modelChain) {
		spec := w.send(c)
		w.confirms(spec)
		c.nodes[0].ghosts[c.seen[w.order(spec).Slot()][0]] = true
		w.undo(c, spec, false)
		w.await("the slot being filled again", func() bool { return w.lane().Mined == 1 })
	})
}

func TestAGapBelowALanesFirstNonceIsExplained(t *testing.T) {
	w := tracedWorld(*firstSeed)
	failure := w.play(func() {
		w.addChain(publicPool, time.Second, 1, true)
		c := w.chains[0]
		c.meddle(0, order.Call{})
		w.run(time.Second)
		w.found()
		w.awaitUsedKey(w.lanes[0])
		w.acceptAndStart(w.lanes[0])
		w.await("the first nonce", func() bool { return w.lane().First == 1 })
		c.reorg(finalityBlocks, false)
		w.await("the halt", func() bool { return w.lane().Halt != "" })
		require(strings.Contains(w.lane().Halt, "another wallet"), "the halt does not say what to do: %s", w.lane().Halt)
		w.configure(wire.Configure{Lane: w.lanes[0], Mode: order.Active})
		w.run(5 * time.Second)
		require(strings.Contains(w.lane().Halt, "another wallet"), "resuming has hidden the gap")
		c.meddle(0, order.Call{})
		w.await("the halt lifting", func() bool { return w.lane().Halt == "" })
		w.confirms(w.send(c))
		w.settle()
	})
	if failure != "" {
		t.Error(failure)
	}
}

func TestReplacementsThatANodeDroppedAreSentAgain(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = calls
		specs := w.submitPlain(c, 200)
		last := specs[len(specs)-1]
		w.awaitAttempts(last, 1)
		// The pool keeps the calls, so the pending nonce shows no gap.
		w.rates.droppedSend = 1
		for _, spec := range specs {
			w.cancel(spec.Key)
		}
		w.awaitAttempts(last, 2)
		w.rates.droppedSend = 0
		w.fails(order.Cancelled, last)
		require(w.attempts(last) == 2, "the last no-op was signed again, not sent again")
	})
}

func TestANoopAtItsCeilingThatANodeWillNotTakeIsSignedAnew(t *testing.T) {
	for _, f := range flavours {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, f, func(w *world, c *modelChain) {
				w.rates.droppedSend, w.rates.ghost = 1, 1
				spec := w.send(c)
				c.baseFee = 80 * gwei
				w.cancel(spec.Key)
				w.await("a no-op at its ceiling", func() bool { return w.order(spec).Newest().Fees.Cap == 100*gwei })
				w.run(time.Second)
				w.rates.droppedSend, c.baseFee = 0, usualBaseFee
				w.fails(order.Cancelled, spec)
			})
		})
	}
}

func TestAWildSuggestionNeitherStopsALaneNorSetsItsTip(t *testing.T) {
	scenario(t, idlePool, func(w *world, c *modelChain) {
		c.suggestedTip = 80 * gwei
		spec := w.submitPlain(c, 1)[0]
		w.confirms(spec)
		require(w.order(spec).Newest().Fees.Tip <= usualTip, "it tipped %d wei", w.order(spec).Newest().Fees.Tip)
	})
}

func TestAStopFiresWhenAReorgReplacesTheBlockOfItsFailedCheck(t *testing.T) {
	scenario(t, idlePool, func(w *world, c *modelChain) {
		stop := w.newOrder(c, 0)
		stop.Trigger, stop.Preconditions = priceIs(order.Lt, 0), []order.Condition{*priceIs(order.Ne, -1)}
		w.submit(stop)
		w.run(2 * time.Second)
		c.price = -1
		w.await("a failed check", func() bool { return w.order(stop).LastCheck != nil })
		c.price = -2
		c.reorg(1, true)
		w.confirms(stop)
	})
}

// Nodes suggest a tip from recent blocks, so where Kestrel fills the blocks they suggest its own.
func TestTipsDoNotFeedOnThemselves(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.every(blockTime, func() {
			if receipts := c.head.receipts; len(receipts) > 0 {
				c.suggestedTip = c.head.tip(receipts[0].transaction)
			}
		})
		w.confirms(w.flow(c, 8, 30*time.Second)...)
		require(c.suggestedTip <= usualBaseFee/2, "the tip climbed to %d wei", c.suggestedTip)
	})
}

func TestARecheckNeverUsesAnOlderBlockThanTheCheck(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.MinEndpoints = 1 // The next holder hears only the node that lags.
		c.addNode()
		c.nodes[1].lag = 4 * blockTime
		for _, client := range c.clients {
			if client.host != w.holder() {
				client.hidden = c.nodes[0]
			}
		}
		w.run(2 * time.Second)
		c.price = 1
		w.run(blockTime)
		spec := w.newOrder(c, 0)
		spec.Preconditions = []order.Condition{*priceIs(order.Eq, 1)}
		w.ambush(inBroadcast, (*host).kill)
		w.submit(spec)
		w.confirms(spec)
	})
}

func TestABalanceThatCannotBeReadIsNotSpentTwice(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		const value = 1e17
		c.funds[0] = value * 3 / 2
		w.run(3 * time.Second)
		first, second := w.newOrder(c, 0), w.newOrder(c, 0)
		first.Call.Value[0], second.Call.Value[0] = value, value
		w.submit(first, second)
		w.awaitAttempts(first, 1)
		w.rates.failedBalance = 1
		w.confirms(first)
		require(w.attempts(second) == 0, "a call was signed that the balance does not cover")
	})
}

func TestAReorgThatAddsAnOutsideTxDoesNotStopTheFollower(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.meddle(0, order.Call{})
		w.await("the question about it", func() bool {
			return slices.ContainsFunc(w.executors, func(e *executorHost) bool {
				f := e.running.followers[0]
				return f != nil && len(f.told.Explain) > 0
			})
		})
		c.meddle(0, order.Call{})
		c.reorg(1, true)
		w.await("both being followed", func() bool { return w.lane().Mined == 2 })
	})
}

// Each slot used to climb from the suggestion by itself, so a long lane took many minutes to clear.
func TestALaneLearnsATipThatNodesDoNotSuggest(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.tipFloor = 20 * usualTip
		specs, since := w.submitPlain(c, 200), w.now
		w.confirms(specs...)
		require(w.now-since < 30*time.Second, "the lane took %s to clear", w.now-since)
	})
}

// A new leader gives the holder a new core in the same epoch, and a signer's refusal may outlive the old one.
func TestALateRefusalDoesNotFailALaterRevision(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		refused := w.newOrder(c, 0)
		allowed := *refused
		refused.Call, allowed.Revision = w.call(forbidden, 0, anyPrice), 1
		w.ambush(afterSign, func(signer *host) {
			signer.pause(w.tuning.MaxCheckAge * 3 / 4)
			w.submit(&allowed)
			w.rates.keyFailure = 1 // No signature overtakes the refusal.
			w.after(w.tuning.MaxCheckAge, func() { w.rates.keyFailure = 0 })
			w.after(blockTime/10, func() { w.leader().running.with((*consensus.Core).Retire) })
		})
		w.submit(refused)
		w.confirms(&allowed)
	}, func(w *world) { w.signerCount, w.executorCount = 1, 1 })
}

func TestAGapKeepsItsAgeThroughAnElection(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.halted = true
		spec := w.send(c)
		w.run(20 * time.Second)
		former := w.leader().running
		term := former.term
		former.with((*consensus.Core).Retire)
		w.await("another leader", func() bool { return w.leader() != nil && w.leader().running.term > term })
		w.run(time.Second)
		age := w.leader().running.leader.Overview().Lanes[0].BlockedFor
		require(age > 20*time.Second && age < 25*time.Second, "the gap is shown as %s old", age)
		c.halted = false
		w.confirms(spec)
	})
}

// The follower's head is that of two nodes which lag by as long as finality takes, so it is often on a
// fork that has lost. The other node still answers some of its reads.
func TestAHeadOnAForkThatLostDoesNotHaltTheChain(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.FinalByDepth = false
		w.restartExecutors()
		c.addNode()
		c.addNode()
		c.nodes[1].lag, c.nodes[2].lag = finalityBlocks*blockTime, finalityBlocks*blockTime
		for _, client := range c.clients {
			client.hidden = c.nodes[0]
		}
		for range 20 {
			c.reorg(finalityBlocks, true)
			w.run((finalityBlocks + 1) * blockTime)
		}
		w.confirms(w.send(c))
	})
}

// Each block used to take a log entry of its own, so following was no faster than commits.
func TestAChainThatIsFasterThanCommitsIsFollowed(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.every(10*time.Millisecond, c.tick)
		w.rates.diskLatency = 40 * time.Millisecond
		w.run(5 * time.Second)
		w.confirms(w.send(c))
	})
}

func TestTheBlocksOfALongOutageAreFollowedQuickly(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		for _, h := range w.hosts {
			h.kill()
		}
		w.run(30 * time.Minute)
		w.rates.diskLatency = 30 * time.Millisecond
		w.startAll()
		w.confirms(w.send(c))
	})
}

// Miners want a tip that nodes do not suggest, and make no block until they get it.
func TestACallThatCannotBeRaisedHoldsNoOtherOnAnIdleChain(t *testing.T) {
	scenario(t, idlePool, func(w *world, c *modelChain) {
		c.tipFloor = gwei
		capped := w.newOrder(c, 0)
		capped.GasLimit, capped.MaxFee[0] = tradeGas, 3*usualBaseFee*tradeGas
		w.submit(capped)
		w.awaitAttempts(capped, 1)
		since, behind := w.now, w.send(c)
		w.fills(c, 1, since)
		w.runsWithoutNoop(behind)
	})
}

// The holder sees the block with the earlier call before the store does, and no other block follows.
func TestALapsedCallIsSettledOnAnIdleChainOnceItsTagsEarlierCallIsMined(t *testing.T) {
	scenario(t, idlePool, func(w *world, c *modelChain) {
		c.shunned = everything
		earlier := w.send(c)
		for range 2 {
			c.mineOne()
			w.run(blockTime)
		}
		lapsing := w.atPrice(c, 0)
		w.submit(lapsing)
		w.awaitAttempts(lapsing, 1)
		c.price = 1
		w.run(5 * time.Second)
		w.rates.failedBlocks, c.shunned = 1, func(tx *transaction) bool { return tx.call.Equal(lapsing.Call) }
		w.run(900 * time.Millisecond)
		w.rates.failedBlocks = 0
		w.confirms(earlier)
		w.fails(order.PreconditionFailed, lapsing)
	}, func(w *world) { w.keys = 2 })
}

// Where the pending nonce omits our sends, a send does not read it.
func TestAFalsePendingNonceIsReadAgainAfterASend(t *testing.T) {
	scenario(t, privatePool, func(w *world, c *modelChain) {
		c.shunned = everything
		first := w.send(c)
		w.cancel(first.Key)
		w.awaitAttempts(first, 2)
		c.nodes[0].tell(hugeNonce)
		w.restartExecutors()
		w.run(time.Second)
		c.nodes[0].tell("")
		c.shunned = nil
		w.confirms(w.send(c))
	})
}
