package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// showsLittleRoom has blocks take about a transaction a second, and sends enough for a queue to show that.
func (w *world) showsLittleRoom(c *modelChain) {
	c.mostMined = max(int(c.BlockTime/time.Second), 2)
	w.awaitState(order.Included, w.submitPlain(c, c.mostMined*max(int(20*time.Second/c.BlockTime), 4))...)
}

// Bug 87. The orders need 100 s of blocks.
func TestAFullChainQueuesOrdersAndNotNonces(t *testing.T) {
	for _, test := range []struct {
		period   time.Duration
		lanes    int
		priority order.Priority
	}{{2 * time.Second, 1, order.Normal}, {time.Second, 4, order.Normal}, {2 * time.Second, 4, order.Urgent}, {slowBlockTime, 1, order.Normal}} {
		t.Run(fmt.Sprint(test.period, test.lanes, test.priority), func(t *testing.T) {
			pacedScenario(t, publicPool, test.period, func(w *world, c *modelChain) {
				w.showsLittleRoom(c)
				blocks := int(100 * time.Second / test.period)
				specs := make([]*order.Spec, c.mostMined*blocks)
				for i := range specs {
					specs[i] = w.newOrder(c, 0)
					specs[i].Priority = test.priority
				}
				w.submit(specs...)
				w.run(time.Duration(blocks+2) * test.period)
				left := count(specs, func(spec *order.Spec) bool { return w.order(spec).State < order.Included })
				require(left == 0, "room was left unused, and %d orders still wait", left)
				w.runsWithoutNoop(specs...)
			}, func(w *world) { w.keys = test.lanes })
		})
	}
}

func TestRoomThatComesBackIsSoonUsed(t *testing.T) {
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		w.showsLittleRoom(c)
		c.mostMined = 0
		began := c.head.Number
		w.awaitState(order.Included, w.submitPlain(c, 200)...)
		require(c.head.Number-began <= 3, "it took %d blocks", c.head.Number-began)
	})
}

func TestUrgentOrdersSoonUseRoomThatComesBackOnSlowBlocks(t *testing.T) {
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		w.showsLittleRoom(c)
		c.mostMined = 0
		stops := make([]*order.Spec, 100)
		for i := range stops {
			stops[i] = w.newOrder(c, 0)
			stops[i].Priority = order.Urgent
		}
		w.submit(stops...)
		w.run(2*slowBlockTime + time.Second)
		require(w.signed(stops) == len(stops), "only %d are signed", w.signed(stops))
	})
}

func TestAStuckLineBesideATrickleIsNoQueue(t *testing.T) {
	pacedScenario(t, publicPool, slowBlockTime, func(w *world, c *modelChain) {
		sendBy := func(key int) *order.Spec {
			spec := w.newOrder(c, 0)
			spec.Signer = new(keyAddress(key))
			w.submit(spec)
			return spec
		}
		w.run(slowBlockTime)
		until := c.head.Number + 3
		c.shunned = func(tx *transaction) bool { return tx.from == keyAddress(0) && calls(tx) && c.head.Number < until }
		for range 10 {
			sendBy(0)
		}
		for range 3 {
			w.awaitState(order.Included, sendBy(1))
		}
		cascade := w.submitPlain(c, 100)
		w.run(time.Second)
		require(w.signed(cascade) == len(cascade), "only %d are signed", w.signed(cascade))
	}, threeKeys)
}

func TestOpenBug346AFirstCascadeQueuesOrdersAndNotNonces(t *testing.T) {
	knownbug.Expect(t, 346, overAMinute)
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		c.mostMined = 2
		w.submitPlain(c, 100)
		w.run(2 * gapLimit)
	})
}
