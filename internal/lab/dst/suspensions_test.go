package dst

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// No order gets a try between the entries that set and lift a suspension which covers it.
// No copy of a request that was granted sets a suspension again.

// lifter is the token of the operator who lifts suspensions.
const lifter = "lifter"

// auditSuspensions takes each operation, in the log's order.
func (k *checker) auditSuspensions(op *ledger.Op, out *ledger.Outcome) {
	switch {
	case op.Suspend != nil && out.Refusal == nil:
		stands := slices.ContainsFunc(k.suspensions, func(s *order.Suspension) bool { return s.Name == op.Suspend.Name })
		require(stands || !slices.Contains(k.suspenders, op.By), "a delayed copy sets the suspension %s again", op.Suspend.Name)
		k.suspensions, k.suspenders = append(slices.Clip(k.suspensions), op.Suspend), append(slices.Clip(k.suspenders), op.By)
	case op.Lift != nil && out.Refusal == nil:
		k.noteLift(op.Lift)
	case op.Journal != nil:
		for _, signed := range op.Journal.Txs[:out.Committed] {
			for place := 0; signed.Tx.Kind == order.Original && (place == 0 || signed.Tx.Manifest != nil && place < len(signed.Tx.Manifest.Members)); place++ {
				k.requireUnsuspended(k.byID[signed.Tx.OrderAt(place)])
			}
		}
	}
}

// requireUnsuspended passes an order that was saved in the same entry, whose record is nil.
func (k *checker) requireUnsuspended(r *record) {
	if _, doomed := k.lifts.doomed[r]; doomed {
		require(false, "%s is signed after a lift that was to cancel it", r.key)
	}
	for _, s := range k.suspensions {
		if r == nil || r.isTopUp() {
			return
		}
		require(!scopeOf(s).covers(r.order()), "%s is signed under the suspension %s", r.key, s.Name)
	}
}

func (k *checker) auditLifted(r *record, old *order.Order) {
	if r.order().CancelledBy == lifter && old.CancelledBy == "" {
		k.w.counts["cancelled by a lift"]++
		r.cancelling = true
	}
}

// suspend returns its request, which names no position unless s does.
func (w *world) suspend(s order.Suspension) wire.Request {
	request := wire.Request{Suspend: &s, By: fmt.Sprint("suspender at ", w.now)}
	w.ask(request, func(*wire.Reply) bool { return true })
	w.await("the suspension", func() bool { return len(w.checker.suspensions) > 0 && w.clients.unanswered == 0 })
	return request
}

// suspendAt tries as a client does. A copy of each try arrives late, and nobody waits for its answer.
func (w *world) suspendAt(s order.Suspension, position uint64) {
	s.At = &position
	request := wire.Request{Suspend: &s, By: fmt.Sprint("suspender of ", s.Name, " at ", w.now, position)}
	w.try(request, func(reply *wire.Reply) {
		if reply.Problem == wire.Gone {
			w.suspendAt(s, reply.Cursor)
		}
	})
	w.after(w.upTo(8*time.Second), func() { w.try(request, func(*wire.Reply) {}) })
}

// liftAll tries once to lift each of the shard's suspensions.
func (w *world) liftAll(cancel bool) {
	if leader := w.leader(); leader != nil {
		for _, s := range leader.running.ledger.Suspensions() {
			w.try(wire.Request{Lift: &wire.Lift{Name: s.Name, SetIn: s.SetIn, Cancel: cancel}, By: lifter}, func(*wire.Reply) {})
		}
	}
}

var suspensionFaults = []fault{
	{"suspension", 3, func(w *world) {
		w.suspendAt(order.Suspension{Name: pick(w, "a", "b"), ChainID: pick(w, w.chains...).ID, Prefix: pick(w, "", "", "{p1}", "{kestrel-watch")}, 0)
	}},
	{"lifted suspension", 2, func(w *world) { w.liftAll(w.chance(0.5)) }},
}

func bothRoutes(t *testing.T, script func(w *world, c *modelChain)) {
	t.Helper()
	t.Parallel()
	onEitherRoute(t, "route", script)
}

func (w *world) stopped() wire.SuspensionView {
	var view *wire.SuspensionView
	w.ask(wire.Request{Stopped: true}, func(reply *wire.Reply) bool { view = &reply.Overview.Suspensions[0]; return true })
	w.await("the counts", func() bool { return view != nil })
	return *view
}

