package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestAShortLivedOrderIsMinedWhereMinersWantMoreThanNodesSuggest(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.tipFloor = 20 * usualTip
		for range 10 {
			w.submitTimed(c, 0, 2*time.Second)
			w.run(3 * time.Second)
		}
		last := w.submitTimed(c, 0, 2*time.Second)
		w.run(10 * time.Second)
		require(w.order(last).Failure == nil, "the eleventh in a row has failed: %+v", w.order(last).Failure)
	})
}

func TestNoShortLivedOrderIsLostWhileTheMinersFloorIsLearntAndForgotten(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.tipFloor = 20 * usualTip
		var specs []*order.Spec
		for range 40 {
			specs = append(specs, w.submitTimed(c, 0, 3*time.Second))
			w.run(4 * time.Second)
		}
		w.confirms(specs...)
	})
}

func TestAShortLivedOrdersTipIsBoundedWhileBlocksTakeNothingAndThenFalls(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		offers := func() uint64 {
			spec := w.submitTimed(c, 0, 3*time.Second)
			if w.run(4 * time.Second); !w.order(spec).HasSlot() {
				return 0
			}
			return w.order(spec).Attempts[0].Fees.Tip
		}
		usual := offers()
		c.shunned = calls
		for range 15 {
			tip := offers()
			require(tip <= 64*usual, "the tip has gone from %d to %d", usual, tip)
		}
		c.shunned = nil
		for range 15 {
			offers()
		}
		require(offers() == usual, "the tip has stayed up")
	})
}
