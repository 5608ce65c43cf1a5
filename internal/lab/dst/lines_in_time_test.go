package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 33.
func TestALineWithSoundCallsInItIsClearedInTime(t *testing.T) {
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		c.shunned = func(tx *transaction) bool { return tx.nonce%3 == 1 && calls(tx) }
		w.submitPlain(c, 9)
		w.run(2 * gapLimit)
	})
}

// Bug 33.
func TestALineThatNeedsBumpsIsMinedInTimeOnceItHasFunds(t *testing.T) {
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		c.tipFloor = 3 * usualTip
		w.awaitState(order.Sent, w.submitPlain(c, 10)...)
		c.funds[0] = 0
		w.run(3 * gapLimit)
		c.funds[0] = usualFunds
		w.run(2 * gapLimit)
	})
}

// From then on miners take any no-op, so those of the whole line could be mined in one block.
// Bug 33.
func TestALineIsClearedInTimeThoughMinersLeftOutItsFirstNoop(t *testing.T) {
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		until := w.now + gapLimit - c.BlockTime
		c.shunned = func(tx *transaction) bool { return calls(tx) || w.now < until }
		w.submitPlain(c, 5)
		w.run(2 * gapLimit)
	})
}

// Bug 87.
func TestALineIsClearedInTimeAtATipBetweenTheCeilings(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		c.tipFloor = w.policy.Ceilings.Call / 100 * 140
		w.submitPlain(c, 5)
		w.run(2 * gapLimit)
		c.tipFloor = 0
	})
}

// Bug 87.
func TestALineIsClearedInTimeAtABaseFeeBetweenTheCeilings(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		c.baseFee = w.policy.Ceilings.Call / 100 * 120 // Lanes know only the last block's.
		w.awaitState(order.Sent, w.submitPlain(c, 5)...)
		w.run(2 * gapLimit)
	})
}

// Bug 260.
func TestARefusedCallIsClearedInTimeOnAChainThatIsSlowerThanItsPreset(t *testing.T) {
	w := tracedWorld(*firstSeed)
	if failure := w.play(func() {
		w.addChain(privatePool, 3*time.Second, 1, true, func(c *modelChain) { c.BlockTime = 200 * time.Millisecond })
		c := w.chains[0]
		w.found()
		w.confirms(w.send(c))
		c.refuses = func(tx *transaction) bool { return tx.nonce == 1 && calls(tx) }
		w.submitPlain(c, 2)
		w.run(2 * gapLimit)
		w.settle()
	}); failure != "" {
		t.Error(failure)
	}
}

// A line may be signed at any moment between two blocks.
func TestOneStuckCallCostsNoSoundOneItsTry(t *testing.T) {
	t.Parallel()
	for _, pace := range []struct{ period, preset time.Duration }{
		{200 * time.Millisecond, 200 * time.Millisecond}, {7 * time.Second, 7 * time.Second}, {slowBlockTime, slowBlockTime}, {slowBlockTime, 4 * time.Second},
	} {
		for _, phase := range []time.Duration{0, pace.period / 2, pace.period * 99 / 100} {
			w := tracedWorld(*firstSeed)
			if failure := w.play(func() {
				w.addChain(publicPool, pace.period, 1, true, func(c *modelChain) { c.BlockTime = pace.preset })
				c := w.chains[0]
				w.found()
				w.confirms(w.send(c))
				w.run(phase)
				c.shunned = func(tx *transaction) bool { return tx.nonce == 1 && calls(tx) }
				sound := w.submitPlain(c, 6)[1:]
				w.run(gapLimit)
				w.runsWithoutNoop(sound...)
				c.shunned = calls
				w.run(phase)
				w.submitPlain(c, 6)
				w.run(gapLimit + time.Second)
			}); failure != "" {
				t.Errorf("%+v, %s into a block: %s", pace, phase, failure)
			}
		}
	}
}

func TestAStopThatIsNotSentAgainGetsItsNoopAfterItsPatience(t *testing.T) {
	for _, pace := range []time.Duration{blockTime, slowBlockTime} {
		t.Run(fmt.Sprint(pace), func(t *testing.T) {
			pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
				stop := w.signedStop(c)
				behind := w.send(c)
				c.price = 1
				c.emptyPools()
				c.reorg(finalityBlocks, false)
				c.shunned = nil
				require(w.until(pace+leastPatience+time.Second, func() bool { return w.order(stop).Newest().Kind == order.Noop }), "it still holds its nonce")
				w.runsWithoutNoop(behind)
				c.price = -1
				w.confirms(stop)
			})
		})
	}
}

// shunFirst signs a call that miners shun, and so many sound ones behind it, which it returns.
func (w *world) shunFirst(c *modelChain, sound int) []*order.Spec {
	w.confirms(w.send(c))
	c.shunned = func(tx *transaction) bool { return tx.nonce == 1 && calls(tx) }
	specs := w.submitPlain(c, 1+sound)
	w.awaitState(order.Sent, specs...)
	return specs[1:]
}

// Bug 331.
func TestBriefFeeSpikesDoNotRestartTheClock(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		sound := w.shunFirst(c, 5)
		for at := 18 * time.Second; at < gapLimit; at += 18 * time.Second {
			w.after(at, func() { c.baseFee = 60 * gwei })
			w.after(at+1500*time.Millisecond, func() { c.baseFee = usualBaseFee })
		}
		w.run(gapLimit + time.Second)
		w.runsWithoutNoop(sound...)
	})
}

// Bug 333.
func TestACallThatSlowEndpointsKeepFromItsBumpGetsItsNoop(t *testing.T) {
	for _, slow := range []int{1, 2} {
		variant(t, fmt.Sprint(slow, " of 2"), func(w *world, c *modelChain) {
			c.addNode()
			sound := w.shunFirst(c, 5)
			for _, n := range c.nodes[:slow] {
				n.slowBy(600 * time.Millisecond)
			}
			w.fills(c, 7, w.now)
			c.calm()
			w.runsWithoutNoop(sound...)
		})
	}
}

func TestTheCountStartsAfreshOnceASignerIsBack(t *testing.T) {
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		sound := w.shunFirst(c, 5)
		w.run(25 * time.Second)
		w.rates.keyFailure = 1
		w.run(27 * time.Second)
		w.rates.keyFailure = 0
		w.run(gapLimit)
		w.runsWithoutNoop(sound...)
	})
}
