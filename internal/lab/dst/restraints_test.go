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
