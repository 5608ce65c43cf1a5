package dst

import (
	"slices"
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

func TestOpenBug215AWindowOfThousandsIsFencedToo(t *testing.T) {
	knownbug.Expect(t, 215, `carries two calls`)
	scenario(t, publicPool, lostBehindAMissingNonce)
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
