package dst

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An order has a series of tries. The checker holds it to three rules: at most one try can take effect, the order is never failed
// while one still can, and it fails only for a cause of its own or once its terms allow no more tries.

// defaultRearm is what the docs promise.
const defaultRearm = 3

// in returns what a slot of the record's order holds.
func (r *record) in(slot order.Slot) *order.Order { return r.order().InSlot(slot) }

// at returns what a slot holds, or nil.
func (k *checker) at(slot order.Slot) *order.Order {
	if r := k.slots[slot]; r != nil {
		return r.in(slot)
	}
	return nil
}

// slotsOf returns every slot that an order has had.
func slotsOf(o *order.Order) (slots []order.Slot) {
	for _, try := range o.Tries {
		slots = append(slots, try.Slot)
	}
	if o.HasSlot() {
		slots = append(slots, o.Slot())
	}
	return slots
}

// voidIn reports whether a block has used a slot for something other than a call that took effect.
func voidIn(b *block, slot order.Slot) bool {
	mined := b.receipt(slot.Lane.Signer, slot.Nonce)
	return b.nonces[keyOf(slot.Lane.Signer)] > slot.Nonce && (mined == nil || mined.noop() || mined.reverted || mined.outside)
}

// auditEarlierTries requires that no earlier try can take effect, when an order is signed or fails.
func (k *checker) auditEarlierTries(r *record) {
	k.auditPlainTries(r)
	if o := r.order(); !o.IsMember() || o.State == order.Failed {
		k.auditNoSeatLeft(r, r.seats, "is "+o.State.String())
	}
}

func (k *checker) auditPlainTries(r *record) {
	for _, try := range r.order().Tries {
		if try.Seat != nil {
			continue
		}
		void := slices.ContainsFunc(k.w.chain(try.Slot.Lane.ChainID).finals(), func(final *block) bool { return voidIn(final, try.Slot) })
		require(void, "%s goes on while its try at %v can take effect", r.key, try.Slot)
	}
}

// termsAllowAnother reports whether an order is owed a try after the one that is in its slot, by the fields of its spec alone.
func (k *checker) termsAllowAnother(o *order.Order) bool {
	var noops, reverts int
	paid := o.Inclusion.Fee
	for _, try := range o.Tries {
		switch {
		case try.Inclusion.Outcome == order.CallReverted:
			reverts++
			paid.Add(&paid, &try.Inclusion.Fee)
		case try.Failure.Reason != order.Fenced && try.Failure.Reason != order.Delayed:
			noops++
		}
	}
	for _, lost := range k.lostReverts(o) {
		reverts++
		paid.AddUint64(&paid, lost.fee)
	}
	spec := o.Spec
	if o.Inclusion.Outcome == order.CallReverted {
		price := o.Inclusion.Fee.Uint64() / o.Inclusion.GasUsed
		gas := o.Attempts[0].Fees.Gas
		if o.SignedIn >= 7 {
			gas = o.Attempts[0].Fees.Limit()
		}
		if o.SignedIn >= 9 { // A lower price may come.
			paid.AddUint64(&paid, gas)
		} else {
			paid.AddUint64(&paid, gas*price*9/8)
		}
		return reverts < retriesOf(spec) && (spec.MaxFee.IsZero() || !spec.MaxFee.Lt(&paid))
	}
	outbidItsNoop := o.Failure == nil && o.Inclusion.Outcome == order.NoopMined && o.SignedIn >= 7
	if outbidItsNoop || o.Failure != nil && o.Failure.Reason == order.Delayed {
		return !spec.Once
	}
	byLostHistory := k.version >= sumsTriesFrom && o.Inclusion.Outcome == order.TakenByOutsideTx
	if byLostHistory || o.Failure != nil && o.Failure.Reason == order.Fenced {
		if o.SignedIn >= sumsTriesFrom {
			return !spec.Once
		}
		noops = 0
	}
	if spec.Rearm == 0 && !spec.Once && !spec.NoRearm && o.SignedIn != 0 && !strings.Contains(spec.Key, "/") {
		return noops < defaultRearm
	}
	return noops < int(spec.Rearm)
}

