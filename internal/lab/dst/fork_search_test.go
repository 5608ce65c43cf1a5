package dst

import (
	"testing"
	"time"
)

// A new leader signs nothing until the follower has reached the head, and so has found the fork.
func TestAFollowerFindsAForkInFewReadsAndKeepsItsLease(t *testing.T) {
	const trip = 300 * time.Millisecond
	for name, reorg := range map[string]struct {
		depth uint64
		trips int
	}{"shallow": {4, 4}, "deep": {14, 6}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				w.run(40 * c.BlockTime)
				state, began, orphaned := w.leader().running.ledger.Chain(c.ID), w.now, c.head.Number
				epoch := state.Epoch
				for _, n := range c.nodes {
					n.delay = trip
				}
				c.reorg(reorg.depth, false)
				w.await("the new branch", func() bool { return state.Cursor.Number > orphaned })
				require(w.now-began <= time.Duration(reorg.trips)*trip && state.Epoch == epoch, "it took %s and %d moves of the lease", w.now-began, state.Epoch-epoch)
				for _, n := range c.nodes {
					n.delay = 0
				}
			}, farFromFinal)
		})
	}
}
