package dst

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// These rules hold what clients are told of a guarded order against what can still run.

// auditStandsStill takes a change of an order that has ended in any carrier.
func (k *checker) auditStandsStill(r *record, old *order.Order) {
	o := r.order()
	if len(r.seats) == 0 || slices.ContainsFunc(k.w.chains, (*modelChain).finalReorged) {
		return
	}
	sameTry := func(a, b order.Try) bool {
		return reflect.DeepEqual(a.Inclusion, b.Inclusion) && a.Failure == b.Failure && a.EndedAt == b.EndedAt && a.Open == b.Open && slices.Equal(a.Attempts, b.Attempts)
	}
	require(o.PaidBefore() == old.PaidBefore() && slices.EqualFunc(o.Tries, old.Tries, sameTry), "%s changes after its end", r.key)
}

// auditLastWords takes an order that has just ended.
func auditLastWords(o *order.Order) {
	require(!hasOpenTry(o), "%s has ended, and says that a try can still run", o.Spec.Key)
	deniesSigning := o.Failure != nil && strings.HasPrefix(o.Failure.Detail, "not signed before")
	require(!deniesSigning || len(slotsOf(o)) == 0, "%s was signed, and says: %v", o.Spec.Key, o.Failure)
}

// auditTooLate takes the refusal of a revision. Outside a recovery, only a cancellation closes an unsigned order to those.
// A refusal stands, so it is judged by the order as it was when it first refused a revision as high.
func auditTooLate(r *record, spec *order.Spec, shown *order.Order) {
	if i := slices.IndexFunc(r.versions, func(o *order.Order) bool { return o.RefusedSoFar().Revision >= max(spec.Revision, 1) }); i >= 0 {
		shown = r.versions[i]
		require(slices.ContainsFunc(r.sent, func(s *order.Spec) bool { return s.Revision == shown.Refused.Revision }), "%s refuses a revision that nobody sent", r.key)
	}
	require(shown.State > order.Queued || r.cancelling || shown.Hold != 0, "%s is %s, and refuses a revision", r.key, shown.State)
}

// auditExpiredStayRefused requires that no copy of a revision which was answered as expired is saved. A rollback can lose that answer.
func (k *checker) auditExpiredStayRefused(r *record) {
	require(k.rollbacks > 0 || !slices.ContainsFunc(r.expired, r.order().Spec.Equal), "%s saves a revision that had expired", r.key)
}

// auditOpenTriesTold takes a key's events. An order may return to an earlier try only if its last event said that one could run,
// or a final block has been undone.
func (k *checker) auditOpenTriesTold(r *record, events []order.Event) {
	for i := 1; i < len(events); i++ {
		was, is := events[i-1], events[i]
		returns := was.State <= order.Queued && is.State == order.Included || was.State == order.Waiting && is.State == order.Sent
		require(!returns || was.OpenTries > 0 || k.triesUndone(r) > 0, "%s goes from %s to %s, with no word that a try could run", is.Key, was.State, is.State)
	}
}

// stickLane has miners shun the lane of an order's carrier, and no other.
func (w *world) stickLane(c *modelChain, specs ...*order.Spec) *carrierRecord {
	carrier := w.together(c, specs...)
	c.shunned = func(tx *transaction) bool { return tx.from == carrier.slot.Lane.Signer }
	return carrier
}

func TestAnswersAboutGuardedOrdersAreTrue(t *testing.T) {
	throughGuard(t, "when an earlier try is mined after the end", func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		late := w.stickLane(c, spec)
		w.confirms(spec)
		c.shunned, c.favoured = nil, anyCarrier
		w.await("the late carrier's end", func() bool { return w.checker.at(late.slot).Ended() })
		in := w.checker.at(late.slot).Inclusion
		require(in.Unshared != nil && *in.Unshared == in.Fee, "the late carrier's fee is not its own")
	}, threeKeys)
	throughGuard(t, "when a revision follows a failed check beside an open try", func(w *world, c *modelChain) {
		spec := w.atPrice(c, 0)
		w.together(c, spec)
		c.price, c.shunned = 1, nil
		w.await("its verdict", func() bool { return w.order(spec).Failure != nil })
		sound := *spec
		sound.Revision, sound.Preconditions = 1, nil
		w.submit(&sound)
		w.confirms(&sound)
	}, farFromFinal)
	throughGuard(t, "when a revision is repeated after the earlier one has run", func(w *world, c *modelChain) {
		stop := w.skipped(c)
		moved := *stop
		moved.Revision, moved.Trigger = 1, priceIs(order.Lt, -5)
		w.submit(&moved)
		w.run(time.Second)
		c.price = -1
		c.revive()
		w.awaitState(order.Included, stop)
		w.submit(&moved)
		w.confirms(stop)
	}, farFromFinal)
	throughGuard(t, "when a revision follows an expiry and a cancellation", func(w *world, c *modelChain) {
		stop := w.skipped(c)
		brief, lasting := *stop, *stop
		brief.Revision, brief.ExpiresAt = 1, w.wall().Add(2*time.Second)
		w.submit(&brief)
		w.await("its expiry", func() bool { return w.order(stop).Failure != nil })
		w.cancel(stop.Key)
		w.run(time.Second)
		lasting.Revision, lasting.Trigger = 2, nil
		w.submit(&lasting)
		w.fails(order.Expired, stop)
	}, farFromFinal)
	throughGuard(t, "when a revision follows a single try in a recovery", func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		spec := w.newOrder(c, 0)
		spec.Once = true
		w.together(c, spec)
		c.shunned, w.checker.replays = calls, duringTheRecovery
		w.goBack(w.mark(), true)
		w.await("its no-op", func() bool { return w.checker.recovering && hasOpenTry(w.order(spec)) })
		revised := *spec
		revised.Revision = 1
		w.submit(&revised)
		w.fails(order.Fenced, spec)
	}, smallWindow, func(w *world) { w.confirmations = 40 })
	throughGuard(t, "when a reorg puts a single try ahead of its turn", func(w *world, c *modelChain) {
		first, second := w.exclusive(c), w.exclusive(c)
		second.Once = true
		w.submit(first)
		w.runsWithin(2*time.Second, c, first)
		lane := w.seats(first)[0].carrier.slot.Lane
		w.pause(lane)
		w.submit(second)
		w.runsWithin(2*time.Second, c, second)
		c.shunned = func(tx *transaction) bool { return tx.from != w.seats(second)[0].carrier.slot.Lane.Signer }
		c.reorg(c.finality, false)
		w.awaitOutcome(c, second, carried.PrerequisiteUnmet)
		c.shunned = nil
		w.confirms(first)
		w.fails(order.Delayed, second)
	}, threeKeys, farFromFinal)
}

func (w *world) pause(lane order.LaneID) {
	w.configure(wire.Configure{Lane: lane, Mode: order.Paused})
	w.run(time.Second)
}
