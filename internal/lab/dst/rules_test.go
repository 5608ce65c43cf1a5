package dst

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// firedFor is how long a signed stop's bumps may skip its trigger.
const firedFor = 60 * time.Second

// audit holds one committed command to the rules.
func (k *checker) audit(state *ledger.Ledger, command *ledger.Command, outcomes []ledger.Outcome, changes []ledger.Change) {
	k.version = state.Version()
	k.auditRecovery(state, command, outcomes)
	earlierLifts := len(k.lifts.made)
	for i, op := range command.Ops {
		k.auditSuspensions(&op, &outcomes[i])
		switch {
		case op.Grant != nil:
			k.w.logf("%d/%x is granted to %q", op.Grant.Lane.ChainID, op.Grant.Lane.Signer[0], op.Grant.Holder)
			k.w.counts["grants"]++
			k.lane(op.Grant.Lane).epoch++
		case op.Configure != nil && !outcomes[i].Missing:
			k.configured(op.Configure)
		case op.Journal != nil:
			k.auditWrite(op.Journal, outcomes[i])
		case op.Observation != nil && outcomes[i].Followed != nil:
			k.readingSaved(op.Observation)
		}
		for _, ruling := range op.Rulings {
			r := k.byID[ruling.Order]
			r.ruledAt, r.rulings = ruling.Block, append(r.rulings, ruling.Failure)
		}
	}
	k.noteHindrances(state, command)
	for _, change := range changes {
		k.auditChange(k.withItsTerms(k.withSignatures(change.New)), command.Time)
	}
	k.auditLifts(state, command, outcomes, changes, earlierLifts)
	for i := range command.Ops {
		k.auditShrink(state, &command.Ops[i])
	}
	for _, lane := range state.Lanes() {
		chain := state.Chain(lane.ID.ChainID)
		whole := k.lane(order.LaneID{ChainID: chain.ID})
		k.auditStart(lane, state)
		k.lane(lane.ID).Lane, whole.Halt, whole.firstFollowed = *lane, chain.Halt, cmp.Or(whole.firstFollowed, chain.Cursor.Number)
		model, alarm := k.w.chain(chain.ID), strings.HasPrefix(chain.Halt, "final block")
		whole.SettingsVersion, whole.Mode = chain.SettingsVersion, chain.Mode
		whole.alarmed, whole.added = whole.alarmed || alarm, cmp.Or(whole.added, k.w.now)
		if n := len(whole.cursors); n == 0 || whole.cursors[n-1].BlockRef != chain.Cursor {
			whole.cursors = append(whole.cursors, followed{chain.Cursor, k.w.now})
		}
		if k.doubting() {
			continue
		}
		require(lane.Halt == "" || model.meddled || model.misled, "a false alarm halts lane %s: %s", lane.ID, lane.Halt)
		require(chain.Halt == "" || alarm && model.finalReorged() || !alarm && k.w.causeOf(chain.Halt), "a false alarm halts chain %d: %s", chain.ID, chain.Halt)
	}
}

// configured follows a change of settings. One that names a version is dropped if they have had another since.
func (k *checker) configured(change *wire.Configure) {
	settings := k.lane(change.Lane)
	settings.accepted = cmp.Or(change.AcceptNonce, settings.accepted)
	if change.Version == nil {
		settings.mode = cmp.Or(change.Mode, settings.mode)
	} else if *change.Version == settings.SettingsVersion {
		settings.mode = cmp.Or(change.Mode, settings.mode)
		settings.SettingsVersion++
	}
}

// causeOf reports whether a chain's halt has a cause. One that concerns the journal halts every
// chain, and names the one that showed it.
func (w *world) causeOf(halt string) bool {
	return slices.ContainsFunc(w.chains, func(c *modelChain) bool {
		return (c.meddled || c.misled && strings.HasPrefix(halt, "after every store restarted")) && (len(w.chains) == 1 || strings.Contains(halt, fmt.Sprintf("chain %d ", c.ID)))
	})
}

