package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestADeadChainStopsNoOtherUnderALaterLeader(t *testing.T) {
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
		w.cutThePower() // That takes the witnesses' word back.
		spec := w.submitPlain(c, 1)[0]
		w.run(5 * time.Second)
		require(w.attempts(spec) == 0, "the order does not wait a moment for the other chain")
		w.confirms(spec)
	}, twoChains)
}

// The signers run throughout, but miss the leader's last messages. So only the dead chain knows that the disks have gone back.
func TestSignersAloneDoNotVouchForARestartBesideADeadChain(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		dead, stop := w.chains[1], w.newOrder(c, 0)
		stop.Trigger = priceIs(order.Lt, -5)
		w.submit(stop)
		w.awaitState(order.Waiting, stop)
		w.run(3 * w.savePeriod)
		for _, signer := range w.signers {
			w.leader().cutFrom[signer] = true
		}
		w.run(20 * time.Millisecond)
		m := w.mark()
		w.cancel(stop.Key)
		w.send(dead)
		w.fails(order.Cancelled, stop)
		w.run(50 * time.Millisecond)
		for i, s := range w.stores {
			s.kill()
			s.storage = m.disks[i]
		}
		w.checker.rewind(m)
		w.checker.unaware = true
		w.run(2 * silenceLimit * time.Second) // Those messages go with their connections.
		w.mendNetwork()
		w.cutOff(dead)
		w.restartExecutors()
		w.run(15 * time.Second)
		require(w.warns(wire.ChainNotCompared), "the dead chain is taken to have lost nothing")
		w.mendNetwork()
		clear(dead.cutFrom)
		w.await("the halt", func() bool { return w.health() == wire.Halted })
		w.ask(wire.Request{Recover: &wire.Recover{Begin: &wire.Rollback{}}}, func(*wire.Reply) bool { return true })
		w.replayAndRecover()
		w.awaitResumed()
		w.fails(order.Cancelled, stop)
	}, twoChains, smallWindow)
}
