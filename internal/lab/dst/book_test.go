package dst

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Each stop has a call of its own. The nearest wait for a rise, so only the sweep can find the one that a fall fires.
func TestTheSweepFindsAStopBesideAWrongEndpointAndAfterAnElection(t *testing.T) {
	for liar, told := range []lie{wrongPrice, contractReverts, silence} {
		t.Run(fmt.Sprint(told), func(t *testing.T) {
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
				w.leader().kill()
				w.run(3 * time.Second)
				w.startAll()
				c.nodes[liar].lie, c.price = told, 50
				w.run(4 * time.Second)
				require(w.order(stops[299]).HasSlot(), "the stop is %s", w.order(stops[299]).State)
				c.nodes[liar].lie = ""
				for _, stop := range stops[:299] {
					require(w.order(stop).State == order.Waiting, "%s is %s", stop.Key, w.order(stop).State)
				}
				w.confirms(stops[299])
			}, threeKeys, func(w *world) { w.addChain(publicPool, blockTime, 3, false) })
		})
	}
}

func TestANewFollowerIsToldOfTheNearestTriggerFirst(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.price = 100
		w.run(2 * blockTime)
		var stops []*order.Spec
		for i := range 300 {
			stop := w.newOrder(c, 0)
			stop.Trigger = priceIs(order.Lte, 50)
			stop.Trigger.Probe.Data = binary.BigEndian.AppendUint16(stop.Trigger.Probe.Data, uint16(i))
			stops = append(stops, stop)
		}
		stops[299].Trigger = priceIs(order.Lte, 99)
		w.submit(stops...)
		w.run(8 * time.Second)
		w.restartExecutors()
		for range 5000 {
			w.run(time.Millisecond)
			for _, e := range w.executors {
				if f := e.running.followers[c.index]; f != nil && f.told.Book != nil && f.told.Book.Number == 0 {
					book, nearest := f.told.Book, stops[299].Trigger.Probe.Digest()
					require(slices.Index(book.Shortlist, nearest) == 0 && book.Watches[0].Probe.Digest() == nearest, "another comes first")
					require(len(book.Watches) == len(stops), "%d calls are listed", len(book.Watches))
					return
				}
			}
		}
		require(false, "no follower has begun")
	}, threeKeys, func(w *world) { w.addChain(publicPool, blockTime, 3, false) })
}

func TestTheAgeOfAnUnreadTriggerOutlastsItsFollower(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		age := func() time.Duration { return w.leader().running.leader.Overview().Chains[0].TriggerAge }
		require(age() == 0, "with no trigger the age is %v", age())
		stop := w.newOrder(c, 0)
		c.price, stop.Trigger = 77, priceIs(order.Lte, 50)
		w.run(2 * blockTime)
		w.submit(stop)
		w.run(5 * time.Second)
		require(age() > 0 && age() < 2*time.Second, "while it is read the age is %v", age())
		c.nodes[0].lie = wrongPrice
		w.run(20 * time.Second)
		w.restartExecutors()
		w.run(5 * time.Second)
		require(age() >= 25*time.Second, "25 s after its last reading the age is %v", age())
	}, func(w *world) { w.addChain(publicPool, blockTime, 2, false) })
}