func (k *checker) auditWrite(write *wire.Journal, outcome ledger.Outcome) {
	if outcome.Refusal != nil {
		k.w.logf("a write of %d/%x is refused after %d: %v", write.Lane.ChainID, write.Lane.Signer[0], outcome.Committed, outcome.Refusal)
		k.w.counts["refused: "+outcome.Refusal.Error()]++
	}
	lane := k.lane(write.Lane)
	mode := max(lane.mode, k.lane(order.LaneID{ChainID: write.Lane.ChainID}).mode)
	for _, tx := range write.Txs[:outcome.Committed] {
		signed := k.w.signatureAt(tx.Signature[:])
		k.byHash[tx.Hash] = tx.Signature
		signed.committed, signed.revision = true, tx.Tx.Revision
		require(write.Epoch == lane.epoch, "lane %s commits a write of epoch %d in epoch %d", write.Lane, write.Epoch, lane.epoch)
		if tx.Tx.Kind == order.Noop {
			continue
		}
		require(signed.check.began != unchecked, "order %d is signed without its reads of block %d", tx.Tx.Order, write.Checked.Number)
		age := signed.proposed - signed.check.began
		require(age <= k.w.tuning.MaxCheckAge, "order %d is journaled on a check that is %s old", tx.Tx.Order, age)
		require(mode == order.Active || mode == order.Draining && tx.Tx.Kind == order.FeeBump, "lane %s signs a call while %s", write.Lane, mode)
	}
}

func (k *checker) auditChange(o *order.Order, now order.Time) {
	r := k.record(o.Spec.Key)
	old := r.order()
	r.versions, k.byID[o.ID] = append(r.versions, o), r
	k.noteSigned(o)
	k.w.logf("order %d %s is %s in revision %d with %d attempts at %d/%x/%d %v", o.ID, r.key, o.State, o.Spec.Revision, len(o.Attempts), o.Spec.ChainID, o.Signer[0], o.Nonce, o.Failure)
	if old == nil {
		old = &order.Order{ID: o.ID, Spec: o.Spec}
		k.w.counts["orders"]++
		k.open++
	}
	if isEvent(old.Seconded(), o.Seconded()) {
		k.events++
	}
	require(o.ID == old.ID, "%s is saved twice", r.key)
	if o.IsCarrier() {
		k.auditCarrier(r, old, now)
		return
	}
	k.auditStory(old, o, now)
	k.auditTreasury(r, old)
	k.auditRun(r, old)
	k.auditLifted(r, old)
	k.auditTerms(r, old)
	k.auditSumOfTries(r, old)
	k.auditLeftGuard(old, o)
	k.auditExpiredStayRefused(r)
	if k.auditRecovered(r, old) {
		return
	}
	require(slices.ContainsFunc(r.sent, o.Spec.Equal) || o.CancelledInAdvance() && r.cancelling, "%s is saved as no client sent it", r.key)
	if !o.Spec.Equal(old.Spec) {
		k.w.counts["revisions"]++
		r.overtakenAt = 0
		showsOpenTry := o.IsMember() && old.TryIn(o.Slot()) >= 0 && k.seatAt(r, o.Slot()).spec.Equal(o.Spec)
		returnsToSaved := old.IsMember() && slices.ContainsFunc(r.versions[:len(r.versions)-1], func(was *order.Order) bool { return was.Spec.Equal(o.Spec) })
		require(k.mayRevise(old, o) && (!old.HasSlot() || returnsToSaved) && !old.Ended() || showsOpenTry, "%s is revised when it may not be", r.key)
	}
	switch {
	case old.IsMember() || o.IsMember():
		k.auditMember(r, old, now)
	case o.HasSlot() && old.TryIn(o.Slot()) >= 0:
		k.auditEarlierTryRan(r, old)
		return
	case old.HasSlot() && !o.HasSlot():
		k.auditVoid(r, old)
	case old.HasSlot():
		kept := len(o.Attempts) >= len(old.Attempts) && slices.Equal(o.Attempts[:len(old.Attempts)], old.Attempts)
		require(o.Slot() == old.Slot() && kept, "%s changes its slot or its attempts", r.key)
	}
	if len(o.Attempts) > len(old.Attempts) && !o.IsMember() {
		k.auditAttempt(r, old, now)
	}
	if len(r.versions) == 1 || old.State != order.Queued {
		r.queuedAt = k.w.now
	}
	if old.State == order.Waiting && o.State == order.Queued && o.Spec.Trigger != nil {
		k.w.counts["triggers fired"]++
	}
	r.noteStop(old, now)
	if old.Ended() {
		k.auditEndStands(o, old)
		k.auditStandsStill(r, old)
	} else if o.Ended() {
		k.open--
		auditLastWords(o)
		r = inDecidingTry(r)
		k.auditEnd(r, now)
		if k.auditEarlierTries(r); o.State == order.Failed && r.order().HasSlot() {
			k.auditOwnCause(r, old)
		}
	}
}

