package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// onSlowestBlocks runs a script on blocks of which three do not fit in the 60 s, from several moments between two.
func onSlowestBlocks(t *testing.T, script func(w *world, c *modelChain)) {
	t.Helper()
	for _, pace := range []time.Duration{21 * time.Second, 29 * time.Second} {
		for _, phase := range []time.Duration{0, pace * 9 / 10} {
			t.Run(fmt.Sprint(pace, "/", phase), func(t *testing.T) {
				pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
					w.confirms(w.send(c))
					w.run(phase)
					script(w, c)
				})
			})
		}
	}
}

// Bug 386. The checker times each gap.
func TestAGapIsFilledInTimeOnTheSlowestBlocks(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"calm":         func(*world) {},
		"an election":  func(w *world) { w.leader().kill() },
		"a new holder": func(w *world) { w.holder().kill() },
	} {
		t.Run(name, func(t *testing.T) {
			onSlowestBlocks(t, func(w *world, c *modelChain) {
				c.shunned = func(tx *transaction) bool { return tx.nonce == 1 && calls(tx) }
				specs := w.submitPlain(c, 4)
				w.awaitState(order.Sent, specs...)
				w.run(time.Second)
				fault(w)
				w.run(gapLimit)
				w.startAll()
				w.run(c.slowFinality())
				w.confirms(specs...)
			})
		})
	}
}

func TestAShunnedCallEndsOnTheSlowestBlocks(t *testing.T) {
	onSlowestBlocks(t, func(w *world, c *modelChain) {
		c.shunned = calls
		spec := w.send(c)
		require(w.until(time.Hour, func() bool { return w.order(spec).Ended() }), "it is open after %d tries", len(w.order(spec).Tries))
		w.fails(order.Unincludable, spec)
	})
}

func TestACallThatNeedsAHigherTipTradesOnTheSlowestBlocks(t *testing.T) {
	onSlowestBlocks(t, func(w *world, c *modelChain) {
		c.tipFloor = 3 * usualTip
		spec := w.send(c)
		w.until(time.Hour, func() bool { return w.order(spec).Ended() })
		w.confirms(spec)
	})
}

func TestASoundCallThatIsTooLateForOneOfTheSlowestBlocksGetsTheNext(t *testing.T) {
	for _, pace := range []time.Duration{29 * time.Second, 30 * time.Second} {
		t.Run(pace.String(), func(t *testing.T) {
			pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
				w.confirms(w.send(c))
				w.run(c.head.minedAt + pace - 300*time.Millisecond - w.now)
				missed := c.head.Number + 1
				c.shunned = func(*transaction) bool { return c.head.Number < missed }
				w.runsWithoutNoop(w.send(c))
			})
		})
	}
}
