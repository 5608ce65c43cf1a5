package dst

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (w *world) cutThePower() {
	w.restartStores()
	w.restartExecutors()
}

func (w *world) signsWithin(limit time.Duration, c *modelChain) *order.Spec {
	spec := w.submitPlain(c, 1)[0]
	require(w.until(limit, func() bool { return w.attempts(spec) > 0 }), "nothing is signed for %s:%s", limit, lazy(w.describe))
	return spec
}

// Bug 321.
func TestOneDeadEndpointOfThreeStopsNoOrderAfterARestart(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.threeEndpoints(c).tell(silence)
		w.confirms(w.send(c))
		w.cutThePower()
		spec := w.signsWithin(time.Minute, c)
		c.calm()
		w.confirms(spec)
	})
}

func TestAChainWithRelaysSignsWithinTenBlocksOfARestart(t *testing.T) {
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		w.cutThePower()
		w.confirms(w.signsWithin(10*c.BlockTime, c))
	}, smallWindow, relays(1))
}

// Bug 66.
func TestADeadChainStopsOnlyItsOwnOrdersAfterAPowerCut(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		dead := w.chains[1]
		w.cutOff(dead)
		w.cutThePower()
		waiting := w.submitPlain(dead, 1)[0]
		w.confirms(w.signsWithin(15*time.Second, c))
		w.leader().kill() // The next leader must know of the restart too.
		w.confirms(w.signsWithin(3*time.Second, c))
		w.run(10 * time.Second)
		named := func(warning wire.Warning) bool {
			return warning.Kind == wire.ChainNotCompared && warning.ChainID == dead.ID
		}
		require(slices.ContainsFunc(w.leader().running.leader.Warnings(), named), "no warning names the chain")
		w.mendNetwork()
		clear(dead.cutFrom)
		w.confirms(waiting)
		require(w.order(waiting).Nonce >= maxFence, "the chain that was dead is not fenced")
	}, twoChains, smallWindow)
}

// lostBehindAMissingNonce has every pool read, and none show the lost call.
func lostBehindAMissingNonce(w *world, c *modelChain) {
	w.confirms(w.send(c))
	w.run(3 * w.savePeriod)
	m := w.mark()
	c.shunned = everything
	first, lost := w.send(c), w.send(c)
	w.run(50 * time.Millisecond)
	delete(c.nodes[0].pool[0], w.order(first).Nonce)
	w.rollBackEveryDisk(m)
	c.shunned = nil
	w.startAll()
	w.submit(lost)
	w.await("the halt", func() bool { return w.health() == wire.Halted })
	w.replayAndRecover()
	w.awaitResumed()
	w.confirms(first, lost)
}

// Bug 215.
func TestALostCallBehindAMissingNonceDoesNotRunBesideItsRepeat(t *testing.T) {
	scenario(t, publicPool, lostBehindAMissingNonce, smallWindow)
}

// Bug 215.
func TestAWideWindowIsFencedWholeOnAChainThatIsNotForDevelopment(t *testing.T) {
	scenario(t, publicPool, lostBehindAMissingNonce, func(w *world) { w.inFlight = 4 * wire.CheapFence })
}

func TestALaneWithADeadKeyHoldsUpARestartOnlyForAWhile(t *testing.T) {
	scenario(t, privatePool, func(w *world, c *modelChain) {
		w.deadKey = w.lanes[1].Signer
		w.cutThePower()
		spec := w.signsWithin(2*time.Minute, c)
		w.deadKey = common.Address{}
		w.confirms(spec)
	}, smallWindow, func(w *world) { w.keys = 2 })
}

func TestARestartsFenceOutlastsItsLeaderAndIsSentOnce(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = everything
		w.cutThePower()
		spec := w.submitPlain(c, 1)[0]
		w.await("the fence", func() bool { return w.lane().Next == maxFence })
		w.leader().kill()
		w.run(10 * time.Second)
		require(w.attempts(spec) == 0, "a call is signed before the fence is mined")
		c.shunned = nil
		w.confirms(spec)
		require(w.order(spec).Nonce == maxFence, "the order has nonce %d", w.order(spec).Nonce)
	}, smallWindow)
}

func TestARestartForWhichTheWitnessesVouchCostsNoNoop(t *testing.T) {
	scenario(t, privatePool, func(w *world, c *modelChain) {
		w.restartStores()
		w.confirms(w.send(c))
		require(w.lane().Next == 1, "the lane is at nonce %d", w.lane().Next)
	}, smallWindow)
}