func TestARehearsalRecordsWhatWouldHaveGoneThroughAnElection(t *testing.T) {
	bothRoutes(t, func(w *world, c *modelChain) {
		c.addNode()
		w.suspend(order.Suspension{Name: "all", ChainID: c.ID})
		sound, later, never, stop, resting := w.newOrder(c, 0), w.atPrice(c, -5), w.atPrice(c, -9), w.newOrder(c, 1), w.newOrder(c, 2)
		stop.Trigger, resting.Trigger = priceIs(order.Lte, -5), priceIs(order.Lte, -9)
		w.submit(sound, later, never, stop, resting)
		w.run(3 * time.Second)
		require(w.order(sound).Rehearsal.PassedAt != 0 && w.order(later).Rehearsal.PassedAt == 0, "the rehearsals are wrong:%s", lazy(w.describe))
		w.replaceLeaderAfter(0)
		c.price = -5
		w.run(8 * time.Second)
		c.price = 0
		view := w.stopped()
		require(view.Stopped == 3 && view.Passed == 3 && view.Failing == 1, "the counts are %+v", view)
		w.liftAll(true)
		w.run(time.Second)
		for _, spec := range []*order.Spec{sound, later, never, stop} {
			w.fails(order.Cancelled, spec)
		}
		c.price = -9
		w.confirms(resting)
	})
}

// Bug 686.
func TestASuspensionCountsAWatchsRunsWhichAnyLiftReleases(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		w.suspend(order.Suspension{Name: "all", ChainID: v.chain.ID})
		w.putStop(0, stop{opening: 1, trades: 1, dueAtOnce: true})
		w.putStop(1, stop{opening: 1, trades: 1, below: -5})
		w.run(5 * time.Second)
		view := w.stopped()
		require(view.Covered == 2 && view.Stopped == 1 && view.Passed == 1 && view.Runs == 1, "the counts are %+v", view)
		w.liftAll(true)
		w.await("its trade", func() bool { return len(v.tradesBy(v.chain.head)) == 1 })
	})
}

func TestSuspendedOrdersTakeNoRoomAndGoWhenReleased(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		held := []*order.Spec{w.newOrder(c, 0), w.newOrder(c, 0), w.newOrder(c, 0), w.newOrder(c, 0)}
		for _, spec := range held {
			spec.Key, spec.Priority = "held-"+spec.Key, order.Low
		}
		w.suspend(order.Suspension{Name: "some", ChainID: c.ID, Prefix: "held-"})
		for _, spec := range held {
			w.submit(spec)
			w.awaitState(order.Queued, spec)
			w.run(100 * time.Millisecond)
		}
		w.confirms(w.submitPlain(c, 1)...)
		w.liftAll(false)
		w.confirms(held...)
	}, func(w *world) { w.tuning.MaxQueued = 2 })
}

func TestTheRuleOfSuspensionsCatchesAPlantedViolation(t *testing.T) {
	w := tracedWorld(*firstSeed)
	failure := w.play(func() {
		w.addChain(publicPool, blockTime, 1, true)
		w.found()
		w.checker.suspensions = []*order.Suspension{{Name: "unheard", ChainID: w.chains[0].ID}}
		w.confirms(w.submitPlain(w.chains[0], 1)...)
	})
	if !strings.Contains(failure, "is signed under the suspension") {
		t.Errorf("got %q", failure)
	}
}

func (w *world) suspendLateAt(position *uint64, c *modelChain) {
	request := w.suspend(order.Suspension{Name: "all", ChainID: c.ID, At: position})
	w.liftAll(false)
	w.await("the lift", func() bool { return len(w.checker.suspensions) == 0 })
	w.replaceLeaderAfter(0)
	w.confirms(w.submitPlain(c, 1)...)
	w.try(request, func(*wire.Reply) {})
	w.run(time.Second)
}

// Bug 750.
func TestADelayedRequestToSuspendUndoesNoLiftAndAFreshOneIsGranted(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.suspendLateAt(new(uint64), c)
		w.confirms(w.submitPlain(c, 1)...)
		w.suspendAt(order.Suspension{Name: "all", ChainID: c.ID}, 0)
		w.await("the new suspension", func() bool { return len(w.checker.suspensions) > 0 })
		w.liftAll(false)
		w.run(10 * time.Second)
	})
}

func TestTheRuleOfDelayedSuspensionsCatchesOneWithoutAPosition(t *testing.T) {
	w := tracedWorld(*firstSeed)
	failure := w.play(func() {
		w.addChain(publicPool, blockTime, 1, true)
		w.found()
		w.suspendLateAt(nil, w.chains[0])
	})
	if !strings.Contains(failure, "a delayed copy sets") {
		t.Errorf("got %q", failure)
	}
}
