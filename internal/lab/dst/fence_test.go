package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// The lost attempts have caps near the calls' ceiling, and tips that miners no longer take. Only a
// no-op above that ceiling replaces one, and each slot used to climb there by itself.
func TestAFenceOutbidsAWindowOfLostAttemptsTogether(t *testing.T) {
	for name, kept := range map[string]bool{"lost slots": false, "kept slots": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, idlePool, func(w *world, c *modelChain) {
				m := w.mark()
				c.shunned = everything
				specs := w.submitPlain(c, maxFence)
				w.awaitAttempts(specs[maxFence-1], 1)
				if kept {
					m = w.mark()
				}
				c.baseFee = 36 * gwei
				w.await("high caps", func() bool { return w.order(specs[maxFence-1]).Newest().Fees.Cap > 42*gwei })
				w.run(blockTime)
				w.goBack(m, true)
				w.restartExecutors()
				c.baseFee, c.shunned = usualBaseFee, nil
				c.tipFloor, c.suggestedTip = 10*gwei, 10*gwei
				w.awaitResumed()
			}, smallWindow)
		})
	}
}

// The kept state has the calls as mined, and learns of the reorg only once the fence has started.
// The halt kept them from being sent again, and nothing stopped them.
func TestCallsThatAReorgUndoesAfterTheFenceStartsAreStopped(t *testing.T) {
	scenario(t, privatePool, func(w *world, c *modelChain) {
		specs := w.submitPlain(c, maxFence)
		w.awaitState(order.Included, specs...)
		c.halted = true
		w.goBack(w.mark(), true)
		w.await("the fence", func() bool {
			leader := w.leader()
			return leader != nil && leader.running.ledger.Lanes()[0].Fence != 0
		})
		w.run(5 * time.Second) // A repeat of the request would stop the calls too.
		c.reorg(finalityBlocks, false)
		c.emptyPools()
		w.restartExecutors()
		c.halted = false
		w.awaitResumed()
		for _, spec := range specs {
			w.triesAgain(1, order.Fenced, spec)
			w.confirms(spec)
		}
	}, smallWindow)
}

// The operator of these runs accepts no unwatched lane, since nobody else uses the keys.
func TestReceiptsThatOneEndpointLeavesOutMakeNoLaneUnwatched(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		m := w.mark()
		w.confirms(w.flow(c, 8, time.Second)...)
		c.nodes[0].slowBy(250 * time.Millisecond)
		c.nodes[1].tell(lostReceipts)
		w.goBack(m, true)
		w.await("the recovery", func() bool { return w.checker.recovering })
		w.run(5 * time.Second)
		c.nodes[1].tell("")
		w.await("the end of the recovery", func() bool { return !w.checker.recovering })
	}, smallWindow)
}

// A no-op of the lost history has a cap at the calls' ceiling, and a tip that is too low. The market's tip is tiny,
// and a no-op whose cap only followed its tip took up to a minute to outbid that cap.
func TestAFenceOutbidsAHighCapOnACheapChain(t *testing.T) {
	scenario(t, idlePool, func(w *world, c *modelChain) {
		w.goBack(w.mark(), true)
		signer := w.lanes[0].Signer
		lost := &transaction{from: signer, call: order.Call{To: signer}, fees: order.Fees{Gas: 21_000, Tip: 1_500_000, Cap: 50 * gwei}}
		for _, n := range c.nodes {
			n.pool[keyOf(signer)][0] = lost
		}
		c.tipFloor = 20_000_000
		require(w.until(30*time.Second, func() bool { return c.head.nonces[keyOf(signer)] > 0 }), "the first nonce is still blocked")
		w.awaitResumed()
	}, smallWindow)
}
