package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAStopFiresAlthoughTheAdapterBesideTheFollowerIsDead(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.source.downFor = w.follower(c)
		stop := w.newOrder(c, 0)
		stop.Trigger = priceIs(order.Eq, 0)
		stop.Trigger.Probe.Append = &order.Feed{Source: "prices", ID: "a"}
		w.submit(stop)
		require(w.until(10*time.Second, func() bool { return w.order(stop).HasSlot() }), "it is still %s", w.order(stop).State)
	}, threeKeys)
}

func TestAnOrderThatNamesItsSignerRunsAlthoughTheAdapterBesideThatLaneIsDead(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.source.downFor = w.holder()
		pinned := w.newOrder(c, 0)
		pinned.Signer, pinned.Append = &w.lanes[0].Signer, &order.Feed{Source: "prices", ID: "a"}
		w.submit(pinned)
		require(w.until(10*time.Second, func() bool { return w.order(pinned).HasSlot() }), "it is still %s", w.order(pinned).State)
	})
}

func TestASourceThatIsDownForAllDoesNotDelayTheMoveForAnother(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.source.gone = "others"
		stopOn := func(source string) *order.Spec {
			stop := w.newOrder(c, 0)
			stop.Trigger = priceIs(order.Eq, 1)
			stop.Trigger.Probe.Append = &order.Feed{Source: source, ID: "a"}
			return stop
		}
		stop := stopOn("prices")
		w.submit(stop, stopOn(c.source.gone))
		w.run(70 * time.Second)
		c.source.downFor = w.follower(c)
		w.run(time.Second)
		c.price = 1
		require(w.until(10*time.Second, func() bool { return w.order(stop).HasSlot() }), "it is still %s", w.order(stop).State)
	}, threeKeys)
}

func TestAWrongIDDoesNotDelayTheMoveForALaterOneOfItsSource(t *testing.T) {
	for name, edit := range map[string]func(*world, *order.Spec, *order.Feed){
		"a trigger": func(_ *world, spec *order.Spec, feed *order.Feed) {
			spec.Trigger = priceIs(order.Eq, 0)
			spec.Trigger.Probe.Append = feed
		},
		"a lane's own order": func(w *world, spec *order.Spec, feed *order.Feed) {
			spec.Signer, spec.Append = &w.lanes[0].Signer, feed
		},
	} {
		variant(t, name, func(w *world, c *modelChain) {
			wrong, sound := w.newOrder(c, 0), w.newOrder(c, 0)
			edit(w, wrong, &order.Feed{Source: "prices", ID: unknownID})
			edit(w, sound, &order.Feed{Source: "prices", ID: "a"})
			w.submit(wrong)
			w.run(80 * time.Second)
			if c.source.downFor = w.holder(); sound.Trigger != nil {
				c.source.downFor = w.follower(c)
			}
			w.submit(sound)
			require(w.until(10*time.Second, func() bool { return w.order(sound).HasSlot() }), "it is still %s", w.order(sound).State)
		})
	}
}

func TestAnOrderRunsAlthoughEveryLaneThatTakesOrdersIsBesideADeadAdapter(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.source.downFor = w.holder()
		for _, lane := range w.lanes[1:] {
			w.configure(wire.Configure{Lane: lane, Mode: order.Paused})
		}
		spec := w.newOrder(c, 0)
		spec.Append = &order.Feed{Source: "prices", ID: "a"}
		w.submit(spec)
		require(w.until(10*time.Second, func() bool { return w.order(spec).HasSlot() }), "it is still %s", w.order(spec).State)
		for _, lane := range w.lanes[1:] {
			w.configure(wire.Configure{Lane: lane, Mode: order.Active})
		}
	}, threeKeys)
}

func (w *world) stopOnFeed(c *modelChain, id string, price int64) *order.Spec {
	stop := w.newOrder(c, 0)
	stop.Trigger = priceIs(order.Eq, price)
	stop.Trigger.Probe.Append = &order.Feed{Source: "prices", ID: id}
	return stop
}

// Bug 250.
func TestAStopFiresAlthoughTheFollowersAdapterHasLostItsFeed(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop, other := w.stopOnFeed(c, "a", 1), w.stopOnFeed(c, "b", 2)
		w.submit(stop, other)
		w.run(time.Second)
		c.source.downFor, c.source.onlyID = w.follower(c), "a"
		w.run(time.Second)
		c.price = 1
		require(w.until(10*time.Second, func() bool { return w.order(stop).HasSlot() }), "it is still %s", w.order(stop).State)
	}, threeKeys)
}

func TestWrongIDsDoNotKeepTheFollowerMoving(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.submit(w.stopOnFeed(c, "a", 1), w.stopOnFeed(c, unknownID, 1))
		w.run(2 * time.Minute)
		moves, follower := 0, w.follower(c)
		for range 120 {
			if w.run(time.Second); w.follower(c) != follower {
				moves, follower = moves+1, w.follower(c)
			}
		}
		require(moves <= 3, "the follower moved %d times in two minutes", moves)
	}, threeKeys)
}

// Bug 285.
func TestAnOrderLeavesADeadAdapterThoughTheFirstLaneMayNotTakeIt(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.run(5 * time.Second)
		c.source.downFor = w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.Name == w.laneView(1).Lane.Holder })]
		spec := w.newOrder(c, 0)
		spec.Append = &order.Feed{Source: "prices", ID: "a"}
		w.submit(spec)
		require(w.until(10*time.Second, func() bool { return w.order(spec).HasSlot() }), "it is still %s", w.order(spec).State)
	}, func(w *world) { w.keys, w.namedOnly = 2, append(w.namedOnly, keyAddress(0)) })
}

func TestAWrongIDDoesNotLeaveTheFollowerWithAnAdapterThatHasLostAFeed(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop := w.stopOnFeed(c, "a", 1)
		w.submit(stop, w.stopOnFeed(c, "b", 2), w.stopOnFeed(c, unknownID, 2))
		w.run(70 * time.Second)
		sound := w.follower(c)
		require(w.until(2*time.Minute, func() bool { return w.follower(c) != sound }), "no other adapter is tried")
		c.source.downFor, c.source.onlyID = w.follower(c), "a"
		w.run(time.Second)
		c.price = 1
		require(w.until(3*time.Second, func() bool { return w.order(stop).State != order.Waiting }), "it has not fired")
	}, threeKeys)
}
