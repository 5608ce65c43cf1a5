package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestADeadChainStopsNoOtherUnderALaterLeaderUntilThePowerIsCut(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		dead := w.chains[1]
		w.cutOff(dead)
		for range 2 {
			w.restartStores()
			w.confirms(w.send(c))
			w.leader().kill()
			w.confirms(w.send(c))
			w.startAll()
		}
		w.restartStores()
		w.restartExecutors()
		spec := w.submitPlain(c, 1)[0]
		w.run(15 * time.Second)
		require(w.order(spec).State == order.Queued, "the order is %s", w.order(spec).State)
		w.configure(wire.Configure{Lane: order.WholeChain(dead.ID), Mode: order.Paused})
		w.confirms(spec)
	}, twoChains)
}