// auditEndStands lets only the reorg of a final block change an end, and only to what the chain now has.
func (k *checker) auditEndStands(o, old *order.Order) {
	c, same := k.w.chain(o.Spec.ChainID), o.State == old.State && (o.Failure == nil || old.Failure != nil && *o.Failure == *old.Failure)
	same = same || o.State == order.Confirmed && old.State == order.Confirmed && old.Failure == nil && c.undid(old) // It is only marked for a no-op.
	corrected := (o.OwnsSlot() && c.undid(old) || o.IsMember() && c.finalReorged()) && k.faultOfTry(o, c.head) == ""
	require(same || corrected, "%s changes its end", o.Spec.Key)
}

// mayRevise also lets a key that a recovery knew only as cancelled learn its order, and stay cancelled.
func (k *checker) mayRevise(old, o *order.Order) bool {
	learnsItsOrder := k.rollbacks > 0 && old.CancelledInAdvance() && o.Failure != nil && *o.Failure == *old.Failure
	return o.Spec.Revision > old.Spec.Revision || learnsItsOrder
}

func isEvent(old, o *order.Order) bool {
	if o.IsCarrier() {
		return false
	}
	if old != nil && old.IsMember() && o.IsMember() && old.Slot() != o.Slot() {
		return true
	}
	// An adopted order that learns its spec has ended already, and is not revised.
	return old == nil || old.State != o.State || old.Spec.Revision != o.Spec.Revision && old.Adoption == nil || old.CancelledInAdvance() != o.CancelledInAdvance() ||
		old.Ended() && old.HasSlot() && o.Adoption == nil && (old.Inclusion.Outcome != o.Inclusion.Outcome || old.Successor != o.Successor) || hasMoved(old, o)
}

// hasMoved reports whether an order ends as it had before, by another transaction of its own or in another block.
func hasMoved(old, o *order.Order) bool {
	if old == nil || !old.Ended() || old.State != o.State || old.Inclusion == nil || o.Inclusion == nil {
		return false
	}
	was, is := old.Inclusion, o.Inclusion
	return was.Outcome == is.Outcome && is.Outcome != order.TakenByOutsideTx && (was.Hash != is.Hash || was.Block != is.Block)
}

