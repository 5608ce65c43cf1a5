package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 1007. A lane that is built anew begins a stop's grace again, and the stop's turn ended before that.
func TestAStopWhoseCheckKeepsFailingGetsThatReasonThroughAFailover(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"an election":  func(w *world) { w.leader().kill() },
		"a new holder": func(w *world) { w.holder().kill() },
	} {
		for _, pace := range []time.Duration{blockTime, time.Second} {
			for _, failsFrom := range []time.Duration{17 * time.Second, 20 * time.Second} {
				t.Run(fmt.Sprint(name, "/", pace, "/", failsFrom), func(t *testing.T) {
					pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
						stop := w.newOrder(c, 0)
						stop.Trigger, stop.Call, c.shunned = priceIs(order.Gt, -100), w.call(trade, 0, int8(c.price)), calls
						w.submit(stop)
						w.awaitAttempts(stop, 1)
						behind := w.send(c)
						w.run(failsFrom)
						c.price--
						w.run(c.BlockTime)
						c.emptyPools()
						w.run(3 * time.Second)
						fault(w)
						w.await("its no-op", func() bool { return w.order(stop).Failure != nil })
						require(w.order(stop).Failure.Reason == order.SimulationReverted, "it is stopped with %v", w.order(stop).Failure)
						c.shunned = nil
						w.runsWithoutNoop(behind)
						w.cancel(stop.Key)
					})
				})
			}
		}
	}
}