func TestALaneThatCannotHaveSignedDoesNotHoldUpARestart(t *testing.T) {
	for name, disable := range map[string]func(*world, *modelChain){
		"it has no funds":                 func(_ *world, c *modelChain) { c.funds[1] = 0 },
		"it can pay for only some no-ops": func(_ *world, c *modelChain) { c.funds[1] = 5 * 30_000 * (usualBaseFee + usualTip) },
		"it is paused":                    func(w *world, _ *modelChain) { w.configure(wire.Configure{Lane: w.lanes[1], Mode: order.Paused}) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, privatePool, func(w *world, c *modelChain) {
				disable(w, c)
				w.run(5 * time.Second)
				w.cutThePower()
				w.confirms(w.signsWithin(20*time.Second, c))
				c.funds[1] = usualFunds
				w.configure(wire.Configure{Lane: w.lanes[1], Mode: order.Active})
			}, smallWindow, func(w *world) { w.keys = 2 })
		})
	}
}

// Bug 351.
func TestAShardThatIsNotRaisedFencesWhatRelaysHold(t *testing.T) {
	scenario(t, publicPool, minedUnseen, smallWindow, relays(1), func(w *world) { w.foundedAt = 7 })
}

// Bug 352.
func TestARollbackIntoAFencedRecoveryIsFencedAnew(t *testing.T) { rollBackIntoARecovery(t, true) }

// Bug 354.
func TestARollbackIntoARecoveryVoidsItsCursors(t *testing.T) { rollBackIntoARecovery(t, false) }

// loseCallsAfterARecovery takes every disk back to before its end. Clients then repeat their keys.
func (w *world) loseCallsAfterARecovery(c *modelChain, subscribeAnew bool) (first, lost *order.Spec) {
	step := func(step wire.Recover) { w.ask(wire.Request{Recover: &step}, func(*wire.Reply) bool { return true }) }
	w.confirms(w.send(c))
	w.run(3 * w.savePeriod)
	w.rollBackEveryDisk(w.mark())
	w.startAll()
	step(wire.Recover{Begin: &wire.Rollback{}})
	w.await("the recovery", func() bool { return w.checker.recovering })
	step(wire.Recover{Fence: true})
	w.await("the fence", func() bool { return w.lane().Fence != 0 && w.lane().Final >= w.lane().Fence })
	w.run(3 * w.savePeriod)
	m := w.mark()
	step(wire.Recover{Resume: true})
	w.await("its end", func() bool { return !w.checker.recovering })
	w.unpause()
	c.shunned = everything
	first, lost = w.send(c), w.send(c)
	w.run(50 * time.Millisecond)
	w.rollBackEveryDisk(m)
	w.checker.unaware, w.checker.generation = false, m.checker.generation // The recovery is back.
	if w.run(time.Second); subscribeAnew {
		w.clients.events, w.clients.cursor = nil, wire.Oldest
		w.run(2 * clientTimeout)
	}
	w.startAll()
	w.replayAndRecover()
	return first, lost
}

func rollBackIntoARecovery(t *testing.T, subscribeAnew bool) {
	scenario(t, privatePool, func(w *world, c *modelChain) {
		first, lost := w.loseCallsAfterARecovery(c, subscribeAnew)
		w.run(10 * time.Second)
		require(w.checker.recovering, "the recovery ends while lost calls can be mined")
		floor := w.checker.eventFloor
		c.shunned, c.favoured = nil, firstAttempt
		w.awaitResumed()
		require(w.checker.eventFloor > floor, "the cursors of the lost history stay valid")
		w.confirms(first, lost)
	}, smallWindow)
}

// Bug 352.
func TestARollbackIntoARecoveryBehindRelaysIsFencedAnew(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		first, lost := w.loseCallsAfterARecovery(c, true)
		signed := w.until(15*c.BlockTime, func() bool { return w.attempts(first)+w.attempts(lost) > 0 })
		require(!signed, "a repeat is signed while a relay holds its lost call")
		c.shunned, c.favoured = nil, firstAttempt
		w.awaitResumed()
		w.confirms(first, lost)
	}, smallWindow, relays(1), func(w *world) { w.foundedAt = 7 })
}

func twoKeysToFence(w *world) { w.keys, w.inFlight = 2, maxFence }

// cutThePowerBesideADeadKey returns an order that the other key can take.
func (w *world) cutThePowerBesideADeadKey(c *modelChain) *order.Spec {
	w.deadKey = w.lanes[1].Signer
	w.cutThePower()
	return w.submitPlain(c, 1)[0]
}

// Bug 350.
func TestARestartsWaitForADeadKeyIsBounded(t *testing.T) {
	for name, trouble := range map[string]func(*world, *modelChain){
		"beside a dead endpoint": func(w *world, c *modelChain) { w.threeEndpoints(c).tell(silence) },
		"across an election":     func(w *world, _ *modelChain) { w.after(70*time.Second, func() { w.leader().kill() }) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				trouble(w, c)
				spec := w.cutThePowerBesideADeadKey(c)
				require(w.until(110*time.Second, func() bool { return w.attempts(spec) > 0 }), "nothing is signed")
				w.deadKey = common.Address{}
				c.calm()
				w.confirms(spec)
			}, twoKeysToFence)
		})
	}
}

