package dst

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 512.
func TestStopsThatCannotRunShutOutNoOtherTag(t *testing.T) {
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

// wakeLimit is how long a stop of a small book may stay unsigned once its check would pass, with one endpoint wrong.
// Its rounds are 5 s apart, and may need each of three endpoints.
const wakeLimit = 20 * time.Second

// wakeJudge knows since when each stop's check would have passed without a break.
type wakeJudge map[*order.Spec]time.Duration

// watch runs the world for a time, and requires that no stop which could run stays unsigned for longer than wakeLimit.
func (j wakeJudge) watch(w *world, c *modelChain, stops []*order.Spec, span time.Duration) {
	for end := w.now + span; w.now < end; w.run(c.BlockTime) {
		for _, stop := range stops {
			if w.order(stop).State > order.Queued || !w.asSeenBy(c, stop).permits(c.asChecked(stop)) {
				delete(j, stop)
				continue
			}
			j[stop] = cmp.Or(j[stop], w.now)
			require(w.now-j[stop] <= wakeLimit, "%s could have run for %s, and is %s", stop.Key, w.now-j[stop], w.order(stop).State)
		}
	}
}

// staleStop has fired, and can run from a price on. What keeps it back is a precondition, its call, or a view that reverts.
func (w *world) staleStop(c *modelChain, from int8) *order.Spec {
	stop := w.newOrder(c, byte(w.rand.IntN(positions)))
	stop.Trigger = priceIs(order.Lte, 50)
	switch w.rand.IntN(5) {
	case 0, 1:
		stop.Preconditions = []order.Condition{*priceIs(pick(w, order.Gte, order.Gte, order.Eq), int64(from))}
	case 2:
		stop.Preconditions = []order.Condition{isOpen()}
		fallthrough
	default:
		stop.Call = w.call(trade, positionOf(stop.Call), from)
	}
	return stop
}

func (w *world) wakeStaleStops() {
	w.keys = 1 + w.rand.IntN(maxKeys)
	w.addChain(pick(w, publicPool), pick(w, 250*time.Millisecond, time.Second), 3, true)
	c, judge := w.chains[0], wakeJudge{}
	c.price = -5
	w.found()
	stops := make([]*order.Spec, 1+w.rand.IntN(40))
	for i := range stops {
		stops[i] = w.staleStop(c, int8(1+w.rand.IntN(3)))
	}
	w.submit(stops...)
	w.run(5 * time.Second)
	c.anyNode().tell(pick(w, "", wrongPrice, zeroPrice, contractReverts, successes, zeros, reverts, silence))
	for range 4 {
		if c.price = pick[int64](w, -5, 0, 1, 2, 3, 60); w.chance(0.2) {
			w.leader().kill()
			w.startAll()
		}
		judge.watch(w, c, stops, pick(w, time.Second, wakeLimit+time.Second))
	}
	w.settle()
}

func TestBlockedStopsRunOnceTheyCan(t *testing.T) {
	for name, story := range map[string]func(*world){"plain": (*world).wakeStaleStops, "guarded": withGuard((*world).wakeStaleStops)} {
		t.Run(name, func(t *testing.T) { sweep(t, *seedCount/20, story) })
	}
}

func TestTheJudgeSeesAStopThatIsNotWoken(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stops := w.gappedStops(c, 1)
		w.run(time.Second)
		c.price, c.unreadable = 1, true
		objects("could have run", func() { wakeJudge{}.watch(w, c, stops, 2*wakeLimit) })
		c.unreadable = false
	})
}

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

// onBothRoutes runs a scenario with plain orders, and with guarded ones.
func onBothRoutes(t *testing.T, script func(w *world, c *modelChain)) {
	t.Run("plain", func(t *testing.T) { scenario(t, publicPool, script) })
	t.Run("guarded", func(t *testing.T) { scenario(t, publicPool, script, guarded) })
}

// Bug 513.
func TestAStopThatCanRunForThreeBlocksRunsInThem(t *testing.T) {
	onBothRoutes(t, func(w *world, c *modelChain) {
		for rested := 45 * time.Second; rested < 50*time.Second; rested += 1100 * time.Millisecond {
			c.price = 0
			w.run(time.Second)
			stop := w.gappedStops(c, 1)[0]
			w.run(rested)
			c.price = 1
			w.run(3 * blockTime)
			require(w.attempts(stop) > 0, "it has missed its three blocks")
			w.confirms(stop)
		}
	})
}

func (w *world) warnsOfBlockedStops() bool {
	return slices.ContainsFunc(w.leader().running.leader.Warnings(), func(warning wire.Warning) bool { return warning.Kind == wire.StopsBlocked })
}

// Bug 514.
func TestStopsThatAllRevertRaiseAWarning(t *testing.T) {
	onBothRoutes(t, func(w *world, c *modelChain) {
		w.gappedStops(c, 5)
		require(!w.until(time.Minute, w.warnsOfBlockedStops), "five stale stops raise a warning")
		w.gappedStops(c, 395)
		require(w.until(time.Minute, w.warnsOfBlockedStops), "nothing warns of 400 stops that cannot run")
		shown := w.leader().running.leader.Overview().Chains[0].Blocked
		require(len(shown) == 1 && shown[0].Stops == 400 && shown[0].Oldest > time.Minute, "the status shows %+v", shown)
		c.price = 1
		require(w.until(5*time.Second, func() bool { return !w.warnsOfBlockedStops() }), "the warning outlasts its cause")
	})
}

