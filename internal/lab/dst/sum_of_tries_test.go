package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// sumsTriesFrom is the first version that is held to these rules.
const sumsTriesFrom = 7

// barred reports whether what a client can read of an order says that it should not run.
func (r *record) barred() bool {
	o, reverts := r.order(), 0
	if o.Amends != nil { // A recovery has found these on chain.
		reverts = max(0, o.Amends.LostReverts-r.lostRevertsOfEarlierRevisions())
	}
	for try := range o.AllTries {
		if try.Seat != nil && try.Seat.Place == 0 && try.Inclusion.RanInVain() && try.Revision == o.NewestSpec().Revision {
			reverts++
		}
		if try.Inclusion.Outcome == order.TakenByOutsideTx && try.Seat != nil && try.Seat.Ends && try.Revision == o.NewestSpec().Revision {
			return true
		}
	}
	return o.Failure != nil || o.Disarmed == order.Cancelled || reverts > retriesOf(o.NewestSpec())
}

// lostRevertsOfEarlierRevisions counts the reverts on chain that the order shows no try for, and that a later revision has left behind.
func (r *record) lostRevertsOfEarlierRevisions() (count int) {
	for _, s := range r.seats {
		shown := false
		for try := range r.order().AllTries {
			shown = shown || try.Slot == s.carrier.slot
		}
		if !shown && s.place == 0 && r.replaces(s) && s.outcomeIn(s.carrier.chain.head) == carried.Reverted {
			count++
		}
	}
	return count
}

// replaces reports whether the order has a later revision than a seat carries.
func (r *record) replaces(s *seat) bool { return s.spec.Revision < r.order().NewestSpec().Revision }

// auditSumOfTries takes each change of a client's order.
func (k *checker) auditSumOfTries(r *record, old *order.Order) {
	o := r.order()
	if k.version >= sumsTriesFrom && passesThroughSent(old.Seconded(), o.Seconded()) {
		k.events++
		r.throughSent = append(r.throughSent, o)
	}
	if k.version >= sumsTriesFrom && old != nil && old.State == order.Confirmed && o.State == order.Confirmed {
		r.stillConfirmed = append(r.stillConfirmed, o)
	}
	if o.State == order.Failed && o.Failure.Reason == order.Delayed && (k.version >= 8 || !k.w.chain(o.Spec.ChainID).finalReorged()) {
		require(o.Spec.Once, "%s fails for a delay, though it has no once: %v", r.key, *o.Failure)
	}
	if o.State == order.Failed && o.Failure.Reason == order.Undone {
		require(k.w.chain(o.Spec.ChainID).finalReorged() && old.Ended(), "%s fails as undone, though no end of it was", r.key)
	}
	require(!o.FeeIncomplete || k.rollbacks > 0, "%s doubts its fee, though no history was lost", r.key)
	k.auditDelays(o)
	k.auditWholeCost(r, o)
	for _, s := range r.seats {
		knownToGuard := o.Failure != nil && o.Failure.Reason == order.Expired && s.spec.ExpiresAt == o.Deadline
		s.wasBarred = s.wasBarred || r.barred() && !knownToGuard || r.replaces(s) || k.isOverdrawn(o)
	}
	for try := range o.AllTries {
		ran := try.Inclusion.Outcome == order.CallSucceeded && !try.Undone
		require(k.version < sumsTriesFrom || o.State != order.Failed || !ran, "%s has failed, though its try at %v has run", r.key, try.Slot)
	}
}

// auditBudgets takes a carrier that has just been signed. With it, all that a member's tries have cost it, and still can, must be within its max_fee.
func (k *checker) auditBudgets(carrier *order.Order) {
	for _, m := range carrier.Manifest.Members {
		o := k.byID[m.Order].order()
		i := o.TryIn(carrier.Slot())
		if k.version < sumsTriesFrom || o.Spec.MaxFee.IsZero() || hadSucceeded(o) || o.Ended() || i >= 0 && !o.Tries[i].Open {
			continue
		}
		cost := m.Gas*carrier.Newest().Fees.Cap + keptForOverhead(m.Overhead, carrier.Newest().Fees.Cap) + costBeside(o, carrier.Slot())
		require(!o.Spec.MaxFee.LtUint64(cost), "the tries of %s can cost %d wei, and its max_fee is %s", m.Key, cost, &o.Spec.MaxFee)
	}
}

