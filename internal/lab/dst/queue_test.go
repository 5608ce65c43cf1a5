package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// These are faults of the scheduler that the seeds found.

// Urgent orders overspend the budget of the last block that they fill, and only a transaction makes another.
func TestAnIdleChainsBudgetDoesNotWaitForABlock(t *testing.T) {
	for _, f := range []flavour{idlePool, idleRollup} {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, f, func(w *world, c *modelChain) {
				specs := make([]*order.Spec, c.capacity/tradeGas-1)
				for i := range specs {
					specs[i] = w.newOrder(c, 0)
					specs[i].Priority = order.Urgent
				}
				w.submit(specs...)
				w.confirms(specs...)
				low := w.newOrder(c, 0)
				low.Priority = order.Low
				w.submit(low)
				w.confirms(low)
			})
		})
	}
}

// learnAWildTip has an order mined only after raises that follow a wild suggestion, and returns one that cannot pay that tip.
func (w *world) learnAWildTip(c *modelChain) (thrifty *order.Spec) {
	c.suggestedTip, c.shunned = 80*gwei, func(tx *transaction) bool { return tx.fees.Tip < 4*gwei }
	for orders := 0; w.leader().running.leader.Overview().Chains[0].Queue.Tip < gwei; orders++ {
		require(orders < 8, "the tip has not been learnt")
		w.confirms(w.submitPlain(c, 1)...)
	}
	thrifty = w.newOrder(c, 0)
	thrifty.GasLimit, thrifty.MaxFee = 100_000, uint256.Int{100_000 * gwei}
	w.submit(thrifty)
	w.run(time.Second)
	require(w.order(thrifty).State == order.Queued, "the tip does not keep it out")
	c.suggestedTip, c.shunned = usualTip, nil
	return thrifty
}

func TestALearntTipLapsesSoonWhetherOrNotBlocksCome(t *testing.T) {
	for _, f := range []flavour{publicPool, idlePool} {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, f, func(w *world, c *modelChain) {
				thrifty, since := w.learnAWildTip(c), w.now
				w.awaitState(order.Included, thrifty)
				require(w.now-since < 20*time.Second, "it waited %s", w.now-since)
			})
		})
	}
}

func TestAnOrderThatCannotPayALastingFloorTakesNoNonce(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		thrifty := w.learnAWildTip(c)
		c.shunned = func(tx *transaction) bool { return tx.fees.Tip < 4*gwei }
		w.confirms(w.flow(c, 2, time.Minute)...)
		w.run(time.Minute)
		require(!slices.ContainsFunc(w.checker.keys[thrifty.Key].versions, (*order.Order).HasSlot), "it was signed under the floor")
		c.shunned = nil
		w.run(4 * time.Minute)
		w.confirms(thrifty)
	})
}