func TestOpenBug350ADeadKeyHoldsUpNoOtherAfterARestart(t *testing.T) {
	knownbug.Expect(t, 350, `nothing is signed`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		spec := w.cutThePowerBesideADeadKey(c)
		require(w.until(20*time.Second, func() bool { return w.attempts(spec) > 0 }), "nothing is signed")
	}, twoKeysToFence)
}

func TestACallThatIsStuckAheadOfARestartsFenceGetsOneTurn(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = func(tx *transaction) bool { return tx.nonce == 0 && calls(tx) }
		stuck := w.send(c)
		w.cutThePower()
		w.confirms(w.signsWithin(15*time.Second, c), stuck)
		why := w.order(stuck).Tries[0].Failure.Reason
		require(why == order.Delayed, "its short try is held against it, as %s", why)
	}, smallWindow)
}

func TestASoundCallAheadOfARestartsFenceKeepsItsTry(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = everything
		first, second := w.send(c), w.send(c)
		w.cutThePower()
		w.await("the fence", func() bool { return w.lane().Next > 2 })
		c.shunned = nil
		w.confirms(first, second)
		require(len(w.order(first).Tries)+len(w.order(second).Tries) == 0, "a sound call has got a no-op")
	}, smallWindow)
}

// Bug 353.
func TestARestartsFenceLeavesAPoorKeyAbleToTrade(t *testing.T) {
	scenario(t, privatePool, func(w *world, c *modelChain) {
		w.makePoor(c)
		w.cutThePower()
		w.confirms(w.signsWithin(20*time.Second, c))
	}, func(w *world) { w.inFlight = 128 })
}

// Bug 353.
func TestBumpsOfAFenceLeaveAPoorKeyAbleToTrade(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.makePoor(c)
		c.shunned = everything
		w.cutThePower()
		w.run(25 * time.Second)
		c.shunned = nil
		w.confirms(w.signsWithin(45*time.Second, c))
	}, func(w *world) { w.inFlight = 128 })
}

// Bug 338.
func TestAFenceBehindAQuotaLeavesNoGap(t *testing.T) {
	pacedScenario(t, privatePool, 2*time.Second, func(w *world, c *modelChain) {
		c.shunned = everything
		specs := w.submitPlain(c, 100)
		w.awaitState(order.Sent, specs...)
		w.cutThePower()
		n := c.nodes[0]
		for _, pool := range n.pool {
			clear(pool)
		}
		c.shunned, n.quota = nil, &providerQuota{perSecond: 60, sendCalls: sendCalls}
		began := w.now
		w.confirms(specs...)
		for _, spec := range specs {
			require(len(w.order(spec).Tries) == 0, "%s has lost a try", spec.Key)
		}
		// The fence's sends alone take this long, which is more than a scenario has to settle.
		const least = 8 * 256 * sendCalls * time.Second / 60
		w.signsWithin(began+2*least-w.now, c)
		t.Logf("the fence took %s, and the node took %d calls and refused %d", w.now-began, n.quota.taken, n.quota.refused)
	}, func(w *world) { w.keys, w.inFlight = 8, 256 })
}

// objects requires that a judge finds a violation which has been planted.
func objects(with string, judge func()) {
	defer func() {
		found, _ := recover().(violation)
		require(strings.Contains(string(found), with), "the judge says %q, and not %q", found, with)
	}()
	judge()
}

func TestTheCheckerAllowsAShortTryOnlyDuringARestart(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = calls
		spec, k := w.send(c), w.checker
		plant := func(fencing bool, why order.Reason) {
			o := *w.order(spec)
			o.Failure, k.fencing[c.ID] = &order.Failure{Reason: why}, fencing
			objects("gets a no-op after only", func() { k.auditPatience(&o) })
		}
		w.run(2 * time.Second)
		plant(true, order.Delayed)
		w.run(5 * time.Second)
		plant(true, order.Unincludable)
		plant(false, order.Delayed)
		c.shunned = nil
	})
}

func TestTheCheckerAllowsAFencesNoopOnlyDuringARestart(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.cutThePower()
		w.confirms(w.signsWithin(20*time.Second, c))
		k := w.checker
		noop := *k.slots[order.Slot{Lane: w.lanes[0], Nonce: 1}]
		noop.versions = noop.versions[:1]
		objects("neither a no-op of a fence nor a probe", func() { k.auditRecovered(&noop, &order.Order{}) })
	}, smallWindow)
}
