package dst

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 341.
func TestTheCountStartsAfreshOnceAMajorityIsBack(t *testing.T) {
	majorityIsLostFor(t, 15*time.Second)
}

func TestALongLossOfTheMajorityIsTakenOffTheClock(t *testing.T) {
	majorityIsLostFor(t, 40*time.Second)
}

func majorityIsLostFor(t *testing.T, outage time.Duration) {
	t.Helper()
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		sound := w.shunFirst(c, 5)
		w.run(30 * time.Second)
		for _, s := range w.stores[1:] {
			s.kill()
		}
		w.run(outage)
		w.startAll()
		w.run(gapLimit)
		w.runsWithoutNoop(sound...)
	})
}

// Bug 341.
func TestABriefOutageWhileALineIsClearedCostsNoSoundCall(t *testing.T) {
	sendsFailMidline(t, 3, 10*time.Second)
}

// Bug 342.
func TestThreeStuckCallsCostNoSoundOneItsTryWhereNoopsTakeThreeBlocks(t *testing.T) {
	noopsTakeThreeBlocks(t, 3)
}

func TestTwoStuckCallsCostNoSoundOneItsTryWhereNoopsTakeThreeBlocks(t *testing.T) {
	noopsTakeThreeBlocks(t, 2)
}

func noopsTakeThreeBlocks(t *testing.T, stuck int) {
	t.Helper()
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		c.shunned = func(tx *transaction) bool {
			return int(tx.nonce) <= stuck && (calls(tx) || w.now-firstNoopAt(c, tx) <= 2*c.period)
		}
		sound := w.submitPlain(c, stuck+5)[stuck:]
		w.run(gapLimit)
		w.runsWithoutNoop(sound...)
	})
}

// firstNoopAt is when a node first had a no-op at the nonce of this one.
func firstNoopAt(c *modelChain, noop *transaction) time.Duration {
	seen := c.seen[order.Slot{Lane: c.laneOf(0), Nonce: noop.nonce}]
	return seen[slices.IndexFunc(seen, (*transaction).noop)].arrived
}

// Bug 343.
func TestALineIsClearedInTimeWhilePoolsKeepForgetting(t *testing.T) {
	pacedScenario(t, publicPool, 2*time.Second, poolsKeepForgetting)
}

// So a sender could be in time in bug 343's case.
func TestNoopsThatAreRepeatedBetweenBlocksOutlastPoolsThatKeepForgetting(t *testing.T) {
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		w.every(500*time.Millisecond, func() {
			for nonce := c.head.nonces[0]; nonce < w.lane().Next; nonce++ {
				if seen := c.seen[order.Slot{Lane: c.laneOf(0), Nonce: nonce}]; len(seen) > 0 && seen[len(seen)-1].noop() {
					c.nodes[0].accept(seen[len(seen)-1])
				}
			}
		})
		poolsKeepForgetting(w, c)
	})
}

// poolsKeepForgetting empties the pools every 1.5 s behind one stuck call. Miners take only what has been pooled for half a second.
func poolsKeepForgetting(w *world, c *modelChain) {
	w.confirms(w.send(c))
	pooled := map[common.Hash]time.Duration{}
	w.every(10*time.Millisecond, func() {
		for _, tx := range c.nodes[0].pool[0] {
			pooled[tx.hash] = cmp.Or(pooled[tx.hash], w.now)
		}
	})
	c.shunned = func(tx *transaction) bool {
		return tx.nonce == 1 && calls(tx) || w.now-cmp.Or(pooled[tx.hash], w.now) < 500*time.Millisecond
	}
	w.submitPlain(c, 6)
	for end := w.now + gapLimit; w.now <= end; w.run(1500 * time.Millisecond) {
		c.emptyPools()
		clear(pooled)
	}
}

// Bug 344.
func TestOneStuckCallCostsNoSoundOneItsTryThroughAFailover(t *testing.T) {
	holderDiesAfter(t, 37*time.Second)
}

func TestAFailoverBeforeAStuckCallsNoopCostsNoSoundOneItsTry(t *testing.T) {
	holderDiesAfter(t, 30*time.Second)
}

func holderDiesAfter(t *testing.T, age time.Duration) {
	t.Helper()
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		sound := w.shunFirst(c, 2)
		w.run(age)
		w.holder().kill()
		w.run(gapLimit)
		w.runsWithoutNoop(sound...)
	})
}

// Bug 344 showed in about one run in thirty.
func TestOneStuckCallCostsNoSoundOneItsTryInAMixWithHungSends(t *testing.T) {
	if !*allMixes {
		t.Skip("it searches 200 seeds: ask for it with -mixes")
	}
	m := mix{slowTempo, oneStuck, 1, false, sendsHang, holderDies}
	for seed := uint64(1); seed <= 200 && !t.Failed(); seed++ {
		var cost toll
		w := m.world(seed)
		if failure := w.play(func() { m.play(w, &cost) }); failure != "" || cost.losers > 0 {
			t.Errorf("seed %d: one stuck call costs %d sound ones a try. %.300s", seed, cost.losers, failure)
		}
	}
}

// Bug 342, as on Arbitrum. The first call's turn is long, since its no-op would end its order.
func TestCallsThatASequencerRefusesCostNoSoundOneItsTry(t *testing.T) {
	scenario(t, sequencer, func(w *world, c *modelChain) {
		const stuck = 3
		w.confirms(w.send(c))
		w.once, c.refuses = true, func(tx *transaction) bool { return tx.nonce > 0 && tx.nonce <= stuck && calls(tx) }
		sound := w.submitPlain(c, stuck+5)[stuck:]
		w.run(gapLimit)
		w.runsWithoutNoop(sound...)
	})
}
