package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// asSeenBy returns the market that an order's conditions and call would find now, behind any update that its carrier makes.
func (w *world) asSeenBy(c *modelChain, spec *order.Spec) market {
	seen := c.head.market
	if w.goesByGuard(spec) && spec.Fetches() {
		seen.takes(updates[0].Call.Extended([]byte(c.source.mark)), false)
	}
	return seen
}

// fedLimits submits stops of which only the trigger names a feed. They can run only behind an update that stores lowPrice.
func (w *world) fedLimits(c *modelChain, count int, inCall bool) []*order.Spec {
	stops := make([]*order.Spec, count)
	for i := range stops {
		stops[i] = w.fedStop(c)
		if inCall {
			stops[i].Call = w.call(trade, 0, lowPrice)
		} else {
			stops[i].Preconditions = []order.Condition{*priceIs(order.Gte, lowPrice)}
		}
	}
	w.submit(stops...)
	return stops
}

func (w *world) replaceLeader() {
	w.leader().kill()
	w.startAll()
	w.await("a leader", func() bool { return w.leader() != nil })
}

// Bug 849.
func TestASiftMakesTheUpdatesOfACarrier(t *testing.T) {
	for name, inCall := range map[string]bool{"a limit in the call": true, "a limit in a view": false} {
		throughGuard(t, name, func(w *world, c *modelChain) {
			c.price = 2 * lowPrice
			stops := w.fedLimits(c, 5, inCall)
			w.run(3 * time.Second)
			w.replaceLeader()
			w.run(8 * time.Second)
			checks := w.counts["carriers simulated"]
			c.source.mark = lowMark
			wakeJudge{}.watch(w, c, stops, 4*time.Second, 2*time.Second)
			require(w.counts["carriers simulated"] > checks, "they have had no check")
			w.confirms(stops...)
		})
	}
}

// onThreeNodes is onBothRoutes with as many endpoints.
func onThreeNodes(t *testing.T, script func(w *world, c *modelChain)) {
	onBothRoutes(t, func(w *world, c *modelChain) {
		c.addNode()
		c.addNode()
		w.run(2 * time.Second)
		script(w, c)
	})
}

// Bug 850.
func TestAFalseHeadStrandsNoWokenStop(t *testing.T) {
	onThreeNodes(t, func(w *world, c *modelChain) {
		stops := w.gappedStops(c, 20)
		w.run(3 * time.Second)
		c.nodes[2].tell(falseHead)
		w.run(700 * time.Millisecond)
		c.price = 1
		w.run(4 * time.Second)
		c.nodes[2].tell("")
		w.replaceLeader()
		wakeJudge{}.watch(w, c, stops, 2*wakeLimit, wakeLimit)
		w.confirms(stops...)
	})
}

// Bug 851.
func TestBlockedStopsSeeTheirConditionAfterAFalseHead(t *testing.T) {
	onThreeNodes(t, func(w *world, c *modelChain) {
		stops := make([]*order.Spec, 300)
		for i := range stops {
			stops[i] = w.newOrder(c, 0)
			stops[i].Trigger, stops[i].Preconditions = priceIs(order.Gte, 0), []order.Condition{*priceIs(order.Gte, 1)}
		}
		w.submit(stops...)
		w.run(4 * time.Second)
		c.nodes[2].tell(falseHead)
		w.run(2 * time.Second)
		c.nodes[2].tell("")
		w.run(10 * time.Second)
		c.price = 1
		w.run(2 * time.Second)
		require(!slices.ContainsFunc(stops, func(s *order.Spec) bool { return w.order(s).Blocked() }), "some are still blocked")
		w.confirms(stops...)
	})
}

// Bug 843.
func TestNoEndpointSecondsItsOwnPass(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		stops := w.gappedStops(c, 20)
		w.run(5 * time.Second)
		versions := len(w.checker.record(stops[0].Key).versions)
		c.price = 0
		for _, n := range c.nodes {
			n.tell(successes)
			w.run(15 * time.Second)
			n.tell("")
			w.run(time.Minute)
		}
		require(len(w.checker.record(stops[0].Key).versions) == versions, "one endpoint's word has woken a stop")
	})
}