func (k *checker) isOverdrawn(o *order.Order) bool {
	return k.version >= sumsTriesFrom && !o.Spec.MaxFee.IsZero() && o.Spec.MaxFee.LtUint64(costBeside(o, order.Slot{}))
}

// costBeside returns what an order's tries in other slots than one have cost it, and still can.
func costBeside(o *order.Order, slot order.Slot) (cost uint64) {
	for try := range o.AllTries {
		switch in := &try.Inclusion; {
		case try.Slot == slot:
		case try.Open && in.Outcome == 0:
			fees := (&order.Order{Attempts: try.Attempts}).DearestCall().Fees
			cost += (try.Seat.Gas+fees.MarkGas)*fees.Cap + keptForOverhead(try.Seat.Overhead, fees.Cap)
		case in.RanInVain() && try.Seat.RunsFirst(), paidForSkip(try):
			cost += in.Fee.Uint64() + updateFeeCounted(try)
		}
	}
	return cost
}

// auditCarriersBump requires that a carrier which is signed again could run no order that should not.
func (k *checker) auditCarriersBump(o *order.Order) {
	carrier := k.carrierOf(o.Slot(), &o.Attempts[0])
	for _, s := range carrier.seats {
		s.auditEnforced(carrier.chain.blocks[o.Newest().RestsOn().Hash])
		member := k.record(s.spec.Key)
		tooLate := k.w.maybePast(order.TimeOf(time.Unix(int64(s.Until), 0)))
		require(k.version < sumsTriesFrom || !member.barred() && !member.replaces(s) || tooLate || s.void(), "%s is bumped, and could run %s, which should not run", o.Spec.Key, member.key)
	}
}

func TestALostCarrierIsNotSentAgainForAnOrderThatMayNotRun(t *testing.T) {
	for name, bar := range map[string]func(*world, *modelChain, *order.Spec){
		"after its revert": func(w *world, c *modelChain, stop *order.Spec) {
			stuck := c.shunned
			c.price, c.shunned = -1, everything
			w.await("its second try", func() bool { return len(w.seats(stop)) == 2 })
			c.price, c.shunned = -2, stuck
			w.await("its last revert", w.checker.record(stop.Key).barred)
		},
		"after its revision": func(w *world, _ *modelChain, stop *order.Spec) { // Bug 415.
			moved := *stop
			moved.Revision, moved.Trigger, moved.ExpiresAt = 1, priceIs(order.Lt, -5), w.wall().Add(30*time.Second)
			w.submit(&moved)
		},
		"after its expiry and cancellation": func(w *world, _ *modelChain, stop *order.Spec) {
			brief := *stop
			brief.Revision, brief.ExpiresAt = 1, w.wall().Add(time.Second)
			w.submit(&brief)
			w.run(3 * time.Second)
			w.cancel(stop.Key)
		},
	} {
		throughGuard(t, name, func(w *world, c *modelChain) {
			stop, other := w.newOrder(c, 0), w.newOrder(c, 0)
			stop.Trigger, other.Trigger, stop.Postconditions = priceIs(order.Lt, 0), priceIs(order.Eq, -1), []order.Condition{*priceIs(order.Eq, -1)}
			c.price = -1
			first := w.stickLane(c, stop, other)
			c.price = 0
			w.await("its rest", func() bool { return w.order(stop).State == order.Waiting })
			bar(w, c, stop)
			w.run(3 * time.Second)
			c.price, c.shunned = -1, nil
			w.confirms(other)
			w.await("its end", func() bool { return w.order(stop).Ended() })
			require(!w.ran(c, stop) && !slices.ContainsFunc(first.seats, func(s *seat) bool { return s.ranIn(c.head) }), "its first carrier ran")
		}, threeKeys)
	}
}

