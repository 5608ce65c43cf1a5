package slot

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 899. Blocks are full of our own calls, which tip a twentieth more.
func TestACallThatHasQueuedForTwoSlowBlocksGoesAheadOfNewerOnes(t *testing.T) {
	for _, takesOver := range []bool{false, true} {
		r := newRig(slow)
		r.Head.GasUsed, r.Prices.Tip[order.Normal] = blockGas, gwei
		r.block()
		s := r.open(order.Spec{})
		r.Prices.Tip[order.Normal] += gwei / 20
		r.takes = func(o *order.Order) bool { return o.Newest().Fees.Tip > r.Tip(order.Normal) }
		for blocks := 1; blocks <= 3; blocks++ {
			r.takesEarlier()
			if r.block(); blocks == 1 && len(s.Order.Attempts) > 1 {
				t.Fatal("it outbids our own after one block")
			}
			if takesOver && blocks == 1 {
				r.takeOver()
				s = r.slots[0]
			}
		}
		if len(r.slots) > 0 || isNoop(s.Order) || s.Attempt.Fees.Tip > gwei*3/2 {
			t.Errorf("with takeover %t, it has a %s that tips %s, and %d slots are open", takesOver, s.Attempt.Kind, order.Gwei(s.Attempt.Fees.Tip), len(r.slots))
		}
	}
}
