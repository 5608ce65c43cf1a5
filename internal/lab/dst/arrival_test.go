package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// atEveryPhase runs a story on chains of several paces, whose blocks are made early, midway and late in the spans that their timestamps allow.
func atEveryPhase(t *testing.T, story func(w *world, c *modelChain, span time.Duration)) {
	for _, pace := range []time.Duration{blockTime, time.Second, 2 * time.Second} {
		span := min(pace, time.Second)
		for _, phase := range []time.Duration{0, span / 2, span - time.Millisecond} {
			t.Run(fmt.Sprint(pace, "+", phase), func(t *testing.T) {
				pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) { story(w, c, span) }, func(w *world) { w.phase = phase })
			})
		}
	}
}

func (w *world) orderAtPrice(c *modelChain, price int64) *order.Spec {
	spec := w.newOrder(c, 0)
	spec.GasLimit, spec.Preconditions = 100_000, []order.Condition{*priceIs(order.Eq, price)}
	return spec
}

func TestPromptEndpointsCostANewOrderNoWaitForABlock(t *testing.T) {
	atEveryPhase(t, func(w *world, c *modelChain, _ time.Duration) {
		w.threeEndpoints(c)
		w.run(3*time.Second + c.period)
		for range 12 {
			spec, since := w.orderAtPrice(c, 0), w.now
			w.submit(spec)
			w.awaitAttempts(spec, 1)
			require(w.now-since < 50*time.Millisecond, "it waited %s", w.now-since)
			w.run(c.period * 37 / 100)
		}
	})
}

// The endpoints all lag, which to Kestrel is the same as one that hides its blocks beside two that lag.
func TestAChangeHidesNoLongerThanTheQuickestDelayAndATimestampsRounding(t *testing.T) {
	for _, thirds := range []int{1, 2, 4} {
		t.Run(fmt.Sprint(thirds, " thirds of the span behind"), func(t *testing.T) {
			atEveryPhase(t, func(w *world, c *modelChain, span time.Duration) {
				w.threeEndpoints(c)
				lag := span * time.Duration(thirds) / 3
				for _, n := range c.nodes {
					n.lag = lag
				}
				w.run(3*time.Second + 2*c.period)
				c.price = 1
				w.await("the price's move", func() bool { return c.head.market.price == 1 })
				if lag < span { // Any more shows, and then nothing may hide.
					w.run(lag + 5*time.Millisecond)
				}
				w.failsItsPreconditionUnsigned(c, w.orderAtPrice(c, 0))
			})
		})
	}
}

// Bug 223. The block with the change comes before its time, and only the wrong endpoint has it.
func TestABlockThatAnyEndpointHasSeenFollowedIsDatedByItsTimestamp(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := w.threeEndpoints(c)
		c.nodes[1].lag, c.nodes[2].lag = 4*blockTime, 4*blockTime
		w.run(3 * time.Second)
		first.tell(zeroPrice)
		head := c.head
		w.await("a block", func() bool { return c.head != head })
		w.run(blockTime * 9 / 10)
		c.price = 1
		c.tick()
		w.failsItsPreconditionUnsigned(c, w.orderAtPrice(c, 0))
	}, func(w *world) { w.phase = blockTime / 2 })
}
