package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// These follow a block that comes in parts, one for each of three lanes.

func inParts(w *world) { w.keys, w.partSizes = 3, []int{1} }

// fillLanes halts the chain, and sends orders until each lane has so many for the next block.
func (w *world) fillLanes(c *modelChain, each int) (specs []*order.Spec) {
	c.halted = true
	w.run(blockTime)
	for _, id := range w.lanes {
		for w.checker.lane(id).Unmined() < each {
			spec := w.newOrder(c, 0)
			spec.Signer = &id.Signer
			w.submit(spec)
			w.awaitAttempts(spec, 1)
			specs = append(specs, spec)
		}
	}
	return specs
}

func (c *modelChain) mineOne() {
	c.mine(true)
	c.publish()
}

// leaveUnfinished mines a block, and kills every executor once the log has its first part.
func (w *world) leaveUnfinished(c *modelChain) {
	w.ambush(betweenParts, func(leader *host) {
		leader.kill()
		for _, e := range w.executors {
			e.kill()
		}
		w.after(blockTime, leader.start)
	})
	c.mineOne()
	w.await("the first part", func() bool { return w.lane().Unmined() == 0 && w.leader() != nil })
	require(w.cursor(c) == c.head.parent.BlockRef, "the cursor is at a block that lacks parts")
}

func (w *world) cursor(c *modelChain) order.BlockRef {
	return w.leader().running.ledger.Chain(c.ID).Cursor
}

// restartStores makes every store read its state from a checkpoint of the whole log.
func (w *world) restartStores() {
	w.run(3 * w.savePeriod)
	for _, s := range w.stores {
		s.running.flush()
		s.kill()
	}
	for _, s := range w.stores {
		s.start()
	}
}

func (w *world) askedToExplain() bool {
	return slices.ContainsFunc(w.executors, func(e *executorHost) bool {
		f := e.running.followers[0]
		return f != nil && len(f.told.Explain) > 0
	})
}

func TestAnUnfinishedBlock(t *testing.T) {
	for name, meanwhile := range map[string]func(*world, *modelChain){
		"is finished":                 func(*world, *modelChain) {},
		"is finished whole":           func(w *world, _ *modelChain) { w.partSizes = []int{100} },
		"is finished after a restart": func(w *world, _ *modelChain) { w.restartStores() },
		"is undone":                   func(_ *world, c *modelChain) { loseBlocks(c, 1) },
		"is undone with its parent":   func(_ *world, c *modelChain) { loseBlocks(c, 2) },
		"is undone after a restart":   func(w *world, c *modelChain) { w.restartStores(); loseBlocks(c, 1) },
	} {
		for _, f := range []flavour{publicPool, idlePool} {
			t.Run(name+" in a "+f.name, func(t *testing.T) {
				scenario(t, f, func(w *world, c *modelChain) {
					c.mineOne()
					specs := w.fillLanes(c, 2)
					c.mineOne()
					w.run(blockTime)
					specs = append(specs, w.fillLanes(c, 2)...)
					w.leaveUnfinished(c)
					meanwhile(w, c)
					w.startAll()
					c.halted = false
					require(!w.until(2*time.Second, w.askedToExplain), "our own transactions are taken for strangers")
					w.confirms(specs...)
				}, inParts)
			})
		}
	}
}

// loseBlocks replaces the newest blocks with empty ones.
func loseBlocks(c *modelChain, depth uint64) {
	c.shunned = everything
	c.reorg(depth, true)
	c.shunned = nil
}

func TestLanesAreNotComparedAtTheParentOfAnUnfinishedBlock(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		specs := w.fillLanes(c, 1)
		w.leaveUnfinished(c)
		c.nodes[0].head = c.head.parent // The next follower's node is a block behind.
		w.startAll()
		doubted := func() bool { return w.leader() != nil && len(w.leader().running.ledger.Wanted(c.ID).Doubted) > 0 }
		require(!w.until(3*time.Second, doubted), "a lane was held against its nonce at the parent")
		c.calm()
		w.confirms(specs...)
	}, inParts)
}

func TestOutsideTxsInAnyPartsOfABlockAreFound(t *testing.T) {
	for name, keys := range map[string][]int{"first": {0}, "middle": {1}, "last": {2}, "first and last": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				specs, outside := w.fillLanes(c, 1), map[int]*transaction{}
				for _, key := range keys {
					outside[key] = c.meddle(key, order.Call{})
				}
				c.halted = false
				w.endsBeside(outside, specs)
			}, inParts)
		})
	}
}

// The new follower's first part fails, and its second has the number that the old one's would have had.
func TestAPartCannotContinueAnotherFollowersParts(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		specs := w.fillLanes(c, 1)
		outside := map[int]*transaction{1: c.meddle(1, order.Call{})}
		w.leaveUnfinished(c)
		w.partSizes, c.halted = []int{w.lane().mined() + 1}, false
		w.startAll()
		w.endsBeside(outside, specs)
	}, inParts)
}

func (l *laneRecord) mined() int { return int(l.Mined - l.First) }

// endsBeside requires orders to confirm, but for those that lost their nonce to a key's outside
// transaction. Each of those must name it.
func (w *world) endsBeside(outside map[int]*transaction, specs []*order.Spec) {
	for _, spec := range specs {
		if tx := outside[keyOf(w.order(spec).Signer)]; tx != nil && tx.nonce == w.order(spec).Nonce {
			w.fails(order.NonceTaken, spec)
			require(w.order(spec).Inclusion.Hash == tx.hash, "%s does not name the transaction that took its nonce", spec.Key)
		} else {
			w.confirms(spec)
		}
	}
}
