package dst

import (
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 254.
func TestAnExclusiveOrderThatNoKeyCanPayForIsPassed(t *testing.T) {
	for name, c := range map[string]struct{ named, guarded bool }{"plain": {}, "named": {named: true}, "guarded": {guarded: true}} {
		throughGuard(t, name, func(w *world, chain *modelChain) {
			dear, next := w.exclusive(chain), w.exclusive(chain)
			if dear.Call.Value = (uint256.Int{usualFunds + 1}); c.named {
				dear.Signer = &w.lanes[0].Signer
			}
			if !c.guarded {
				unguarded(dear)
			}
			w.submit(dear, next)
			require(w.until(3*time.Second, func() bool { return w.order(next).HasSlot() }), "it holds up its tag:%s", lazy(w.describe))
			w.cancel(dear.Key)
		}, threeKeys, anyValue)
	}
}

// Bug 255.
func TestAPlainOrderHasNoDeadlineWhileAGuardedPrerequisiteSettles(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		entry, exit := w.guardedPair(c)
		w.submit(entry, unguarded(exit))
		w.awaitState(order.Sent, entry)
		first := w.order(exit).Deadline
		w.run(10 * time.Second)
		require(first != 0 && w.order(exit).Deadline == 0, "its deadline is not lifted")
		w.confirms(exit)
		require(w.order(exit).Deadline.Sub(first) > 10*time.Second, "it gets no new hour")
	}, guarded, farFromFinal)
}

// Bug 252.
func TestAnUrgentOrderDoesNotHoldBackTheOneWhoseTurnItAwaits(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		slice, liquidation := w.exclusive(c), w.exclusive(c)
		liquidation.Priority = order.Urgent
		stuck := w.together(c, slice).slot.Lane.Signer
		c.shunned = func(tx *transaction) bool { return tx.from == stuck }
		w.submit(liquidation)
		w.runsWithin(5*time.Second, c, slice, liquidation)
		c.shunned = nil
	}, guarded, threeKeys, farFromFinal)
}

func TestAnExclusiveOrderThatAnotherKeyCanPayForKeepsItsPlace(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first, second, last := w.exclusive(c), w.exclusive(c), w.exclusive(c)
		first.Call.Value[0], second.Call.Value[0] = usualFunds/5*3, usualFunds/5*3
		w.submit(first, second, last)
		w.awaitState(order.Sent, last)
		require(w.order(second).HasSlot(), "it was passed")
	}, threeKeys, anyValue)
}

func anyValue(w *world) {
	w.policy.Allow[0].MaxValue.SetAllOne()
	w.signerPolicy.Allow[0].MaxValue.SetAllOne()
}
