package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// undidOutside reports whether an outside transaction used a slot in a block that was final, and that the chain has since left.
func (c *modelChain) undidOutside(slot order.Slot) bool {
	return slices.ContainsFunc(c.onceFinal, func(b *block) bool {
		was := b.receipt(slot.Lane.Signer, slot.Nonce)
		return was != nil && was.outside && was != c.head.receipt(slot.Lane.Signer, slot.Nonce)
	})
}

// isGapBelowFence reports whether a fence began past a slot that has no order, on a chain where somebody else has used a key.
func (k *checker) isGapBelowFence(gap order.Slot) bool {
	if !k.w.chain(gap.Lane.ChainID).meddled || k.slots[gap] != nil {
		return false
	}
	for slot := range k.slots {
		if slot.Lane == gap.Lane && slot.Nonce > gap.Nonce && k.at(slot) != nil && k.at(slot).FillsFence() {
			return true
		}
	}
	return false
}

func TestALaneGoesOnAfterAFinalReorgDropsAnOutsideTransaction(t *testing.T) {
	for name, restarts := range map[string]bool{"one holder": false, "a new holder": true} {
		variant(t, name, func(w *world, c *modelChain) {
			w.confirms(w.submitPlain(c, 1)...)
			before := c.head.Number
			c.meddle(0, order.Call{To: keyAddress(0)})
			w.await("its finality", func() bool { return w.lane().Final == 2 })
			w.resume(c)
			later := w.submitPlain(c, 3)
			w.confirms(later...)
			c.fork(before, false)
			c.emptyPools()
			w.await("the halt", func() bool { return w.checker.lane(order.LaneID{ChainID: c.ID}).Halt != "" })
			if w.resume(c); restarts {
				w.restartExecutors()
			}
			w.run(time.Minute)
			require(c.head.nonces[0] == 5, "%d of 5 nonces are used", c.head.nonces[0])
			w.confirms(append(later, w.submitPlain(c, 1)...)...)
			require(w.attempts(later[0]) == 1 || w.order(later[0]).Newest().Kind != order.Noop, "a sound call was given up")
		})
	}
}