// auditVoid takes the change by which an order gives up its slot.
func (k *checker) auditVoid(r *record, old *order.Order) {
	o, c := r.order(), k.w.chain(old.Spec.ChainID)
	k.w.counts["void tries"]++
	require(!old.Ended() && !o.Ended() && len(o.Tries) == len(old.Tries)+1, "%s loses its slot", r.key)
	try := o.Tries[len(old.Tries)]
	require(try.Slot == old.Slot() && slices.Equal(try.Attempts, old.Attempts) && try.Inclusion == *old.Inclusion, "%s misremembers its try", r.key)
	agrees := slices.ContainsFunc(c.finals(), func(final *block) bool { return faultOfEnd(r.in(try.Slot), final) == "" })
	require(agrees, "the try of %s ends %s", r.key, faultOfEnd(r.in(try.Slot), c.final))
	k.auditEarlierTries(r)
	require(k.termsAllowAnother(old), "%s gets a try that its terms forbid, after %v", r.key, try.Failure)
	taker := c.transactions[try.Inclusion.Hash]
	byLostHistory := k.rollbacks > 0 && taker != nil && (taker.noop() || k.signedFor(taker.hash) != nil)
	require(try.Inclusion.Outcome != order.TakenByOutsideTx || byLostHistory, "%s tries again after a stranger's transaction", r.key)
	require(len(r.cancelAnswers) == 0 || o.Failure != nil || k.rollbacks > 0, "%s tries again after its cancellation", r.key)
	require(o.Spec.Trigger == nil || o.State == order.Waiting, "%s does not rest again", r.key)
	for _, group := range []string{tagOf(o.Spec), setOf(o.Spec)} { // Its turn is over for good.
		k.turns[group] = slices.DeleteFunc(slices.Clone(k.turns[group]), func(other *record) bool { return other == r })
	}
}

// auditOwnCause takes an order that has just failed in its slot.
func (k *checker) auditOwnCause(r *record, old *order.Order) {
	o := r.order()
	if o.IsMember() {
		k.auditMembersCause(r)
		return
	}
	won := o.Spec.OCO != "" && k.wonInLostHistory(o.Spec) || k.setIsWon(o.Spec)
	switch o.Failure.Reason {
	case order.Cancelled, order.Expired, order.Superseded, order.NonceTaken: // justified and faultOfEnd have judged these.
	case order.Reverted:
		barred := r.cancelling || won || o.Deadline != 0 && k.w.maybePast(o.Deadline) || k.prerequisiteFailed(o) || k.w.chain(o.Spec.ChainID).finalReorged()
		require(!k.termsAllowAnother(old) || barred, "%s ends by a revert, though it may try again", r.key)
	default:
		byPrerequisite := o.Failure.Reason == order.DependencyFailed && k.prerequisiteFailed(o)
		require(!k.termsAllowAnother(old) || byPrerequisite || o.Successor != "" || old.Disarmed != "", "%s fails for no cause of its own: %v", r.key, o.Failure)
	}
}

func (k *checker) prerequisiteFailed(o *order.Order) bool {
	if o.Spec.After == "" {
		return false
	}
	p := k.newest(k.record(o.Spec.After)).order()
	return p != nil && p.State == order.Failed
}

// auditEarlierTryRan takes the change by which an order confirms through a try that had been void.
func (k *checker) auditEarlierTryRan(r *record, old *order.Order) {
	o := r.order()
	c := k.w.chain(o.Spec.ChainID)
	k.w.counts["void tries that ran"]++
	require(c.undid(old.InSlot(o.Slot())) && o.State == order.Confirmed && faultOfEnd(o, c.head) == "", "%s goes back to an earlier try", r.key)
	if !old.Ended() {
		k.open--
	}
}

// triesUndone counts the tries that were void in a final block which was then replaced, and are so no longer. Their chains must have halted.
func (k *checker) triesUndone(r *record) int {
	undone := map[order.Slot]bool{}
	for _, o := range r.versions {
		for _, try := range o.Tries {
			c := k.w.chain(try.Slot.Lane.ChainID)
			if try.Open || try.Inclusion.Outcome == 0 || !c.undid(o.InSlot(try.Slot)) {
				continue
			}
			if !voidIn(c.head, try.Slot) && (try.Seat == nil || !k.seatAt(r, try.Slot).voidIn(c.head)) {
				require(k.lane(order.LaneID{ChainID: c.ID}).alarmed, "a try of %s was undone, and its chain never halted", r.key)
				undone[try.Slot] = true
			}
		}
	}
	return len(undone)
}

