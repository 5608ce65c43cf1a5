package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// submitFrom submits a plain order that names its signer.
func (w *world) submitFrom(c *modelChain, key int, priority order.Priority) *order.Spec {
	spec := w.newOrder(c, 0)
	spec.Signer, spec.Priority = new(keyAddress(key)), priority
	w.submit(spec)
	return spec
}

// urge has every block of the next minute take urgent orders from the second lane.
func (w *world) urge(c *modelChain) {
	for at := time.Duration(0); at < gapLimit; at += c.BlockTime / 2 {
		w.after(at, func() { w.submitFrom(c, 1, order.Urgent) })
	}
}

func TestALineIsClearedWhileBlocksTakeUrgentOrders(t *testing.T) {
	const line = 10
	for _, f := range []flavour{publicPool, privatePool} {
		for _, pace := range []time.Duration{blockTime, 2 * time.Second, 12 * time.Second} {
			t.Run(fmt.Sprint(f.name, "/", pace), func(t *testing.T) {
				pacedScenario(t, f, pace, func(w *world, c *modelChain) {
					w.run(pace)
					c.shunned = func(tx *transaction) bool { return keyOf(tx.from) == 0 && tx.nonce < line && calls(tx) }
					since := w.now
					for range line {
						w.submitFrom(c, 0, order.Normal)
					}
					w.urge(c)
					first := leastPatience + time.Second + 2*pace
					require(w.until(first, func() bool { return c.head.nonces[0] > 0 }), "the first nonce is open after %s", first)
					w.fills(c, line, since)
					w.run(since + gapLimit - w.now)
				}, withKeys(2))
			})
		}
	}
}

func TestADroppedCallIsSentAgainWhileBlocksTakeUrgentOrders(t *testing.T) {
	scenario(t, privatePool, func(w *world, c *modelChain) {
		w.urge(c)
		w.run(time.Second)
		c.shunned = func(tx *transaction) bool { return keyOf(tx.from) == 0 }
		w.submitFrom(c, 0, order.Normal)
		w.await("the call", func() bool { return len(c.nodes[0].pool[0]) > 0 })
		clear(c.nodes[0].pool[0])
		c.shunned = nil
		require(w.until(3*time.Second, func() bool { return c.head.nonces[0] > 0 }), "it was not sent again")
		w.run(gapLimit)
	}, withKeys(2))
}

func TestUrgentOrdersThatFillEveryBlocksBytesCostNoNoop(t *testing.T) {
	for _, pace := range []time.Duration{blockTime, 2 * time.Second, 12 * time.Second} {
		t.Run(fmt.Sprint(pace), func(t *testing.T) {
			pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
				c.mostMined = 2
				w.urge(c)
				w.run(pace)
				specs := []*order.Spec{w.submitFrom(c, 0, order.Normal), w.submitFrom(c, 0, order.Normal), w.submitFrom(c, 0, order.Normal)}
				w.run(gapLimit)
				w.runsWithoutNoop(specs...)
			}, withKeys(2))
		})
	}
}
