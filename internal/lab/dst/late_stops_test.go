package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// holdUp is how long each cause lasts.
const holdUp = 40 * time.Second

// restingStops submits stops that a price of -5 fires.
func (w *world) restingStops(c *modelChain, count int, edits ...func(*order.Spec)) (stops []*order.Spec) {
	for range count {
		stop := w.newOrder(c, 0)
		stop.Trigger = priceIs(order.Lte, -5)
		for _, edit := range edits {
			edit(stop)
		}
		stops = append(stops, stop)
	}
	w.submit(stops...)
	w.run(2 * time.Second)
	return stops
}

// blames requires that a cause has nearly so much of an order's time, and that besides the usual only some others have over a second.
func (w *world) blames(spec *order.Spec, cause order.Cause, least time.Duration, others ...order.Cause) {
	waits := w.order(spec).Story.Waits.Tally()
	w.logf("%s waited %s", spec.Key, describeWaits(&waits))
	require(waits[cause] >= least, "%s waited only %s for %s:%s", spec.Key, waits[cause], cause, describeWaits(&waits))
	rest := waits
	for _, excused := range append(others, cause) {
		rest[excused] = 0
	}
	for other, wait := range rest {
		require(wait < 1500*time.Millisecond, "%s blames %s:%s", spec.Key, order.Cause(other), describeWaits(&waits))
	}
}

func describeWaits(waits *order.Tally) (text string) {
	for cause, wait := range waits.Pack().All {
		text += " " + cause.String() + " " + wait.String()
	}
	return text
}

func (w *world) pauseChain(c *modelChain) {
	w.configure(wire.Configure{Lane: order.LaneID{ChainID: c.ID}, Mode: order.Paused})
}

func (w *world) fire(c *modelChain, stop *order.Spec) {
	c.price = -7
	w.await("the firing", func() bool { return w.order(stop).Story != nil })
}

func TestALateStopSaysWhy(t *testing.T) {
	t.Parallel()
	type hitch struct {
		cause order.Cause
		edit  func(*order.Spec)
		// before and after come around the firing, and end after holdUp.
		before, after, end func(*world, *modelChain)
		// unnamed is how much of holdUp may go to others.
		unnamed time.Duration
		others  []order.Cause
	}
	setBaseFee := func(fee uint64) func(*world, *modelChain) { return func(_ *world, c *modelChain) { c.baseFee = fee } }
	hang := func(hangs bool) func(*world, *modelChain) {
		return func(_ *world, c *modelChain) { c.nodes[0].hangs = hangs }
	}
	for name, h := range map[string]hitch{
		"pause": {cause: order.ByPause, before: (*world).pauseChain, end: (*world).resume},
		"paused lane": {cause: order.ByPause, end: (*world).resume, before: func(w *world, _ *modelChain) {
			w.configure(wire.Configure{Lane: w.lanes[0], Mode: order.Paused})
		}},
		"pause through an election": {
			cause: order.ByPause, before: (*world).pauseChain, end: (*world).resume,
			after: func(w *world, _ *modelChain) { w.replaceLeaderAfter(10 * time.Second) },
		},
		"suspension": {
			cause: order.BySuspension, end: func(w *world, _ *modelChain) { w.liftAll(false) },
			before: func(w *world, c *modelChain) { w.suspend(order.Suspension{Name: "all", ChainID: c.ID}) },
		},
		"ceiling": {cause: order.ByFees, before: setBaseFee(60 * gwei), end: setBaseFee(usualBaseFee)},
		"max_fee": {
			cause: order.ByFees, before: setBaseFee(20 * gwei), end: setBaseFee(usualBaseFee),
			edit: func(s *order.Spec) { s.MaxFee.SetUint64(2_000_000 * gwei) },
		},
		"endpoints": {
			cause: order.ByEndpoints, before: (*world).pauseChain, end: hang(false), unnamed: 3 * time.Second, others: []order.Cause{order.ByNoVerdict, order.BySigning},
			after: func(w *world, c *modelChain) { c.nodes[0].hangs = true; w.resume(c) },
		},
		"failing check": {
			cause: order.ByFailingCheck, end: func(_ *world, c *modelChain) { c.price = -9 },
			edit: func(s *order.Spec) { s.Preconditions = []order.Condition{*priceIs(order.Lte, -9)} },
		},
		"stuck lane": {
			cause: order.ByStuckLane, before: func(_ *world, c *modelChain) { c.shunned = everything },
			end: func(_ *world, c *modelChain) { c.shunned = nil }, unnamed: 2 * time.Second, others: []order.Cause{order.ByEarlierTry},
		},
		"no signer": {
			cause: order.ByNoLane, before: (*world).pauseChain, end: func(w *world, _ *modelChain) { w.startAll() }, unnamed: 2 * time.Second,
			after: func(w *world, c *modelChain) {
				for _, signer := range w.signers {
					signer.kill()
				}
				w.resume(c)
			},
		},
	} {
		onEitherRoute(t, name, func(w *world, c *modelChain) {
			do := func(step func(*world, *modelChain)) {
				if step != nil {
					step(w, c)
				}
			}
			stop := w.restingStops(c, 1, func(s *order.Spec) {
				if h.edit != nil {
					h.edit(s)
				}
			})[0]
			do(h.before)
			w.run(time.Second)
			w.fire(c, stop)
			fired := w.now
			do(h.after)
			w.run(fired + holdUp - w.now)
			do(h.end)
			w.confirms(stop)
			w.blames(stop, h.cause, holdUp-h.unnamed-time.Second, h.others...)
			failed := w.order(stop).Story.FailedChecks
			require((failed > 0) == (h.cause == order.ByFailingCheck), "%d checks are said to have failed", failed)
		})
	}
}

