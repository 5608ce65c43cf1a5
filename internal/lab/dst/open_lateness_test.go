package dst

import (
	"flag"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

var strict = flag.Bool("strict", false, "fail every run that is late, even if an open bug explains it")

// lateness is a way in which open bugs break a promise of time.
type lateness string

const (
	lateLine        lateness = "runs with a line over 60 s (open bugs)"
	lateBehindATrap lateness = "runs with a slow recovery (open bug 188)"
)

// knownToBeLate lets a run go on past the lateness of open bugs, so that every other rule is still judged.
// Sweeps need it, since any change of the code draws other runs. It is bounded: timeGaps and recover fail what is later still.
func knownToBeLate(w *world) { w.bearsLateness = !*strict }

func knownToBeLateIf(late bool) func(*world) {
	return func(w *world) { w.bearsLateness = late && !*strict }
}

// isLate fails a run, or counts it if it is known to be late.
func (w *world) isLate(kind lateness, format string, args ...any) {
	require(w.bearsLateness, format, args...)
	w.counts[string(kind)] = 1
}

const overAMinute = `leaves a gap for 1m0s`

func TestOpenBug33ALineWithSoundCallsInItIsClearedInTime(t *testing.T) {
	knownbug.Expect(t, 33, overAMinute)
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		c.shunned = func(tx *transaction) bool { return tx.nonce%3 == 1 && calls(tx) }
		w.submitPlain(c, 9)
		w.run(2 * gapLimit)
	})
}

func TestOpenBug33ALineThatNeedsBumpsIsMinedInTimeOnceItHasFunds(t *testing.T) {
	knownbug.Expect(t, 33, overAMinute)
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
func TestOpenBug33ALineIsClearedInTimeThoughMinersLeftOutItsFirstNoop(t *testing.T) {
	knownbug.Expect(t, 33, overAMinute)
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		until := w.now + gapLimit - c.BlockTime
		c.shunned = func(tx *transaction) bool { return calls(tx) || w.now < until }
		w.submitPlain(c, 5)
		w.run(2 * gapLimit)
	})
}

func TestOpenBug87ALineIsClearedInTimeAtATipBetweenTheCeilings(t *testing.T) {
	knownbug.Expect(t, 87, overAMinute)
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		c.tipFloor = w.policy.Ceilings.Call / 100 * 140
		w.submitPlain(c, 5)
		w.run(2 * gapLimit)
		c.tipFloor = 0
	})
}

func TestOpenBug87ALineIsClearedInTimeAtABaseFeeBetweenTheCeilings(t *testing.T) {
	knownbug.Expect(t, 87, overAMinute)
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		c.baseFee = w.policy.Ceilings.Call / 100 * 120 // Lanes know only the last block's.
		w.awaitState(order.Sent, w.submitPlain(c, 5)...)
		w.run(2 * gapLimit)
	})
}

func TestOpenBug260ARefusedCallIsClearedInTimeOnAChainThatIsSlowerThanItsPreset(t *testing.T) {
	knownbug.Expect(t, 260, overAMinute)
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

func TestOpenBug188EveryOrderEndsInTimeBesideARevertThatNoCheckShows(t *testing.T) {
	knownbug.Expect(t, 188, `behind calls that a relay drops`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		doomed := w.newOrder(c, 0)
		doomed.Call = w.call(trap, 0, anyPrice)
		w.submit(doomed)
		w.awaitState(order.Sent, doomed)
	}, relays(1))
}
