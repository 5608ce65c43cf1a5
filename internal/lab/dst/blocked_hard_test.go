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

func (w *world) anyIsBlocked(stops []*order.Spec) bool {
	return slices.ContainsFunc(stops, func(s *order.Spec) bool { return w.order(s).Blocked() })
}

// Bug 849.
func TestASiftMakesTheUpdatesOfACarrier(t *testing.T) {
	for name, inCall := range map[string]bool{"a limit in the call": true, "a limit in a view": false} {
		throughGuard(t, name, func(w *world, c *modelChain) {
			c.price = 2 * lowPrice
			stops := w.fedLimits(c, 200, inCall)
			w.run(3 * time.Second)
			w.replaceLeader()
			w.run(8 * time.Second)
			c.source.mark = lowMark
			w.run(1500 * time.Millisecond)
			require(!w.anyIsBlocked(stops), "some are still blocked")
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
		wakeJudge{}.watch(w, c, stops, 2*wakeLimit)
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
		require(!w.anyIsBlocked(stops), "some are still blocked")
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
		for _, n := range c.nodes {
			n.tell(successes)
			w.run(15 * time.Second)
			n.tell("")
			w.run(time.Minute)
		}
		require(len(w.checker.record(stops[0].Key).versions) == versions, "one endpoint's word has woken a stop")
	})
}

// Bug 876.
func TestAStopThatAPreconditionBlocksRestsOnceItsTriggerIsLongFalse(t *testing.T) {
	onBothRoutes(t, func(w *world, c *modelChain) {
		stop := w.newOrder(c, 0)
		stop.Trigger, stop.Preconditions = priceIs(order.Gte, 0), []order.Condition{*condition(readPosition, 1, order.Ne, 0)}
		w.submit(stop)
		w.run(2 * time.Second)
		w.replaceLeader()
		w.run(2 * time.Second)
		require(w.order(stop).Blocked(), "it is not blocked")
		c.price = -1
		w.run(12 * time.Second)
		require(!w.order(stop).Blocked(), "it is still blocked")
		c.price = 0
		opening := w.newOrder(c, 1)
		w.submit(opening)
		w.confirms(opening, stop)
	})
}

// wakeStopsAmidTroubles draws together whatever has misled a sift or slowed it. A few stops can run now and then, behind a book that never can.
func (w *world) wakeStopsAmidTroubles() {
	w.keys, w.confirmations = pick(w, 1, maxKeys, maxKeys), pick(w, w.confirmations, w.confirmations, 120)
	w.addChain(publicPool, pick(w, 250*time.Millisecond, time.Second), 3, true)
	c, judge, isFed := w.chains[0], wakeJudge{}, w.policy.Guard == guard && w.chance(0.5)
	if keeper := w.rand.IntN(w.keys); w.chance(0.5) {
		for key := range w.keys {
			c.denied[key] = key != keeper
		}
	}
	c.price, c.rehearsalTime = 2*lowPrice, pick(w, 0, 0, 12*time.Millisecond)
	w.found()
	var stops []*order.Spec
	for i := range pick(w, 10, 400) {
		stop := w.staleStop(c, 40)
		if i%100 >= 95 || i < 5 {
			stop = w.staleStop(c, lowPrice)
			stops = append(stops, stop)
		}
		if isFed {
			stop.Trigger.Probe.Append = &order.Feed{Source: "prices", ID: pick(w, "a", "b")}
		}
		w.submit(stop)
	}
	w.run(20 * time.Second)
	for _, n := range c.nodes {
		n.slowBy(pick(w, 0, 0, 100*time.Millisecond))
	}
	liar := c.anyNode()
	for range 3 {
		if liar.tell(pick(w, "", falseHead)); w.chance(0.3) {
			w.replaceLeader()
		}
		w.run(w.upTo(3 * time.Second))
		if isFed {
			c.source.mark = pick(w, "", lowMark)
		} else {
			c.price = pick[int64](w, 2*lowPrice, lowPrice, 0)
		}
		judge.watch(w, c, stops, pick(w, time.Second, wakeLimit+time.Second))
	}
	liar.tell("")
	c.rehearsalTime, c.source.mark, c.price = 0, "", 60
	w.run(time.Duration(c.finality) * c.BlockTime)
	w.settle()
}

func TestBlockedStopsRunOnceTheyCanAmidTroubles(t *testing.T) {
	for name, story := range map[string]func(*world){"plain": (*world).wakeStopsAmidTroubles, "guarded": withGuard((*world).wakeStopsAmidTroubles)} {
		t.Run(name, func(t *testing.T) { sweep(t, *seedCount/20, story) })
	}
}
