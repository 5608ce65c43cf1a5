package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (w *world) followerOf(c *modelChain) *host {
	name := w.leader().running.ledger.Chain(c.ID).Follower
	return w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.Name == name })]
}

// Bug 951.
func TestAFollowerWithADeadAdapterMakesWayForBlockedStops(t *testing.T) {
	onBothRoutes(t, func(w *world, c *modelChain) {
		feed, stops := &order.Feed{Source: "prices", ID: "a"}, make([]*order.Spec, 20)
		for i := range stops {
			stops[i] = w.newOrder(c, 0)
			stops[i].Trigger, stops[i].Preconditions = priceIs(order.Gte, 0), []order.Condition{*priceIs(order.Gte, 1)}
			stops[i].Trigger.Probe.Append, stops[i].Preconditions[0].Probe.Append = feed, feed
		}
		w.submit(stops...)
		w.run(3 * time.Second)
		w.replaceLeader()
		w.run(3 * time.Second)
		c.source.downFor = w.followerOf(c)
		require(w.until(8*time.Second, func() bool { return w.followerOf(c) != c.source.downFor }), "it still follows")
		w.run(10 * time.Second)
		require(!w.warns(wire.SourceFailing) && w.followerOf(c) != c.source.downFor, "the trouble has outlasted the move")
		c.price = 1
		w.run(2 * time.Second)
		require(!w.anyIsBlocked(stops), "some are still blocked")
		w.confirms(stops...)
	})
}

// Bug 952.
func TestAFollowerWithAFrozenAdapterMakesWayForPlainStops(t *testing.T) {
	rest := func(w *world, c *modelChain) {
		w.submit(w.fedStop(c))
		w.run(10 * time.Second)
	}
	variant(t, "where another is sound", func(w *world, c *modelChain) {
		rest(w, c)
		frozen := w.followerOf(c)
		c.source.frozenFor = []*host{frozen}
		require(w.until(6*time.Second, func() bool { return w.followerOf(c) != frozen }), "it still follows")
		require(!w.until(time.Minute, func() bool { return w.followerOf(c) == frozen || w.warns(wire.SourceFailing) }), "the trouble has outlasted the move")
	})
	variant(t, "ever less often where none is", func(w *world, c *modelChain) {
		rest(w, c)
		c.source.frozenFor = w.hosts
		require(w.until(10*time.Second, func() bool { return w.warns(wire.SourceFailing) }), "nothing warns")
		epoch := func() order.Epoch { return w.leader().running.ledger.Chain(c.ID).Epoch }
		first := epoch()
		require(!w.until(3*time.Minute, func() bool { return !w.warns(wire.SourceFailing) }), "the warning has ended")
		require(epoch()-first <= 7, "the follower has changed %d times", epoch()-first)
		c.source.frozenFor = nil
		require(w.until(5*time.Second, func() bool { return !w.warns(wire.SourceFailing) }), "the warning outlasts its cause")
	})
}
