package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// The promise is tightest at Ethereum's pace, where it holds five blocks.
func TestGapsFillAmidFaultsOnSlowBlocks(t *testing.T) {
	story := func(w *world) { w.shunAmid(clearOfBlocks(sparedFaults), slowBlockTime) }
	private := func(w *world) {
		w.relayCount = pick(w, 1, 2)
		story(w)
	}
	for name, story := range map[string]func(*world){"plain": story, "guarded": withGuard(story), "private": private} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sweep(t, *seedCount/50, story)
		})
	}
}

// clearOfBlocks has pools lose nothing in the last second before a block. That is what is left of bug 33, which has a test of its own.
func clearOfBlocks(faults []fault) []fault {
	faults = slices.Clone(faults)
	faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == poolsEmptied })].strike = func(w *world) {
		if c := w.chains[0]; w.now < c.head.minedAt+c.BlockTime-time.Second {
			c.emptyPools()
		}
	}
	return faults
}

// Its successor has no block to spare for a first look of its own.
func TestALineIsClearedInTimeIfItsHolderDiesAsASlowBlockComes(t *testing.T) {
	for due := slowBlockTime; due < gapLimit; due += slowBlockTime {
		for _, offset := range []time.Duration{-200 * time.Millisecond, 3 * time.Millisecond, 15 * time.Millisecond} {
			t.Run((due + offset).String(), func(t *testing.T) {
				pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
					c.shunned = calls
					since := w.now
					w.submitPlain(c, 3)
					w.run(c.head.minedAt + due + offset - w.now)
					w.holder().powerOff()
					w.fills(c, 3, since)
				})
			})
		}
	}
}

// The lane is granted anew, and hears of the block before any node has answered it.
func TestALineIsClearedInTimeIfTheLeaderDiesAsASlowBlockComes(t *testing.T) {
	for lead := time.Duration(0); lead < 300*time.Millisecond; lead += 50 * time.Millisecond {
		t.Run(lead.String(), func(t *testing.T) {
			pacedScenario(t, privatePool, slowBlockTime, func(w *world, c *modelChain) {
				since := w.now
				w.shunLine(c, 3)
				w.runUntilBeforeBlock(c, lead)
				w.leader().powerOff()
				w.fills(c, 3, since)
			})
		})
	}
}

// The block that mines the first no-op takes the sound calls behind it, so the line takes one block more. That is late, as part of bug 33.
func TestALineWithSoundCallsInItIsClearedByTheSixthSlowBlock(t *testing.T) {
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		c.shunned = func(tx *transaction) bool { return tx.nonce%3 == 1 && calls(tx) }
		since := w.now
		w.submitPlain(c, 9)
		w.fills(c, 10, since+slowBlockTime)
	}, knownToBeLate)
}

// Three blocks then hold under 25 s, so it waits for a fourth.
func TestOpenBug33ALineThatIsSignedJustBeforeASlowBlockIsClearedInTime(t *testing.T) {
	knownbug.Expect(t, 33, `leaves a gap for 1m0s`)
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		w.runUntilBeforeBlock(c, time.Second/4)
		since := w.now
		w.shunLine(c, 3)
		w.fills(c, 3, since)
	})
}
