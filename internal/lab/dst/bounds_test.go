package dst

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// No entry, message or step may grow with the book. A world can give its leaders tiny limits, which a few hundred orders
// reach. The log's and the links' own limits shrink with them.

func tinyLimits(w *world) { w.limits = schedule.Limits{Bytes: 2 << 10, Orders: 4} }

// scaled returns one of production's limits in this world.
func (w *world) scaled(bytes int) int {
	return bytes / schedule.UsualLimits.Bytes * cmp.Or(w.limits, schedule.UsualLimits).Bytes
}

// auditEntry holds observations, writes and answers only to the log's real limit. Other nodes make them, and those keep their usual sizes.
func (w *world) auditEntry(command *ledger.Command) {
	size, others := 0, 0
	for i := range command.Ops {
		if op := &command.Ops[i]; op.Observation != nil || op.Journal != nil || op.Resolved != nil {
			others += op.Msgsize()
		} else {
			size += op.Msgsize()
		}
	}
	require(size <= w.scaled(consensus.MaxEntryBytes) && size+others <= consensus.MaxEntryBytes, "an entry of %d bytes is too large for the log", size+others)
}

// auditFrame holds replies, sifts and other nodes' messages only to the links' real limit. A request says how large its reply may be,
// and what a node can read how large a sift.
func (w *world) auditFrame(from *process, m *wire.Message, size int) {
	limit := link.MaxFrame
	if from.Role == pki.Store && m.Reply == nil {
		limit = w.scaled(limit)
	}
	require(size <= limit, "a message of %d bytes is too large for a link", size)
}

// auditStep takes how many orders a leader has shuffled under its lock. Each chain has several purposes for that.
func (w *world) auditStep(orders int) {
	const purposes = 32
	require(orders <= purposes*cmp.Or(w.limits, schedule.UsualLimits).Orders*len(w.chains), "one step has shuffled %d orders", orders)
}

// crowdOfEveryKind submits stops that fire and are blocked, and orders of any kind. Some of them then move to another chain.
func (w *world) crowdOfEveryKind() {
	c := pick(w, w.chains...)
	var crowd []*order.Spec
	for range 30 {
		stop := w.route(w.staleStop(c, int8(c.price)+1))
		crowd = append(crowd, stop, w.randomOrder())
	}
	w.submit(crowd...)
	w.run(w.paced(time.Second, 3*time.Second))
	for i := 0; i < len(crowd) && len(w.chains) > 1; i += 6 {
		w.moveToAnotherChain(crowd[i])
	}
	c.price += w.rand.Int64N(3)
}

// doomedCrowd returns exclusive orders whose checks have failed, and which wait for the finality of their tag's first order.
func (w *world) doomedCrowd(c *modelChain, count int) (doomed []*order.Spec) {
	c.finality = 10_000
	first := w.exclusive(c)
	w.submit(first)
	w.awaitState(order.Included, first)
	for range count {
		spec := w.exclusive(c)
		spec.Preconditions = []order.Condition{*priceIs(order.Eq, 1)}
		doomed = append(doomed, spec)
	}
	w.submit(doomed...)
	for _, spec := range doomed {
		w.await("a doom", func() bool { check := w.order(spec).LastCheck; return check != nil && check.Doom != nil })
	}
	return doomed
}

// Bug 830.
func TestACrowdOfDoomedOrdersEndsInEntriesThatFit(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"with no fault":      func(*world) {},
		"in an election":     func(w *world) { w.leader().kill() },
		"without its holder": func(w *world) { w.holder().kill() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				doomed := w.doomedCrowd(c, 200)
				c.finality = finalityBlocks
				w.awaitState(order.Confirmed, doomed[0])
				fault(w)
				w.run(time.Second)
				w.startAll()
				for _, spec := range doomed {
					w.fails(order.PreconditionFailed, spec)
				}
			}, threeKeys, finalByTag, tinyLimits)
		})
	}
}

// pausedQueue returns many orders that are queued on a paused chain, with each priority, and exclusive ones of one tag among them.
func (w *world) pausedQueue(c *modelChain, count int) (queued []*order.Spec) {
	w.configure(wire.Configure{Lane: order.WholeChain(c.ID), Mode: order.Paused})
	w.run(time.Second)
	for i := range count {
		spec := w.newOrder(c, byte(i%positions))
		spec.Priority, spec.Exclusive = order.Priority(i%int(order.Priorities)), i%(5*positions) == 0
		queued = append(queued, spec)
	}
	w.submit(queued...)
	w.awaitState(order.Queued, queued...)
	return queued
}

