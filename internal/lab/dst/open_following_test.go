package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug66ADeadChainStopsNoOtherAfterEveryStoreRestarts(t *testing.T) {
	knownbug.Expect(t, 66)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.cutOff(w.chains[1])
		w.restartStores()
		w.confirms(w.submitPlain(c, 1)...)
	}, twoChains)
}

func TestOpenBug66AReorgToAShorterChainUndoesAnInclusion(t *testing.T) {
	knownbug.Expect(t, 66)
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