func (k *checker) auditAttempt(r *record, old *order.Order, now order.Time) {
	o := r.order()
	attempt, spec := o.Newest(), o.Spec
	k.w.logf("%s gets a %s %.4x with %+v, checked at block %d", r.key, attempt.Kind, attempt.Hash[:], attempt.Fees, attempt.Checked.Number)
	k.w.counts["attempts: "+attempt.Kind.String()]++
	require((attempt.Kind == order.Original) != old.HasSlot(), "%s has its attempts out of order", r.key)
	if attempt.Kind == order.Noop {
		require(o.Failure != nil || o.Ended(), "%s gets a no-op for no reason", r.key)
		if old.Newest().Kind != order.Noop {
			k.auditNoop(r, now)
		}
		return
	}
	c, fee := k.w.chain(spec.ChainID), attempt.Fees.MaxFee()
	checked, head := c.blocks[attempt.RestsOn().Hash], c.blocks[attempt.Checked.Hash]
	require(k.w.signatureAt(attempt.Signature[:]).revision == spec.Revision, "%s is signed on the check of another revision", r.key)
	require(k.w.signatureAt(attempt.Signature[:]).check.spec.Equal(spec), "%s is signed on the check of other content", r.key)
	require(checked.Number >= spec.MinBlock, "%s is checked before its min_block", r.key)
	rechecked := *c.asChecked(spec)
	if rechecked.GasLimit = attempt.Fees.Gas; attempt.Kind == order.FeeBump && k.hasFired(old, k.w.signatureAt(attempt.Signature[:]).check.began) {
		rechecked.Trigger = nil
	}
	require(checked.market.permits(&rechecked), "%s is signed, though its check is false at block %d, where the price is %d: %+v", r.key, checked.Number, checked.market.price, *spec)
	require(head.market.permits(&rechecked) || c.liedAt >= k.w.signatureAt(attempt.Signature[:]).check.began,
		"%s is signed, though its check is false at the newer block %d, and no endpoint hid that", r.key, head.Number)
	afterNoop := old.HasSlot() && old.Newest().Kind == order.Noop
	outbids := afterNoop && !slices.Contains([]order.Reason{order.Cancelled, order.Expired, order.Superseded, order.Fenced, order.DependencyFailed}, old.Failure.Reason)
	require(!old.Ended() && (outbids || old.Failure == nil && !afterNoop), "%s gets a call after it was stopped", r.key)
	require(len(r.cancelAnswers) == 0 || k.rollbacks > 0, "%s gets a call after its cancellation", r.key)
	proposed := k.w.wallAt(k.w.signatureAt(attempt.Signature[:]).proposed)
	require(spec.ExpiresAt == 0 || now <= spec.ExpiresAt && !k.w.surelyPast(proposed, spec.ExpiresAt), "%s is signed after its expiry", r.key)
	require(spec.MaxFee.IsZero() || !fee.Gt(feeLeft(o)), "%s is signed above its max_fee", r.key)
	require(!isForbidden(spec), "%s is signed against policy", r.key)
	require(k.w.policy.Guard != guard || !isGuarded(spec.Call) || spec.Signer != nil, "%s is signed past the guard", r.key)
	if attempt.Kind == order.Original {
		require(k.w.maybePast(spec.NotBefore), "%s is signed before its time", r.key)
		require(k.slots[o.Slot()] == nil, "slot %v has two orders", o.Slot())
		k.slots[o.Slot()] = r
		k.auditEarlierTries(r)
		k.takeTurn(r, checked)
		k.auditAfter(r, checked)
		if other := k.overtaken(o); other != nil {
			require(false, "%s, which is %s, is signed before %s, which is %s", r.key, spec.Priority, other.key, other.order().Spec.Priority)
		}
	}
}

// hasFired reports whether a bump that was checked at this time may skip its order's trigger: the first signature is
// at most firedFor old, and as far as the stores knew, a block in which a signature found the trigger true still stood.
func (k *checker) hasFired(o *order.Order, checked time.Duration) bool {
	c, cursors := k.w.chain(o.Spec.ChainID), k.lane(order.LaneID{ChainID: o.Spec.ChainID}).cursors
	// The age is by the stores' clocks, and a holder's news is as old as its stamp may be.
	age, heard := checked-k.w.signatureAt(o.Attempts[0].Signature[:]).proposed, checked-time.Second
	return o.Spec.Trigger != nil && age <= firedFor+time.Second+2*k.w.timeError && slices.ContainsFunc(o.Attempts, func(a order.Attempt) bool {
		fired := c.blocks[a.Checked.Hash]
		for i := len(cursors) - 1; i >= 0 && fired.market.satisfies(o.Spec.Trigger); i-- {
			if cursor := c.blocks[cursors[i].Hash]; cursor == nil || cursor.Number < fired.Number || cursor.descendsFrom(fired) {
				return true
			}
			if cursors[i].at <= heard {
				break
			}
		}
		return false
	})
}

