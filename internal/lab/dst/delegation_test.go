package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 898. These are the steps of docs/guard.md.
func TestRemovingTheDelegationOfADrainedKeyFailsNoOrder(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		signed := w.send(c)
		w.configure(wire.Configure{Lane: w.lanes[0], Mode: order.Draining})
		w.confirms(signed)
		waiting := w.submitPlain(c, 3)
		c.delegating[0], c.meddled = true, true
		w.await("the halt", func() bool { return w.lane().Halt != "" })
		w.await("its finality", func() bool { return c.final.nonces[0] == 2 })
		w.resume(c)
		w.runsWithoutNoop(waiting...)
	})
}