// Bug 832.
func TestANewLeaderTakesInALongQueueInSteps(t *testing.T) {
	for name, shapes := range map[string][]func(*world){"plain": {tinyLimits, threeKeys}, "guarded": {tinyLimits, threeKeys, guarded}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				queued := w.pausedQueue(c, 400)
				w.resume(c)
				w.awaitState(order.Sent, queued[1])
				w.leader().kill()
				w.await("a new leader", func() bool { return w.leader() != nil })
				w.cancel(queued[399].Key)
				w.get(queued[398].Key, 0)
				w.startAll()
				w.compareLeaders()
				w.confirms(queued[:399]...)
			}, shapes...)
		})
	}
}

// Bug 880.
func TestLargeBlockedStopsAreCheckedInMessagesThatFit(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		var stops []*order.Spec
		for range 40 {
			stop := w.newOrder(c, 0)
			stop.Trigger, stop.Call = priceIs(order.Gte, 0), w.call(trade, 0, 1)
			stop.Preconditions = slices.Repeat([]order.Condition{isOpen()}, 64)
			stops = append(stops, stop)
		}
		c.refusesCode = true // No sift can judge them.
		w.submit(stops...)
		w.run(10 * time.Second)
		c.price = 1
		w.confirms(stops...)
	}, tinyLimits)
}

func TestSeedsWithTinyLimits(t *testing.T) {
	story := func(w *world) {
		tinyLimits(w)
		w.drawWorld()
		w.found()
		w.after(w.upTo(3*time.Second), w.cascade)
		w.weather()
	}
	t.Run("plain", func(t *testing.T) { sweep(t, *seedCount/20, story) })
	t.Run("guarded", func(t *testing.T) { sweep(t, *seedCount/20, withGuard(story)) })
}

// Bug 832.
func TestSuspensionsOfALongQueueAreCountedAndChangedInSteps(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.suspend(order.Suspension{Name: "all", ChainID: c.ID})
		queued := w.pausedQueue(c, 400)
		asleep := w.leader().running.leader.Overview().Chains[0].Queue.Suspended
		require(asleep == len(queued), "%d suspended orders stand in line, before those that may go", len(queued)-asleep)
		w.resume(c)
		w.run(2 * time.Second)
		w.suspend(order.Suspension{Name: "some", ChainID: c.ID, Prefix: "{p1}"})
		w.run(time.Second)
		var covered []int
		for _, prefix := range []string{"{p2}", "{p3}3"} {
			w.ask(wire.Request{Stopped: true, Proposed: &order.Suspension{ChainID: c.ID, Prefix: prefix}}, func(reply *wire.Reply) bool {
				for _, view := range reply.Overview.Suspensions {
					covered = append(covered, view.Covered)
				}
				return true
			})
			w.run(time.Millisecond)
		}
		w.await("the counts", func() bool { return len(covered) == 6 })
		slices.Sort(covered)
		require(slices.Equal(covered, []int{29, 100, 100, 100, 400, 400}), "they cover %v", covered)
		w.liftAll(false)
		w.confirms(queued...)
	}, tinyLimits, threeKeys)
}

// Bug 832. The review reaches the older order of each pair last.
func TestNoOrderPassesOneThatANewLeaderHasYetToTakeIn(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.suspend(order.Suspension{Name: "crowd", ChainID: c.ID, Prefix: "{p0}"})
		w.pauseChain(c)
		submit := func(position byte, priority order.Priority, count int) (last *order.Spec) {
			var specs []*order.Spec
			for range count {
				last = w.newOrder(c, position)
				last.Priority, last.Exclusive = priority, position == 1
				specs = append(specs, last)
			}
			w.submit(specs...)
			w.awaitState(order.Queued, specs...)
			return last
		}
		submit(0, order.Urgent, 900)
		older, urgent := submit(1, order.Urgent, 1), submit(2, order.Urgent, 1)
		newer, normal := submit(1, order.Urgent, 1), submit(3, order.Normal, 1)
		w.leader().kill()
		w.await("a new leader", func() bool { return w.leader() != nil })
		w.get(newer.Key, 0) // A read takes an order in at once.
		w.get(normal.Key, 0)
		w.resume(c)
		w.confirms(older, urgent, newer, normal)
		signedAt := func(spec *order.Spec) order.Time { return w.order(spec).Attempts[0].At }
		require(signedAt(older) < signedAt(newer), "an exclusive order has passed an older one of its tag")
		require(signedAt(urgent) <= signedAt(normal), "a normal order has passed an urgent one")
		w.liftAll(true)
	}, func(w *world) { w.limits, w.stepTime = schedule.Limits{Bytes: 1 << 20, Orders: 1}, 20*time.Millisecond })
}