func tagOf(spec *order.Spec) string { return order.Tag(spec.Key) }
func setOf(spec *order.Spec) string { return tagOf(spec) + "/" + spec.OCO }

func consumed(b *block, o *order.Order) bool { return b.nonces[keyOf(o.Signer)] > o.Nonce }

func (k *checker) takeTurn(r *record, checked *block) {
	k.auditTurnAmongPlain(r, checked)
	k.auditTurnAmongSeats(r, checked, nil)
	spec := r.order().Spec
	if spec.OCO != "" {
		k.turns[setOf(spec)] = append(k.turns[setOf(spec)], r)
	}
	if spec.Exclusive {
		k.turns[tagOf(spec)] = append(k.turns[tagOf(spec)], r)
	}
}

// auditTurnAmongPlain holds a new try against the plain tries of its oco set and its exclusive tag.
func (k *checker) auditTurnAmongPlain(r *record, checked *block) {
	spec := r.order().Spec
	if spec.OCO != "" {
		for _, earlier := range k.turns[setOf(spec)] {
			require(earlier.order().State == order.Failed, "%s is signed while %s of its oco set is %s", r.key, earlier.key, earlier.order().State)
		}
	}
	if spec.Exclusive {
		for _, earlier := range k.turns[tagOf(spec)] {
			o := earlier.order()
			require(o.Inclusion != nil, "%s is signed while exclusive %s is in flight", r.key, earlier.key)
			require(o.Spec.ChainID != spec.ChainID || consumed(checked, o) || k.w.chain(spec.ChainID).undid(o),
				"%s is checked at a block without exclusive %s", r.key, earlier.key)
			require(k.mayFollow(o, checked, spec.ChainID), "%s follows exclusive %s, whose failure is not final", r.key, earlier.key)
		}
	}
}

func (r *record) noteStop(old *order.Order, now order.Time) {
	if old.Failure == nil && r.order().Failure != nil {
		r.stoppedAt = now
	}
}

func (k *checker) auditEnd(r *record, now order.Time) {
	o := r.order()
	if o.State == order.Confirmed {
		k.w.counts["ended: confirmed"]++
	} else {
		k.w.counts["ended: "+string(o.Failure.Reason)]++
		require(k.justified(r, now) && k.ownFailure(r, r.firstSent) || k.outwaitedUnverifiedBytes(r), "%s fails without cause: %v", r.key, *o.Failure)
	}
	if !o.HasSlot() {
		require(o.State == order.Failed, "%s confirms without a slot", r.key)
		return
	}
	if o.IsMember() {
		k.auditMembersEnd(r)
		return
	}
	c := k.w.chain(o.Spec.ChainID)
	agrees := slices.ContainsFunc(c.finals(), func(final *block) bool { return faultOfEnd(o, final) == "" })
	require(agrees, "%s ends %s %v %s", r.key, o.State, o.Failure, faultOfEnd(o, c.final))
	k.auditTurn(c, o)
	if o.Inclusion.Outcome == order.TakenByOutsideTx {
		require(k.rollbacks > 0 || o.Failure != nil && o.Failure.Reason == order.NonceTaken, "%s ends by a lost history, and none was lost: %v", r.key, o.Failure)
		return
	}
	if o.Inclusion.Hash != o.Newest().Hash {
		k.w.counts["earlier attempts that won"]++
	}
}

// faultOfEnd says how a signed order's end disagrees with a final block, if it does.
func faultOfEnd(o *order.Order, final *block) string {
	mined, taken := final.receipt(o.Signer, o.Nonce), o.State == order.Failed && o.Failure.Reason == order.NonceTaken
	if o.State == order.Failed && o.Inclusion.Outcome == order.TakenByOutsideTx && mined != nil && len(mined.list) > 0 {
		taken = true // A lost history's transaction has a mark, and is no outsider's.
	}
	switch {
	case !consumed(final, o):
		return "before its slot is final"
	case taken != (mined == nil || mined.outside && (o.FillsFence() || !mined.call.Equal(o.Call()))):
		return "and is wrong about who had its nonce"
	case taken:
	case o.Inclusion.Hash != mined.hash || o.Inclusion.Block != mined.block.BlockRef:
		return "and names another transaction or block than the chain"
	case (o.State == order.Confirmed) != (!mined.noop() && !mined.reverted),
		o.State == order.Failed && (o.Failure.Reason == order.Reverted) != mined.reverted:
		return "against the chain"
	}
	return ""
}