// feeLeft returns what an order's max_fee leaves after its reverts.
func feeLeft(o *order.Order) *uint256.Int {
	left := o.Spec.MaxFee.Clone()
	for _, try := range o.Tries {
		if try.Inclusion.Outcome != order.CallReverted {
			continue
		}
		if _, short := left.SubOverflow(left, &try.Inclusion.Fee); short {
			left.Clear()
		}
	}
	return left
}

// triesAgain waits until an order has given up so many tries, the last for a reason.
func (w *world) triesAgain(count int, reason order.Reason, spec *order.Spec) {
	w.await("the void try of "+spec.Key, func() bool { return len(w.order(spec).Tries) >= count || w.order(spec).Ended() })
	o := w.order(spec)
	require(len(o.Tries) == count && o.Tries[count-1].Failure.Reason == reason, "%s has the tries %+v, and the failure %v", spec.Key, o.Tries, o.Failure)
}

// lapsed returns a stop whose call is being replaced because its precondition has turned false.
func (w *world) lapsed(c *modelChain, reshape func(*order.Spec)) *order.Spec {
	spec := w.atPrice(c, 0)
	spec.Trigger = priceIs(order.Lte, 0)
	reshape(spec)
	w.dropped(c, spec, func(int) { c.price = 1 })
	w.await("the no-op", func() bool { return w.order(spec).Newest().Kind == order.Noop })
	return spec
}

func TestAStopWhoseCallLapses(t *testing.T) {
	asItIs := func(*order.Spec) {}
	trades := func(w *world, c *modelChain, effects int64) {
		c.price, c.shunned = 0, nil
		w.run(10 * time.Second)
		require(c.head.market.positions[0] == effects, "it has %d effects", c.head.market.positions[0])
	}
	variant(t, "rests again, and then runs", func(w *world, c *modelChain) {
		spec := w.lapsed(c, asItIs)
		c.shunned = calls
		w.triesAgain(1, order.PreconditionFailed, spec)
		trades(w, c, 1)
		w.confirms(spec)
	})
	variant(t, "may be revised once it rests, and not before", func(w *world, c *modelChain) {
		spec := w.lapsed(c, asItIs)
		early, late := *spec, *spec
		early.Revision, late.Revision = 1, 2
		c.shunned = calls
		w.submit(&early)
		w.triesAgain(1, order.PreconditionFailed, spec)
		require(w.order(spec).Spec.Revision == 0, "it was revised while its call could run")
		w.submit(&late)
		w.run(time.Second)
		trades(w, c, 1)
		require(w.order(spec).Spec.Revision == 2, "the revision was refused")
	})
	variant(t, "fails if it is to have one try", func(w *world, c *modelChain) {
		spec := w.lapsed(c, func(spec *order.Spec) { spec.Once = true })
		c.shunned = calls
		w.fails(order.PreconditionFailed, spec)
		trades(w, c, 0)
	})
	variant(t, "or was cancelled during the no-op", func(w *world, c *modelChain) {
		spec := w.lapsed(c, asItIs)
		c.shunned = calls
		w.cancel(spec.Key)
		w.fails(order.Cancelled, spec)
		require(w.checker.record(spec.Key).cancelAnswers[0] == wire.MayExecute, "its cancellation was answered as final")
		trades(w, c, 0)
	})
	variant(t, "or once the no-op was in a block", func(w *world, c *modelChain) {
		spec := w.lapsed(c, asItIs)
		c.shunned = calls
		w.awaitState(order.Included, spec)
		w.cancel(spec.Key)
		w.fails(order.Cancelled, spec)
		trades(w, c, 0)
	})
	variant(t, "or expired during the no-op", func(w *world, c *modelChain) {
		spec := w.lapsed(c, func(spec *order.Spec) { spec.ExpiresAt = w.wall().Add(15 * time.Second) })
		w.run(15 * time.Second)
		c.shunned = calls
		w.fails(order.Expired, spec)
		trades(w, c, 0)
	})
	variant(t, "confirms if its call beats the no-op", func(w *world, c *modelChain) {
		spec := w.lapsed(c, asItIs)
		c.price, c.favoured = 0, firstAttempt
		w.confirms(spec)
		require(len(w.order(spec).Tries) == 0, "it tried again")
	})
	variant(t, "confirms, and runs once, if a reorg of the final no-op lets its call run", func(w *world, c *modelChain) {
		spec := w.lapsed(c, asItIs)
		c.shunned = calls
		w.triesAgain(1, order.PreconditionFailed, spec)
		c.shunned = everything
		w.undoSlot(c, w.order(spec).InSlot(w.order(spec).Tries[0].Slot), false)
		w.run(time.Second)
		c.price = 0 // Its trigger and its precondition hold again while the first slot is open.
		w.run(3 * time.Second)
		require(w.order(spec).Failure != nil && !w.order(spec).HasSlot(), "it goes on while its first call can run")
		c.favoured = firstAttempt
		trades(w, c, 1)
		w.await("its confirmation", func() bool { return w.order(spec).State == order.Confirmed })
	})
}

