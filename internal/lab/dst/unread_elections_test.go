package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func (w *world) wasUnreadFor(stop *order.Spec, outage time.Duration) {
	w.confirms(stop)
	unread := time.Duration(w.order(stop).Story.Fired.Unread) * time.Millisecond
	require(unread >= outage-2*time.Second && unread < outage+15*time.Second, "after %s, its trigger is said to have been unread for %s", outage, unread)
}

// Bug 891.
func TestAStopTellsOfAPausedLeader(t *testing.T) {
	for _, pause := range []time.Duration{8 * time.Second, 8100 * time.Millisecond} {
		variant(t, pause.String(), func(w *world, c *modelChain) {
			stop, leader := w.restingStops(c, 1)[0], w.leader()
			for _, s := range w.stores {
				if s == leader || s == w.stores[0] || s == w.stores[1] && leader == w.stores[0] {
					s.process.pause(pause)
				}
			}
			w.run(time.Second)
			c.price = -7
			w.wasUnreadFor(stop, pause)
		})
	}
}

// Bug 891. One endpoint of three goes on answering, so the ledger goes on hearing of blocks.
func TestAStopTellsOfAnOutageThroughAnElection(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		twoNodes(w, c)
		stop := w.restingStops(c, 1)[0]
		c.nodes[1].hangs, c.nodes[2].hangs, c.price = true, true, -7
		w.replaceLeaderAfter(20 * time.Second)
		w.run(3 * time.Second)
		c.nodes[1].hangs, c.nodes[2].hangs = false, false
		w.wasUnreadFor(stop, 23*time.Second)
	})
}

// Bug 1003. The stores are away for about as long as an outage must last to count, and the leader that hears the next reading falls at once.
func TestAReadingThatIsUpToDateEndsASilenceThroughAnElection(t *testing.T) {
	w := tracedWorld(208001257)
	if failure := w.play(w.storm); failure != "" {
		t.Error(failure)
	}
}

func TestOpenBug1005AStopTellsOfAnOutageOnAChainThatMakesFewBlocks(t *testing.T) {
	knownbug.Expect(t, 1005, "is said to have been unread for 0s")
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop := w.restingStops(c, 1)[0]
		for _, n := range c.nodes {
			n.hangs = true
		}
		c.price = -7
		w.run(2 * c.BlockTime)
		c.halted = true
		w.run(20 * time.Second)
		for _, n := range c.nodes {
			n.hangs = false
		}
		w.run(5 * time.Second)
		c.halted = false
		w.wasUnreadFor(stop, 20*time.Second)
	})
}

// Bug 893.
func TestAnOrderThatIsSoonCancelledSaysWhatItWaitedFor(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.pauseChain(c)
		w.run(time.Second)
		spec := w.submitPlain(c, 1)[0]
		w.run(600 * time.Millisecond)
		w.cancel(spec.Key)
		w.run(time.Second)
		w.blames(spec, order.ByPause, 500*time.Millisecond)
	})
}
