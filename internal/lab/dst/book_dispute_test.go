package dst

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 1060. A dispute is remembered for 10 s, and only the sweep can find the stop that a fall fires meanwhile.
func TestTheSweepGoesOnWhileTwoEndpointsAreInDispute(t *testing.T) {
	for _, election := range []bool{false, true} {
		t.Run(fmt.Sprint("election=", election), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.price = 100
				w.run(2 * blockTime)
				var stops []*order.Spec
				for i := range 300 {
					stop := w.newOrder(c, 0)
					if stop.Trigger = priceIs(order.Gte, 120); i == 299 {
						stop.Trigger = priceIs(order.Lte, 50)
					}
					stop.Trigger.Probe.Data = binary.BigEndian.AppendUint16(stop.Trigger.Probe.Data, uint16(i))
					stops = append(stops, stop)
				}
				w.submit(stops...)
				w.awaitState(order.Waiting, stops[299])
				w.run(3 * time.Second)
				c.nodes[0].lie = zeroPrice
				w.await("a dispute", func() bool { return c.endpointsWarn(wire.EndpointsDisagree, "") })
				c.nodes[0].lie = ""
				if election {
					w.leader().kill()
					w.startAll()
				}
				w.run(2 * time.Second)
				c.price = 50
				w.run(3 * time.Second)
				require(c.endpointsWarn(wire.EndpointsDisagree, ""), "the dispute has ended too soon")
				require(w.order(stops[299]).HasSlot(), "the stop is %s", w.order(stops[299]).State)
				w.confirms(stops[299])
				for _, stop := range stops[:299] {
					require(w.order(stop).State == order.Waiting, "%s is %s", stop.Key, w.order(stop).State)
				}
			}, threeKeys, func(w *world) { w.addChain(publicPool, blockTime, 2, false) })
		})
	}
}