func TestTheLastOfACascadeWaitsForRoom(t *testing.T) {
	bothRoutes(t, func(w *world, c *modelChain) {
		c.capacity, c.gasLimit = 20*tradeGas, 20*tradeGas
		stops := w.restingStops(c, 300)
		w.fire(c, stops[0])
		w.confirms(stops...)
		w.blames(w.slowest(stops), order.ByRoom, 3*time.Second, order.ByBlock)
	})
}

func (w *world) slowest(specs []*order.Spec) (slowest *order.Spec) {
	for _, spec := range specs {
		if slowest == nil || w.order(spec).Story.Waits.Total() > w.order(slowest).Story.Waits.Total() {
			slowest = spec
		}
	}
	return slowest
}

func TestTheLastOfACascadeBehindAQuotaWaitsForThat(t *testing.T) {
	t.Parallel()
	for name, sendCalls := range map[string]int{"learnt": 0, "stated": sendCalls} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.nodes[0].quota = &providerQuota{perSecond: 250, sendCalls: sendCalls}
				stops := w.restingStops(c, 600)
				w.fire(c, stops[0])
				w.confirms(stops...)
				slowest := w.slowest(stops)
				w.blames(slowest, order.ByQuota, w.order(slowest).Story.Waits.Total()*3/4)
			}, withKeys(maxKeys))
		})
	}
}

func TestAStopThatExpiresSaysWhatItWaitedFor(t *testing.T) {
	bothRoutes(t, func(w *world, c *modelChain) {
		stop := w.restingStops(c, 1, func(s *order.Spec) { s.ExpiresAt = w.wall().Add(holdUp) })[0]
		w.pauseChain(c)
		w.run(time.Second)
		w.fire(c, stop)
		w.fails(order.Expired, stop)
		w.run(time.Second)
		w.blames(stop, order.ByPause, holdUp-5*time.Second)
	})
}

func TestAStopThatFiresAfterAnOutageSaysSo(t *testing.T) {
	bothRoutes(t, func(w *world, c *modelChain) {
		stop, next := w.restingStops(c, 1)[0], w.restingStops(c, 1, func(s *order.Spec) { s.Trigger = priceIs(order.Lte, -9) })[0]
		c.nodes[0].hangs, c.price = true, -7
		w.run(holdUp)
		c.nodes[0].hangs = false
		w.confirms(stop)
		unread := time.Duration(w.order(stop).Story.Fired.Unread) * time.Millisecond
		require(unread >= holdUp-2*time.Second && unread < holdUp+15*time.Second, "its trigger is said to have been unread for %s", unread)
		c.price = -9
		w.confirms(next)
		require(w.order(next).Story.Fired.Unread == 0, "a stop whose price came only afterwards blames the outage")
	})
}

func TestTheRulesOfStoriesCatchPlantedViolations(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop := w.restingStops(c, 1)[0]
		w.fire(c, stop)
		w.confirms(stop)
		versions := w.checker.record(stop.Key).versions
		plant := func(objection string, state order.State, edit func(*order.Story)) {
			at := slices.IndexFunc(versions, func(o *order.Order) bool { return o.State == state })
			o := *versions[at]
			o.Story = new(*o.Story)
			o.Story.Fired = new(*o.Story.Fired)
			edit(o.Story)
			objects(objection, func() { w.checker.auditStory(versions[at-1], &o, max(o.Story.Until(), versions[at].Story.Until())) })
		}
		plant("which had another price", order.Queued, func(s *order.Story) { s.Fired.Block -= 4 })
		plant("which had another price", order.Queued, func(s *order.Story) { s.Fired.Value = signedWord(-6) })
		plant("changes its first firing", order.Sent, func(s *order.Story) { s.Fired.Block++ })
		plant("for pause", order.Sent, func(s *order.Story) { s.Extend(s.Until().Add(time.Second), "", order.ByPause) })
		plant("after its block was made", order.Included, func(s *order.Story) { s.Extend(s.Until().Add(3*time.Second), "", order.ByBlock) })
	})
}
