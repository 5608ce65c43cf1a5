package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// gappedStops submits stops whose trigger holds, and whose calls revert until the price is 1.
func (w *world) gappedStops(c *modelChain, count int) []*order.Spec {
	stops := make([]*order.Spec, count)
	for i := range stops {
		stops[i] = w.newOrder(c, 0)
		stops[i].Trigger, stops[i].Call = priceIs(order.Gte, 0), w.call(trade, 0, 1)
	}
	w.submit(stops...)
	return stops
}

func TestOpenBug512StopsThatCannotRunShutOutNoOtherTag(t *testing.T) {
	knownbug.Expect(t, 512, "orders were refused")
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.price = -1
		w.gappedStops(c, 500)
		w.run(time.Second)
		c.price = 0
		refused := 0
		for range 200 {
			w.run(20 * time.Millisecond)
			spec := w.newOrder(c, 1)
			spec.Priority = order.Low
			w.checker.submitting(spec)
			w.ask(wire.Request{Submit: []wire.Submission{{Spec: spec}}}, func(reply *wire.Reply) bool {
				w.checker.submitted(spec, reply.Results[0])
				if reply.Results[0].Status == wire.Overloaded {
					refused++
				}
				return true
			})
		}
		require(refused == 0, "%d orders were refused", refused)
	}, func(w *world) { w.tuning.MaxQueued = 100 })
}

func TestOpenBug513AStopThatCanRunForThreeBlocksRunsInThem(t *testing.T) {
	knownbug.Expect(t, 513, "has missed")
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop := w.gappedStops(c, 1)[0]
		w.run(45 * time.Second)
		checked := w.order(stop).LastCheck.At
		w.until(10*time.Second, func() bool { return w.order(stop).LastCheck.At > checked }) // The move comes just after a check.
		c.price = 1
		w.run(3 * blockTime)
		require(w.attempts(stop) > 0, "it has missed its three blocks")
	})
}

func TestOpenBug514StopsThatAllRevertRaiseAWarning(t *testing.T) {
	knownbug.Expect(t, 514, "nothing warns")
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.gappedStops(c, 400)
		require(w.until(time.Minute, func() bool { return len(w.leader().running.leader.Warnings()) > 0 }), "nothing warns of 400 stops that cannot run")
	})
}