func TestAShunnedCall(t *testing.T) {
	variant(t, "runs under its own key once miners take it", func(w *world, c *modelChain) {
		c.shunned = calls
		spec := w.send(c)
		w.triesAgain(1, order.Unincludable, spec)
		c.shunned = nil
		w.confirms(spec)
	})
	variant(t, "buys only so many no-ops", func(w *world, c *modelChain) {
		c.shunned = calls
		spec := w.send(c)
		for count := 1; count <= defaultRearm; count++ {
			w.triesAgain(count, order.Unincludable, spec)
		}
		w.fails(order.Unincludable, spec)
	})
}

func TestACallThatRevertsOnChain(t *testing.T) {
	reverting := func(w *world, c *modelChain, retries uint8) *order.Spec {
		spec := w.newOrder(c, 0)
		spec.Call, spec.GasLimit, spec.SkipSimulate, spec.RetryReverts = w.call(trade, 0, 0), 100_000, true, retries
		c.price = -1
		w.submit(spec)
		return spec
	}
	variant(t, "ends its order", func(w *world, c *modelChain) {
		w.fails(order.Reverted, reverting(w, c, 0))
	})
	variant(t, "is tried again as often as its order allows", func(w *world, c *modelChain) {
		spec := reverting(w, c, 2)
		w.fails(order.Reverted, spec)
		require(len(w.order(spec).Tries) == 2, "it had %d earlier tries", len(w.order(spec).Tries))
	})
	variant(t, "and may then succeed", func(w *world, c *modelChain) {
		spec := reverting(w, c, 1)
		w.awaitState(order.Included, spec)
		c.price = 0
		w.confirms(spec)
	})
}

// Bug 43. While the first call's own no-op waits to be final, no call of the tag is unmined.
func TestAnOrderOutlastsTheVoidTryOfACallThatItsCheckNeeds(t *testing.T) {
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		opening, closing := w.newOrder(c, 0), w.newOrder(c, 0)
		opening.Signer, closing.Signer = &w.lanes[0].Signer, &w.lanes[1].Signer
		closing.Preconditions = []order.Condition{*condition(readPosition, 0, order.Ne, 0)}
		for _, spec := range []*order.Spec{opening, closing} {
			w.submit(spec)
			w.awaitState(order.Included, spec)
		}
		w.configure(wire.Configure{Lane: w.lanes[0], Mode: order.Paused})
		c.shunned = func(tx *transaction) bool { return tx.from == w.lanes[0].Signer && tx.nonce == 0 && calls(tx) }
		c.reorg(finalityBlocks, false)
		w.run(20 * time.Second)
		w.triesAgain(1, order.Delayed, closing)
		w.resume(c)
		w.triesAgain(1, order.Unincludable, opening)
		w.confirms(opening, closing)
	}, threeKeys)
}