func TestBlockedStopsWriteNothingWhileThePriceMoves(t *testing.T) {
	for _, l := range []lie{"", successes, wrongPrice} {
		t.Run("an endpoint gives "+cmp.Or(string(l), "the truth"), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.addNode()
				c.addNode()
				stops := make([]*order.Spec, 50)
				for i := range stops {
					stops[i] = w.staleStop(c, 40)
				}
				w.submit(stops...)
				versions := func() (count int) {
					for _, stop := range stops {
						count += len(w.checker.record(stop.Key).versions)
					}
					return count
				}
				w.run(10 * time.Second)
				c.nodes[1].tell(l)
				before := versions()
				for range 120 {
					c.price = w.rand.Int64N(30)
					w.run(time.Second)
				}
				require(versions() == before, "they changed %d times", versions()-before)
			})
		})
	}
}

func TestACrowdThatFiresWithACascadeIsFoundOutInBulk(t *testing.T) {
	onBothRoutes(t, func(w *world, c *modelChain) {
		c.price = 60
		w.run(time.Second)
		var crowd, sound []*order.Spec
		for i := range 6000 {
			if stop := w.staleStop(c, 40); i%100 == 99 {
				stop.Preconditions, stop.Call = nil, w.call(trade, positionOf(stop.Call), anyPrice)
				sound = append(sound, stop)
			} else {
				crowd = append(crowd, stop)
			}
		}
		w.submit(slices.Concat(crowd, sound)...)
		w.run(2 * time.Second)
		c.price = 0
		w.confirms(sound...)
		checked := w.counts["orders handed out"]
		require(checked < len(crowd)/5, "%d checks were made of a crowd of %d", checked, len(crowd))
	})
}

func TestStopsThatEverySiftFailsWronglyStillRun(t *testing.T) {
	onBothRoutes(t, func(w *world, c *modelChain) {
		c.refusesCode = true
		stops := w.gappedStops(c, 200)
		w.run(5 * time.Second)
		c.price = 1
		wakeJudge{}.watch(w, c, stops, 2*wakeLimit)
		w.confirms(stops...)
	})
}

func TestAStopWhoseTriggerIsLongFalseRestsAsBefore(t *testing.T) {
	onBothRoutes(t, func(w *world, c *modelChain) {
		stop := w.gappedStops(c, 1)[0]
		w.run(2 * time.Second)
		c.price = -1
		w.run(20 * time.Second)
		sifts := w.counts["sifts"]
		w.run(20 * time.Second)
		require(w.counts["sifts"] == sifts, "it is still sifted")
		c.price = 1
		w.run(3 * blockTime)
		require(w.attempts(stop) > 0, "it has not fired again")
	})
}

// Bug 608.
func TestAMoveFiresAllItsStopsAtOnceInEntriesOfBoundedSize(t *testing.T) {
	pacedScenario(t, publicPool, 12*time.Second, func(w *world, c *modelChain) {
		c.price = -1
		w.await("a low price", func() bool { return c.head.market.price < 0 })
		var stops []*order.Spec
		for range 13 {
			stops = append(stops, w.gappedStops(c, 1000)...)
		}
		w.run(2 * time.Second)
		c.price = 0
		w.await("the move", func() bool { return c.head.market.price == 0 })
		w.run(500 * time.Millisecond)
		firedAt := map[order.Time]int{}
		for _, stop := range stops {
			versions := w.checker.record(stop.Key).versions
			require(len(versions) > 1, "%s has not fired", stop.Key)
			firedAt[versions[1].DueAt]++
		}
		most := slices.Max(slices.Collect(maps.Values(firedAt)))
		require(most <= 12_000, "one entry has fired %d stops", most)
	})
}

// Bug 609.
func TestAnElectionNeitherEndsNorBeginsTheAlarm(t *testing.T) {
	for name, othersTrade := range map[string]bool{"a halted venue": false, "stale stops": true} {
		variant(t, name, func(w *world, c *modelChain) {
			w.gappedStops(c, 40)
			if w.run(5 * time.Second); othersTrade {
				w.confirms(w.send(c))
			}
			w.run(time.Minute)
			for range 2 {
				w.leader().kill()
				w.startAll()
				w.await("a leader", func() bool { return w.leader() != nil })
				require(!w.until(time.Minute, func() bool { return w.warnsOfBlockedStops() == othersTrade }), "the alarm has changed")
			}
		})
	}
}

// Bug 665.
func TestAnUrgentStopFiresAheadOfALargeMovesOthers(t *testing.T) {
	pacedScenario(t, publicPool, 12*time.Second, func(w *world, c *modelChain) {
		c.price = -1
		w.await("a low price", func() bool { return c.head.market.price < 0 })
		var stops []*order.Spec
		for range 13 {
			stops = append(stops, w.gappedStops(c, 1000)...)
		}
		w.run(time.Second)
		urgent := w.newOrder(c, 0)
		urgent.Trigger, urgent.Priority = priceIs(order.Gte, 0), order.Urgent
		w.submit(urgent)
		w.run(2 * time.Second)
		c.price = 0
		w.await("the move", func() bool { return c.head.market.price == 0 })
		w.run(500 * time.Millisecond)
		firedAt := func(stop *order.Spec) order.Time { return w.checker.record(stop.Key).versions[1].DueAt }
		require(firedAt(stops[0]) < firedAt(stops[len(stops)-1]), "one entry has fired them all")
		require(firedAt(urgent) <= firedAt(stops[0]), "the urgent stop has fired %s after the first", firedAt(urgent).Sub(firedAt(stops[0])))
	})
}
