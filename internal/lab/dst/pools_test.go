package dst

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// rollBackEveryDisk leaves nobody who remembers what came after a moment.
func (w *world) rollBackEveryDisk(m *moment) {
	for _, h := range w.hosts {
		h.powerOff()
		h.witnessed = wire.Commit{}
	}
	for i, s := range w.stores {
		s.storage = m.disks[i]
	}
	w.checker.rewind(m)
	w.checker.unaware = true
}

func (w *world) recoverByHand() {
	w.ask(wire.Request{Recover: &wire.Recover{Begin: &wire.Rollback{}}}, func(*wire.Reply) bool { return true })
	w.replayAndRecover()
	w.awaitResumed()
}

// loseUnmined rolls every disk back while a call waits, and blocks take nothing.
func (w *world) loseUnmined(c *modelChain) *order.Spec {
	w.confirms(w.send(c))
	w.run(3 * w.savePeriod)
	m := w.mark()
	c.shunned, w.gossip = everything, false
	lost := w.send(c)
	w.run(50 * time.Millisecond)
	w.rollBackEveryDisk(m)
	return lost
}

// loseInOnePool is loseUnmined with three nodes. It also returns the one that has the call.
func (w *world) loseInOnePool(c *modelChain) (*order.Spec, *node) {
	c.addNode()
	c.addNode()
	lost := w.loseUnmined(c)
	return lost, c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return len(n.pool[0]) > 0 })]
}

// Bug 215.
func TestAfterATotalRestartNoCallIsSignedWhileAnUnreadPoolMayHoldALostOne(t *testing.T) {
	for _, name := range []string{"it is down", "it hangs", "its nonces are false"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				lost, holder := w.loseInOnePool(c)
				outages[name](holder)
				w.startAll()
				fresh := w.submitPlain(c, 1)[0]
				w.run(20 * time.Second)
				w.leader().kill() // The next leader must wait too.
				w.run(20 * time.Second)
				require(w.attempts(fresh) == 0, "a call is signed")
				require(w.warns(wire.ChainNotCompared), "no warning says what it waits for")
				c.calm()
				c.favoured = firstAttempt
				w.await("the halt", func() bool { return w.health() == wire.Halted })
				w.replayAndRecover()
				w.awaitResumed()
				w.confirms(lost, fresh)
			}, smallWindow)
		})
	}
}

func TestAHaltForALostCallInTwoPoolsOutlastsOneOfTheirEndpoints(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		lost, holder := w.loseInOnePool(c)
		second := c.nodes[(slices.Index(c.nodes, holder)+1)%len(c.nodes)]
		maps.Copy(second.pool[0], holder.pool[0])
		w.startAll()
		w.await("the halt", func() bool { return w.health() == wire.Halted })
		holder.tell(silence)
		w.run(30 * time.Second)
		require(w.health() == wire.Halted && w.lane().Next == 1, "the halt ends, or is fenced, when one of its witnesses is gone")
		c.calm()
		w.recoverByHand()
		w.confirms(lost)
	}, smallWindow)
}

func TestALostCallThatTheFenceReplacesRunsOnceWhenItIsRepeated(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		lost, holder := w.loseInOnePool(c)
		holder.tell(silence)
		c.shunned = calls
		w.startAll()
		w.submit(lost)
		w.await("the repeat's signature", func() bool { return w.lane().Next > 1+maxFence })
		c.calm()
		w.confirms(lost)
	}, smallWindow)
}

func TestARecoveryEndsTheWaitForAPool(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		lost, holder := w.loseInOnePool(c)
		holder.tell(silence)
		w.startAll()
		w.run(10 * time.Second)
		c.shunned = calls
		w.recoverByHand()
		c.shunned = nil
		w.confirms(lost, w.send(c))
	}, smallWindow)
}

func TestSignedCallsAreBumpedWhileAPoolIsAwaited(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		c.addNode()
		c.tipFloor = 3 * usualTip
		signed := w.send(c)
		c.nodes[2].tell(silence)
		w.restartStores()
		w.restartExecutors()
		w.confirms(signed)
		c.calm()
		w.confirms(w.send(c))
	})
}

// minedUnseen has a lost call, which no pending nonce shows, mined 5 s after the restart.
func minedUnseen(w *world, c *modelChain) {
	lost := w.loseUnmined(c)
	w.startAll()
	fresh := w.submitPlain(c, 1)[0]
	w.run(5 * time.Second)
	c.shunned, c.favoured = nil, firstAttempt
	w.await("the halt", func() bool { return w.health() == wire.Halted })
	w.replayAndRecover()
	w.awaitResumed()
	w.confirms(lost, fresh)
}

func TestALostCallThatNoEndpointShowsIsNoticedIfItIsMined(t *testing.T) {
	t.Run("at a relay", func(t *testing.T) { scenario(t, publicPool, minedUnseen, smallWindow, relays(1)) })
	t.Run("in a sequencer", func(t *testing.T) { scenario(t, privatePool, minedUnseen, smallWindow) })
}
