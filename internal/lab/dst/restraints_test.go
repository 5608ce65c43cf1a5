package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAPauseOfTheLostHistoryOutlastsTheRecovery(t *testing.T) {
	for _, announced := range []bool{false, true} {
		t.Run(fmt.Sprint(announced), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				m, whole := w.mark(), order.WholeChain(c.ID)
				w.configure(wire.Configure{Lane: whole, Mode: order.Paused, CallCeiling: new(uint64(1e15))})
				w.await("the pause", func() bool { return w.leader().running.ledger.Chain(c.ID).Mode == order.Paused })
				w.run(100 * time.Millisecond)
				w.goBack(m, announced)
				w.awaitResumed()
				spec := w.submitPlain(c, 1)[0]
				w.run(10 * time.Second)
				chain := w.leader().running.ledger.Chain(c.ID)
				require(!w.order(spec).HasSlot() && chain.Ceilings.Call == 1e15, "the chain is %+v", chain.Settings())
				w.configure(wire.Configure{Lane: whole, Mode: order.Active})
				w.confirms(spec)
			}, smallWindow)
		})
	}
}

func TestAWitnessThatWasAwayBringsBackNoPauseThatWasLifted(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		mode := func() order.Mode { return w.leader().running.ledger.Chain(c.ID).Mode }
		set := func(to order.Mode) {
			w.configure(wire.Configure{Lane: order.WholeChain(c.ID), Mode: to})
			w.await("the change", func() bool { return mode() == to })
			w.run(100 * time.Millisecond)
		}
		set(order.Paused)
		w.signers[0].kill()
		set(order.Active)
		m := w.mark()
		w.confirms(w.submitPlain(c, 1)...)
		c.halted = true // The recovery cannot end yet.
		w.goBack(m, true)
		w.await("the recovery", func() bool { return w.checker.recovering })
		w.run(10 * time.Second)
		w.restartStores()
		w.startAll()
		w.run(10 * time.Second)
		require(mode() == order.Active, "the chain is %s", mode())
		c.halted = false
	}, smallWindow)
}