// justified reports whether what a failure says has happened. auditEnd holds the rest against the chain.
func (k *checker) justified(r *record, now order.Time) bool {
	o := r.order()
	switch o.Failure.Reason {
	case order.Cancelled:
		return k.first(r).cancelling
	case order.Expired:
		// A slot's no-op may have been decided under another leader, whose time was later.
		return o.Deadline != 0 && k.w.maybePast(o.Deadline+1) && (max(now, r.stoppedAt) > o.Deadline || o.HasSlot())
	case order.Superseded:
		return (r.isSuccessor() || len(o.Tries) > 0) && k.w.chain(o.Spec.ChainID).finalReorged() || k.wonInLostHistory(o.Spec) || k.wonByHand(o.Spec) || k.setIsWon(o.Spec)
	case order.DependencyFailed:
		if o.IsMember() {
			return k.prerequisiteFailed(o)
		}
		return k.lostPrerequisite(o)
	case order.Policy:
		return k.w.tradesForbidden && o.HasSlot()
	case order.FeeLimit:
		return o.HasSlot() && k.atALimit(k.at(o.Slot())) || !o.HasSlot() && k.cannotPay(o)
	case order.PreconditionFailed, order.SimulationReverted:
		return k.checkWasFalse(r)
	default:
		return o.HasSlot()
	}
}

func (k *checker) checkWasFalse(r *record) bool {
	o := r.order()
	c := k.w.chain(o.Spec.ChainID)
	if o.IsMember() {
		s := k.seatAt(r, o.Slot())
		return slices.ContainsFunc(c.finals(), func(final *block) bool {
			spentOnlyTry := o.Spec.Once && s.outcomeIn(final) == carried.UpdateFailed
			return spentOnlyTry || s.outcomeIn(final) == carried.ConditionFalse || s.outcomeIn(final) == carried.PostconditionFalse
		})
	}
	if o.HasSlot() {
		noop := o.Attempts[slices.IndexFunc(o.Attempts, func(a order.Attempt) bool { return a.Kind == order.Noop })]
		rechecked := *c.asChecked(o.Spec)
		rechecked.GasLimit, rechecked.Trigger = o.Attempts[0].Fees.Gas, nil
		for number := o.Attempts[0].Checked.Number; number <= noop.Checked.Number; number++ {
			if slices.ContainsFunc(c.atHeight[number], func(b *block) bool { return !consumed(b, o) && !b.market.permits(&rechecked) }) {
				return true
			}
		}
		return false
	}
	return o.Spec.Trigger == nil && r.ruledAt >= o.Spec.MinBlock && slices.ContainsFunc(c.atHeight[r.ruledAt], func(b *block) bool {
		return !b.market.permits(c.asChecked(o.Spec)) && slices.ContainsFunc(c.finals(), func(final *block) bool { return !k.restsOnOpenTurn(o, b, final) })
	})
}

// restsOnOpenTurn reports whether b shows an exclusive order of o's tag that a reorg could still undo.
func (k *checker) restsOnOpenTurn(o *order.Order, b, final *block) bool {
	return o.Spec.Exclusive && slices.ContainsFunc(k.turns[tagOf(o.Spec)], func(earlier *record) bool {
		e := earlier.order()
		return e.Spec.ChainID == o.Spec.ChainID && consumed(b, e) && !consumed(final, e) && !b.precedes(e)
	})
}

// precedes reports whether an order was signed only after b, for a nonce that b had used without a transaction, as a delegation does.
func (b *block) precedes(o *order.Order) bool {
	return b.receipt(o.Signer, o.Nonce) == nil && o.Attempts[0].Checked.Number >= b.Number
}
