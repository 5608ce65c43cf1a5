package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// longOutage keeps the executors from a chain for more blocks than they could read in 5 s.
func (w *world) longOutage(c *modelChain, meanwhile func()) {
	for _, n := range c.nodes {
		n.slowBy(100 * time.Millisecond)
		n.tell(silence)
	}
	w.run(10 * time.Second)
	meanwhile()
	w.run(2 * chain.LeastLeap * blockTime)
	for _, n := range c.nodes {
		n.tell("")
	}
}

func (w *world) catchesUp(c *modelChain, within time.Duration) bool {
	head := c.head.Number
	return w.until(within, func() bool { return w.leader().running.ledger.Chain(c.ID).Cursor.Number >= head })
}

func TestAfterALongOutage(t *testing.T) {
	variant(t, "the blocks past our last receipt are leapt", func(w *world, c *modelChain) {
		c.addNode()
		w.run(time.Second)
		c.shunned = everything
		mined := w.send(c)
		w.longOutage(c, func() { c.shunned = nil })
		require(w.catchesUp(c, 5*time.Second), "it has not caught up")
		w.confirms(mined, w.send(c))
	})
	variant(t, "a call that no block took gets no no-op for it", func(w *world, c *modelChain) {
		c.shunned = everything
		waiting := w.send(c)
		w.longOutage(c, func() {})
		require(w.catchesUp(c, 5*time.Second), "it has not caught up")
		w.run(2 * time.Second)
		c.shunned = nil
		w.confirms(waiting)
	})
	variant(t, "an outside transaction is not leapt", func(w *world, c *modelChain) {
		w.longOutage(c, func() {
			w.after(chain.LeastLeap*blockTime/2, func() { c.meddle(0, order.Call{Data: []byte{1}}) })
		})
		require(w.catchesUp(c, time.Minute) && len(w.leader().running.ledger.Outside(c.ID)) == 1, "it was not recorded")
	})
}

func TestAReorgOfTheBlockThatALeapLandsOnIsFollowed(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		spec := w.send(c)
		w.longOutage(c, func() {})
		require(w.catchesUp(c, 5*time.Second), "it has not caught up")
		c.fork(c.head.Number-48, false)
		w.confirms(spec, w.send(c))
		require(w.chainHalt(c) == "", "it halted")
	}, func(w *world) { w.addChain(publicPool, blockTime, 1, false, func(c *modelChain) { c.finality = 64 }) })
}

// Bug 474.
func TestAHaltedLaneKeepsNoOutageFromBeingLeapt(t *testing.T) {
	stolen := func(usedAgain bool) func(*world, *modelChain) {
		return func(w *world, c *modelChain) {
			steal := func() { c.meddle(1, order.Call{Data: []byte{1}}) }
			steal()
			w.run(10 * time.Second)
			require(w.checker.lane(w.lanes[1]).Halt != "", "the lane has not halted")
			w.longOutage(c, func() {
				if usedAgain {
					w.after(chain.LeastLeap*blockTime/2, steal)
				}
			})
			if usedAgain {
				require(w.catchesUp(c, time.Minute) && len(w.leader().running.ledger.Outside(c.ID)) == 2, "the second theft was leapt")
			} else {
				require(w.catchesUp(c, 5*time.Second), "it has not caught up")
			}
			w.confirms(w.send(c))
		}
	}
	twoKeys := func(w *world) { w.keys = 2 }
	t.Run("the key lies idle", func(t *testing.T) { scenario(t, publicPool, stolen(false), twoKeys) })
	t.Run("the key is used again", func(t *testing.T) { scenario(t, publicPool, stolen(true), twoKeys) })
}
