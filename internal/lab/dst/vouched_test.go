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
		c.price = -10
		w.restartExecutors()
		w.run(15 * time.Second)
		require(!w.order(stop).HasSlot(), "a cancelled stop is signed")
		require(w.warns(wire.ChainNotCompared), "no warning says what the shard waits for")
		w.mendNetwork()
		clear(dead.cutFrom)
		w.await("the halt", func() bool { return w.health() == wire.Halted })
		w.ask(wire.Request{Recover: &wire.Recover{Begin: &wire.Rollback{}}}, func(*wire.Reply) bool { return true })
		w.replayAndRecover()
		w.awaitResumed()
		w.fails(order.Cancelled, stop)
	}, twoChains, smallWindow)
}