func TestAVoidGuardedTryThatANewForkRuns(t *testing.T) {
	for name, later := range map[string]func(*world, *order.Spec){
		"confirms an order that had failed": func(w *world, stop *order.Spec) {
			w.cancel(stop.Key)
			w.fails(order.Cancelled, stop)
		},
		"shows its own revision": func(w *world, stop *order.Spec) {
			moved := *stop
			moved.Revision, moved.Trigger = 1, priceIs(order.Lt, -5)
			w.submit(&moved)
			w.run(time.Second)
		},
	} {
		throughGuard(t, name, func(w *world, c *modelChain) {
			stop := w.skipped(c)
			w.await("its skip's finality", func() bool { return !hasOpenTry(w.order(stop)) })
			later(w, stop)
			c.price, c.favoured = -1, anyCarrier
			c.fork(w.order(stop).Tries[0].Inclusion.Block.Number-1, false)
			w.await("the halt", func() bool { return w.checker.lane(order.WholeChain(c.ID)).alarmed })
			w.resume(c)
			w.await("its new end", func() bool { return w.order(stop).State == order.Confirmed })
			require(w.order(stop).Spec.Revision == 0, "it shows revision %d", w.order(stop).Spec.Revision)
		})
	}
}

// withItsTerms returns an order as it would be if it still had the revision that it names. After the reorg of a final block,
// a guarded try can run whose terms are gone.
func (k *checker) withItsTerms(o *order.Order) *order.Order {
	if !o.IsMember() || o.Adoption != nil || len(o.Spec.Call.Data) > 0 {
		return o
	}
	s := k.seatAt(k.record(o.Spec.Key), o.Slot())
	require(s.carrier.chain.finalReorged() && s.spec.Revision == o.Spec.Revision, "%s shows no call, or another revision than was carried", o.Spec.Key)
	whole := *o
	whole.Spec, whole.Deadline = s.spec, s.spec.ExpiresAt
	for _, was := range k.record(o.Spec.Key).versions {
		if was.Spec.Equal(s.spec) {
			whole.Deadline, whole.SubmittedBy = was.Deadline, was.SubmittedBy
		}
	}
	return &whole
}

// passesThroughSent reports whether a reorg has undone what an order was told to be included by, and it does not wait for that try again.
func passesThroughSent(old, o *order.Order) bool {
	undone := func(try order.Try) bool { return try.Slot == old.Slot() && try.Open && try.Inclusion.Outcome == 0 }
	return old.State == order.Included && o.State != order.Sent && slices.ContainsFunc(o.Tries, undone)
}

func TestAFillOfATryThatWasGivenUpIsToldToBeUndone(t *testing.T) {
	throughGuard(t, "by sent", func(w *world, c *modelChain) {
		stop := w.skipped(c)
		c.price = -1
		c.revive()
		w.awaitState(order.Included, stop)
		c.price = 0
		c.revive()
		w.run(5 * time.Second)
		heard := slices.DeleteFunc(slices.Clone(w.clients.events), func(e order.Event) bool { return e.State < order.Sent })
		require(w.order(stop).State == order.Waiting && heard[len(heard)-1].State == order.Sent, "the last word of its tries is %s", heard[len(heard)-1].State)
		w.cancel(stop.Key)
	}, farFromFinal)
}

func TestAGuardedOrdersTriesShareItsMaxFee(t *testing.T) {
	for name, times := range map[string]uint64{"which pays for one at a time": 2, "which pays for two": 8} {
		throughGuard(t, name, func(w *world, c *modelChain) {
			spec := w.newOrder(c, 0)
			spec.GasLimit, spec.MaxFee[0] = tradeGas, times*usualBaseFee*guardedTradeGas
			first := w.together(c, spec)
			c.shunned = func(tx *transaction) bool { return tx.call.Equal(first.call) }
			w.runsWithin(map[uint64]time.Duration{2: 29 * time.Second, 8: 5 * time.Second}[times], c, spec)
			w.confirms(spec)
		}, threeKeys, farFromFinal)
	}
}

func TestTheCheckerCountsALostRevertAgainstItsOwnRevision(t *testing.T) {
	throughGuard(t, "and no later one", func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.Call, c.shunned = w.call(trade, 0, -3), everything
		w.submit(spec)
		w.awaitState(order.Sent, spec)
		c.price, c.shunned = -7, nil
		w.fails(order.Reverted, spec)
		barred := func(revision uint64, lostReverts int) bool {
			r, replayed := *w.checker.record(spec.Key), *spec
			replayed.Revision = revision
			r.versions = []*order.Order{{Spec: &replayed, State: order.Queued, Amends: &order.Amends{LostReverts: lostReverts}}}
			return r.barred()
		}
		require(barred(0, 1), "its own revert is excused")
		require(!barred(1, 1), "an earlier revision's is held against it")
		require(barred(1, 2), "an earlier revision's excuses its own")
	})
}
