package dst

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// speedUp has a wallet sign a key's next call again, at a higher price.
func (w *world) speedUp(c *modelChain) {
	key := w.rand.IntN(w.keys)
	slot := order.Slot{Lane: order.LaneID{ChainID: c.ID, Signer: keyAddress(key)}, Nonce: c.head.nonces[key]}
	if seen := c.seen[slot]; len(seen) > 0 {
		c.meddle(key, seen[0].call)
	}
}

func (w *world) chainHalt(c *modelChain) string {
	return w.checker.lane(order.LaneID{ChainID: c.ID}).Halt
}

func TestAnOrderThatAWalletSpedUpConfirms(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = func(tx *transaction) bool { return !tx.outside }
		spec := w.send(c)
		w.speedUp(c)
		w.confirms(spec)
		require(w.order(spec).Inclusion.Hash != w.order(spec).Newest().Hash, "the wallet's transaction did not win")
		require(w.lane().Halt != "" && w.chainHalt(c) == "", "the lane alone should halt")
	})
}

func TestABlockFullOfOutsideTransactionsDeposesNoLeader(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		const count = 70
		first, terms := c.head.nonces[0], w.counts["terms"]
		for i := range order.Nonce(count) {
			c.head.nonces[0] = first + i
			c.meddle(0, order.Call{Data: make([]byte, 127<<10)})
		}
		c.head.nonces[0] = first
		w.await("the block", func() bool { return w.lane().Final == first+count })
		require(w.lane().Halt != "" && w.counts["terms"] == terms, "there were %d elections", w.counts["terms"]-terms)
	})
}

func TestAReorgPastTheRememberedBlocksIsResumed(t *testing.T) {
	for name, kept := range map[string]bool{"with its transactions": true, "without them": false} {
		variant(t, name, func(w *world, c *modelChain) {
			specs := w.submitPlain(c, 3)
			w.confirms(specs...)
			w.run(300 * blockTime)
			open := w.send(c)
			w.awaitState(order.Included, open)
			c.fork(0, kept) // That is even below the first block followed.
			w.await("the halt", func() bool { return strings.HasPrefix(w.chainHalt(c), "final block") })
			w.resume(c)
			w.confirms(open, w.send(c))
			require(w.lane().Halt == "" && w.chainHalt(c) == "", "it halted again: %s %s", w.lane().Halt, w.chainHalt(c))
		})
	}
}

func twoChains(w *world) { w.addChain(publicPool, blockTime, 1, true) }

// cutOff keeps every executor from a chain.
func (w *world) cutOff(c *modelChain) {
	for _, e := range w.executors {
		c.cutFrom[e.host], e.cutFrom[c.host] = true, true
	}
}

func TestADeadChainStopsNoOtherAfterAnElection(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.cutOff(w.chains[1])
		w.leader().kill()
		w.confirms(w.send(c))
	}, twoChains)
}

func TestADeadChainStopsNoOtherAfterOnlyAMajorityRestarts(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.cutOff(w.chains[1])
		survivor := w.followers()[0]
		w.cut(survivor.host, w.leader().host) // It falls behind, so a store that has restarted must lead.
		w.confirms(w.send(c))
		for _, s := range w.stores {
			if s != survivor {
				s.kill()
			}
			clear(s.cutFrom)
		}
		w.startAll()
		w.await("a leader", func() bool { return w.leader() != nil })
		require(w.leader() != survivor, "the survivor leads")
		w.confirms(w.send(c))
		w.leader().kill()
		w.confirms(w.send(c))
	}, twoChains)
}

func TestAFollowerThatDoesNotAdvanceIsReplaced(t *testing.T) {
	for name, strike := range map[string]func(w *world, follower *host){
		"it cannot read blocks":       func(_ *world, follower *host) { follower.failsBlocks = true },
		"it does not hear the leader": func(w *world, follower *host) { w.leader().cutFrom[follower] = true },
	} {
		variant(t, name, func(w *world, c *modelChain) {
			stop := w.newOrder(c, 1)
			stop.Trigger = priceIs(order.Gt, c.price)
			w.submit(stop)
			w.awaitState(order.Waiting, stop)
			w.run(time.Second)
			strike(w, w.follower(c))
			w.run(2 * blockTime) // It may report once more.
			c.price++
			require(w.until(time.Second+blockTime, func() bool { return w.order(stop).State > order.Waiting }), "the stop has not fired")
			w.confirms(stop)
		})
	}
}

func TestAChainThatNobodyCanFollowSaysSo(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		for _, e := range w.executors {
			e.failsBlocks = true
		}
		epoch := w.leader().running.ledger.Chain(c.ID).Epoch
		w.run(time.Minute)
		moves := w.leader().running.ledger.Chain(c.ID).Epoch - epoch
		require(w.chainHealth() == wire.NotFollowed && moves <= 6, "it is %s after %d moves", w.chainHealth(), moves)
		for _, e := range w.executors {
			e.failsBlocks = false
		}
		w.await("its health", func() bool { return w.chainHealth() == wire.Healthy })
	})
}

func TestOneUnexplainedNonceAfterATotalRestartStopsEveryChain(t *testing.T) {
	scenario(t, publicPool, func(w *world, quiet *modelChain) {
		busy := w.chains[1]
		busy.nodes[0].lag = time.Second
		for _, s := range w.stores {
			s.kill()
		}
		busy.meddle(0, w.call(trade, 0, anyPrice))
		w.startAll()
		spec := w.submitPlain(quiet, 1)[0]
		w.run(10 * time.Second)
		require(w.chainHalt(quiet) != "" && w.chainHalt(busy) != "" && !w.order(spec).HasSlot(), "the quiet chain goes on")
	}, twoChains)
}

func TestALaneForgetsThePendingNonceOfAnOutsideTransactionThatAReorgRemoved(t *testing.T) {
	scenario(t, privatePool, func(w *world, c *modelChain) {
		c.meddle(0, order.Call{})
		w.await("the outside transaction", func() bool { return w.lane().Mined == 1 })
		w.restartExecutors()
		w.run(blockTime)
		c.reorg(finalityBlocks, false)
		require(c.head.nonces[0] == 0, "the outside transaction is still mined")
		spec := w.submitPlain(c, 1)[0]
		w.heal()
		w.recover(0)
		w.confirms(spec)
		require(w.health() == wire.Healthy, "the lane is %s", w.health())
	})
}

func TestASecondNonceUsedWithoutATransactionDoesNotWaitForTheNextLookAtTheAccounts(t *testing.T) {
	scenario(t, idlePool, func(w *world, c *modelChain) {
		c.shunned, c.meddled = everything, true
		w.awaitState(order.Sent, w.submitPlain(c, 2)...)
		c.delegating[0] = true
		w.await("a halt", func() bool { return w.lane().Halt != "" })
		c.delegating[0] = true
		w.await("the first nonce", func() bool { return w.lane().Mined > 0 })
		first := w.now
		w.await("the second", func() bool { return w.lane().Mined > 1 })
		require(w.now-first < 17*time.Second, "the second took %s, and its readings take 15 s", w.now-first)
	})
}
