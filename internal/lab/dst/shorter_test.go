package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestAReorgToAShorterChainUndoesAnInclusion(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.rates.shorterFork = 1
		spec := w.send(c)
		w.awaitState(order.Included, spec)
		c.halted = true
		c.fork(w.order(spec).Inclusion.Block.Number-2, false)
		w.run(30 * time.Second)
		require(w.order(spec).State == order.Sent, "the order is %s", w.order(spec).State)
		c.halted = false
	})
}
