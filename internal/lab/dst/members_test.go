package dst

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// These rules hold what the ledger says of carriers and their members against what seats_test.go knows.

// withSignatures returns a member as it would be if it kept its carrier's signatures, by which the checker knows attempts.
func (k *checker) withSignatures(o *order.Order) *order.Order {
	if !o.IsMember() {
		return o
	}
	whole := *o
	whole.Attempts = slices.Clone(o.Attempts)
	for i := range whole.Attempts {
		whole.Attempts[i].Signature = k.byHash[whole.Attempts[i].Hash]
	}
	return &whole
}

// seatAt returns a key's seat in the carrier that the journal has in a slot.
func (k *checker) seatAt(r *record, slot order.Slot) *seat {
	held := k.at(slot)
	require(held != nil && held.IsCarrier(), "%s is a member at %v, which holds no carrier", r.key, slot)
	carrier := k.carrierOf(slot, &held.Attempts[0])
	i := slices.IndexFunc(r.seats, func(s *seat) bool { return s.carrier == carrier })
	require(i >= 0, "%s is not in the carrier at %v", r.key, slot)
	return r.seats[i]
}

// auditCarrier takes each change of a carrier.
func (k *checker) auditCarrier(r *record, old *order.Order, now order.Time) {
	o, c := r.order(), k.w.chain(r.order().Spec.ChainID)
	require(len(r.sent) == 0 && o.HasSlot() && len(o.Tries) == 0 && o.Spec.Equal(old.Spec), "%s is more than one try of one call", r.key)
	if !old.HasSlot() {
		require(k.slots[o.Slot()] == nil && o.Attempts[0].Kind == order.Original, "slot %v has two orders", o.Slot())
		k.slots[o.Slot()] = r
		if k.carrierOf(o.Slot(), &o.Attempts[0]) == nil {
			k.noteCarrier(o)
		}
	} else {
		require(o.Slot() == old.Slot() && slices.Equal(o.Attempts[:len(old.Attempts)], old.Attempts), "%s changes its slot or its attempts", r.key)
	}
	if len(o.Attempts) > len(old.Attempts) {
		attempt := o.Newest()
		k.w.logf("%s gets a %s %.4x with %+v, checked at block %d", r.key, attempt.Kind, attempt.Hash[:], attempt.Fees, attempt.Checked.Number)
		k.w.counts["carriers' attempts: "+attempt.Kind.String()]++
		if attempt.Kind == order.Noop && old.Newest().Kind != order.Noop && !o.Ended() {
			k.auditCarriersNoop(r, now)
		}
		if attempt.Kind == order.FeeBump {
			k.auditCarriersBump(o)
		}
		if attempt.Kind != order.Noop {
			k.auditBudgets(o)
		}
	}
	if o.Ended() && !old.Ended() {
		k.open--
		agrees := slices.ContainsFunc(c.finals(), func(final *block) bool { return faultOfEnd(o, final) == "" })
		require(agrees, "%s ends %s %v %s", r.key, o.State, o.Failure, faultOfEnd(o, c.final))
	}
}

// auditCarriersNoop requires the trouble that any call's no-op needs, or a member that should no longer run.
func (k *checker) auditCarriersNoop(r *record, now order.Time) {
	o := r.order()
	require(o.Failure != nil, "%s gets a no-op for no reason", r.key)
	carrier := k.carrierOf(o.Slot(), &o.Attempts[0])
	unwanted := slices.ContainsFunc(carrier.seats, func(s *seat) bool {
		member := k.record(s.spec.Key)
		return member.cancelling || k.w.venue.hasDisowned(s.spec) || s.wasBarred || k.setIsWon(s.spec) || k.setIsWon(member.order().Spec)
	})
	useless := !slices.ContainsFunc(carrier.seats, func(s *seat) bool {
		stopped := func(was *order.Order) bool {
			return (was.Failure != nil || was.Ended()) && slices.Contains(slotsOf(was), carrier.slot)
		}
		return !s.voidIn(carrier.chain.head) && !slices.ContainsFunc(k.record(s.spec.Key).versions, stopped)
	})
	if unwanted || useless {
		k.w.counts["carriers' no-ops: "+string(o.Failure.Reason)]++
		return
	}
	k.auditNoop(r, now)
}

// setIsWon reports whether an order of a spec's oco set has confirmed.
func (k *checker) setIsWon(spec *order.Spec) bool {
	confirmed := func(r *record) bool { return r.order() != nil && r.order().State == order.Confirmed }
	return spec.OCO != "" && (slices.ContainsFunc(k.turns[setOf(spec)], confirmed) ||
		slices.ContainsFunc(k.groupSeats[setOf(spec)], func(s *seat) bool { return slices.ContainsFunc(s.carrier.chain.finals(), s.ranIn) }))
}

// auditMember takes each change of an order whose try is, or was, in a carrier.
func (k *checker) auditMember(r *record, old *order.Order, now order.Time) {
	o := r.order()
	require(!old.OwnsSlot() && !o.OwnsSlot() || k.w.chain(o.Spec.ChainID).finalReorged(), "%s changes its route within a try", r.key)
	for _, slot := range slotsOf(old) {
		// A long list sums up its oldest tries, once those are final.
		summed := o.Forgotten != nil && o.Forgotten != old.Forgotten && len(o.Tries) >= 32 && k.w.chain(slot.Lane.ChainID).final.nonces[keyOf(slot.Lane.Signer)] > slot.Nonce
		require(summed || slices.Contains(slotsOf(o), slot), "%s forgets its try at %v", r.key, slot)
	}
	if o.IsMember() && !slices.Contains(slotsOf(old), o.Slot()) {
		k.auditCarried(r, old, now)
	}
	if old.IsMember() && !o.HasSlot() {
		k.w.counts["members' tries given up"]++
	}
}

// auditCarried takes the change by which an order gets a seat. It asks all that auditAttempt does of a plain original.
func (k *checker) auditCarried(r *record, old *order.Order, now order.Time) {
	o := r.order()
	spec, attempt, c := o.Spec, &o.Attempts[0], k.w.chain(o.Spec.ChainID)
	carrier := k.carrierOf(o.Slot(), attempt)
	require(carrier != nil && o.Seat.Members == len(carrier.seats), "%s is a member of no carrier", r.key)
	s, signed, checked := k.takeSeat(r, carrier, o.Seat.Place), carrier.original, c.blocks[attempt.RestsOn().Hash]
	given := *signed.check.members[s.place]
	given.MaxFee = spec.MaxFee // A lane is given what earlier tries have left of it.
	require(given.Equal(spec), "%s is carried on the check of other content", r.key)
	require(o.Call().Equal(s.call()), "%s shows other bytes than its carrier has", r.key)
	require(checked.Number >= spec.MinBlock, "%s is checked before its min_block", r.key)
	require(s.passesAt(checked), "%s is carried, though its check is false at block %d, where the price is %d: %+v", r.key, checked.Number, checked.market.price, *spec)
	require(!old.Ended() && old.Failure == nil, "%s is carried after it was stopped", r.key)
	require(len(r.cancelAnswers) == 0 || k.rollbacks > 0, "%s is carried after its cancellation", r.key)
	require(!r.unreplayed, "%s is carried, though nobody has replayed it", r.key)
	require(spec.ExpiresAt == 0 || now <= spec.ExpiresAt && !k.w.surelyPast(k.w.wallAt(signed.proposed), spec.ExpiresAt), "%s is carried after its expiry", r.key)
	require(k.w.maybePast(spec.NotBefore), "%s is carried before its time", r.key)
	require(!isForbidden(spec) && isGuarded(spec.Call), "%s is carried against policy", r.key)
	require(!spec.Once || len(o.Tries) == 0, "%s is to have one try, and gets another", r.key)
	k.auditPlainTries(r)
	k.auditTurnAmongPlain(r, checked)
	k.auditTurnAmongSeats(r, checked, s)
	k.auditCarriedAfter(r, checked, s)
	if other := k.overtaken(o); other != nil {
		require(false, "%s, which is %s, is carried before %s, which is %s", r.key, spec.Priority, other.key, other.order().Spec.Priority)
	}
}

// passesAt reports whether a member's check is true on a block: alone, or behind the others of its carrier.
func (s *seat) passesAt(b *block) bool {
	asCarried := *s.spec
	if asCarried.GasLimit != 0 {
		asCarried.GasLimit += plainGas
	}
	run, _ := b.carry(s.carrier.slot.Lane.Signer, s.carrier.call, simulationGas, false)
	return b.market.permits(&asCarried) || !run.reverted && run.served[s.place].met.permits(&asCarried)
}

// auditTurnAmongSeats holds a new try, which is plain if s is nil, against the carried tries of its oco set and its exclusive tag.
func (k *checker) auditTurnAmongSeats(r *record, checked *block, s *seat) {
	o := r.order()
	if o.Spec.OCO != "" && s == nil {
		k.auditNoSeatLeft(r, k.groupSeats[setOf(o.Spec)], "is signed")
	}
	if !o.Spec.Exclusive {
		return
	}
	tag, c := tagOf(o.Spec), k.w.chain(o.Spec.ChainID)
	for _, earlier := range k.groupSeats[tag] {
		on := earlier.carrier.chain
		// One that a reorg has undone keeps its turn, if those behind it need its ticket.
		isBehind := s != nil && on == c && k.needs(earlier, s.Ticket)
		if earlier.spec.Key == r.key || isBehind || earlier.void() || k.unknownYet(earlier) || slices.ContainsFunc(on.finals(), earlier.ranIn) {
			continue
		}
		require(on == c && checked.tickets[earlier.Ticket] || on != c && hadSucceeded(k.record(earlier.spec.Key).order()),
			"%s is signed while exclusive %s can run, and has not", r.key, earlier.spec.Key)
		require(on != c || k.follows(o.Slot(), s, earlier.Ticket, tag), "a reorg could put %s before exclusive %s", r.key, earlier.spec.Key)
	}
	if s != nil {
		k.groupSeats[tag] = append(k.groupSeats[tag], s)
	}
}

// needs reports whether an exclusive member names a ticket as its prerequisite, itself or through others of its tag.
func (k *checker) needs(s *seat, ticket carried.Ticket) bool {
	between := slices.DeleteFunc(slices.Clone(k.groupSeats[tagOf(s.spec)]), func(other *seat) bool { return other.Ticket != s.Prerequisite })
	return s.Prerequisite == ticket || len(between) > 0 && !slices.ContainsFunc(between, func(other *seat) bool { return !other.void() && !k.needs(other, ticket) })
}

// follows reports whether a try in a slot, which is plain if s is nil, can never run ahead of a ticket's use.
func (k *checker) follows(slot order.Slot, s *seat, ticket carried.Ticket, tag string) bool {
	all := func(ticket carried.Ticket, holds func(*seat) bool) bool {
		return !slices.ContainsFunc(k.groupSeats[tag], func(other *seat) bool { return other.Ticket == ticket && !other.void() && !holds(other) })
	}
	aheadInLane := func(other *seat) bool {
		return other.carrier.slot.Lane == slot.Lane && other.carrier.slot.Nonce <= slot.Nonce
	}
	if all(ticket, aheadInLane) {
		return true
	}
	if s == nil || s.Prerequisite == noTicket {
		return false
	}
	isOfTag := slices.ContainsFunc(k.groupSeats[tag], func(other *seat) bool { return other.Ticket == s.Prerequisite })
	return s.Prerequisite == ticket || isOfTag && all(s.Prerequisite, func(between *seat) bool { return k.follows(between.carrier.slot, between, ticket, tag) })
}

// auditCarriedAfter requires that a member cannot run without the order that it is to follow.
func (k *checker) auditCarriedAfter(r *record, checked *block, s *seat) {
	if s.spec.After == "" {
		return
	}
	if k.ticketOwners[s.Prerequisite] == s.spec.After || k.ticketOwners[s.second()] == s.spec.After {
		k.w.counts["carried on a prerequisite's ticket"]++
		return
	}
	k.auditAfter(r, checked)
	require(k.record(s.spec.After).order().State == order.Confirmed, "%s is carried without the ticket of %s, which is not final", r.key, s.spec.After)
}

// faultOfTry is faultOfEnd for a plain order or a member.
func (k *checker) faultOfTry(o *order.Order, final *block) string {
	if o.IsMember() {
		return faultOfSeat(k.seatAt(k.record(o.Spec.Key), o.Slot()), o.Inclusion, final)
	}
	return faultOfEnd(o, final)
}

// faultOfSeat says how what an order shows of a carried try disagrees with a final block, if it does.
func faultOfSeat(s *seat, shown *order.Inclusion, final *block) string {
	slot := s.carrier.slot
	mined, outcome := final.receipt(slot.Lane.Signer, slot.Nonce), s.outcomeIn(final)
	switch {
	case shown == nil || shown.Outcome == 0:
		return ""
	case final.nonces[keyOf(slot.Lane.Signer)] <= slot.Nonce:
		if s.voidIn(final) && shown.Outcome != order.CallSucceeded && shown.Outcome != order.CallReverted {
			return ""
		}
		return "before its slot is final"
	case shown.Outcome == order.TakenByOutsideTx:
		if outcome != carried.Succeeded && (mined == nil || mined.outside) {
			return ""
		}
		return "and is wrong about who had its nonce"
	case mined == nil || shown.Hash != mined.hash || shown.Block != mined.block.BlockRef:
		return "and names another transaction or block than the chain"
	case (shown.Outcome == order.CallSucceeded) != (outcome == carried.Succeeded), (shown.Outcome == order.NoopMined) != mined.noop(),
		(shown.Outcome == order.CallReverted) != (outcome == carried.Reverted):
		return "against the chain, where its outcome is " + outcome.String()
	case outcome != carried.None && (shown.Record == nil || carried.Outcome(shown.Record.Outcome) != s.meaningOf(mined.served[s.place].Record)):
		return "with another record than the guard's"
	case outcome != carried.None && shown.GasUsed != mined.served[s.place].GasUsed:
		return "with gas that it cannot have used"
	}
	return ""
}

// auditMembersEnd takes an order that has just ended in a carrier.
func (k *checker) auditMembersEnd(r *record) {
	o := r.order()
	s := k.seatAt(r, o.Slot())
	c := s.carrier.chain
	require(o.State == order.Failed || hadSucceeded(o) && s.spec.Equal(o.Spec), "%s confirms, and shows no success, or another revision than ran", r.key)
	require(o.State == order.Failed || o.Call().Equal(s.call()), "%s confirms, and shows other bytes than ran", r.key)
	agrees := slices.ContainsFunc(c.finals(), func(final *block) bool { return faultOfSeat(s, o.Inclusion, final) == "" })
	require(agrees, "%s ends %s %v %s", r.key, o.State, o.Failure, faultOfSeat(s, o.Inclusion, c.final))
	require(o.Dependency != order.OutOfTurn || c.finalReorged(), "%s is guarded, and says that it ran out of turn", r.key)
}

// failedByItself reports whether a carried try's call failed for no fault of the members ahead of it.
func (s *seat) failedByItself(final *block) bool {
	if !s.outcomeIn(final).Called() || s.ranIn(final) {
		return false
	}
	served := s.carrier.receiptIn(final).served
	alone := served[0].met
	_, runs := alone.execute(s.call(), s.Call.Gas+plainGas, true)
	return served[0].met == served[s.place].met || !runs || !served[0].met.leavesTrue(s.spec)
}

// auditMembersCause takes an order that has just failed in a carrier. No other member, and no skip, may be the cause.
func (k *checker) auditMembersCause(r *record) {
	o := r.order()
	s := k.seatAt(r, o.Slot())
	c := s.carrier.chain
	reason := o.Failure.Reason
	if reason == order.PreconditionFailed && s.outcomeIn(c.final).Called() { // A call that a postcondition has undone counts as a revert.
		reason = order.Reverted
	}
	switch reason {
	case order.Cancelled, order.Expired, order.Superseded, order.DependencyFailed: // justified has judged these.
	case order.NonceTaken:
		require(o.Inclusion != nil && o.Inclusion.Outcome == order.TakenByOutsideTx, "%s fails, though nobody took its nonce", r.key)
	case order.Reverted:
		require(slices.ContainsFunc(c.finals(), s.failedByItself) || o.Spec.Once && s.outcomeIn(c.final).Called(), "%s ends by a revert that is not its own", r.key)
		reverts := count(r.seats, func(s *seat) bool { return s.failedByItself(s.carrier.chain.final) })
		barred := r.cancelling || o.Deadline != 0 && k.w.maybePast(o.Deadline) || k.setIsWon(o.Spec) || !o.Spec.MaxFee.IsZero() || c.finalReorged()
		require(reverts > retriesOf(o.Spec) || barred, "%s ends by a revert, though it may try again", r.key)
	default:
		unmined := count(r.seats, func(s *seat) bool { return s.carrier.receiptIn(s.carrier.chain.final) == nil })
		require(o.Spec.Once || unmined > rearmsOf(o.Spec) || c.finalReorged(), "%s fails for no cause of its own: %v", r.key, o.Failure)
		require(len(s.carrier.seats) == 1 || c.finalReorged(), "%s has spent its last try among others: %v", r.key, o.Failure)
	}
}

func rearmsOf(spec *order.Spec) int {
	if spec.Rearm == 0 && !spec.NoRearm {
		return defaultRearm
	}
	return int(spec.Rearm)
}

// auditCarriages holds all that the orders show of each carrier against the chain, once everything has ended.
func (k *checker) auditCarriages() {
	for _, r := range k.records {
		if o := r.order(); o != nil && o.IsCarrier() && !k.w.chain(o.Spec.ChainID).finalReorged() {
			k.auditShares(o, k.carrierOf(o.Slot(), &o.Attempts[0]))
		}
	}
}

// auditShares requires the members' shares and the carrier's own to add up to what was paid. Its own is only what would pass a max_fee,
// or fall to a try that was void before the carrier's nonce was final.
func (k *checker) auditShares(o *order.Order, carrier *carrierRecord) {
	var sum, forUpdates uint64
	unshownUpdates := updateFeeOf(o.Inclusion) // It counts only if a try has lapsed.
	capped, adopted, final := false, false, carrier.chain.final
	for place, s := range carrier.seats {
		require(s != nil, "no order has place %d of %s", place, o.Spec.Key)
		m := k.record(s.spec.Key).order()
		summed := m.Forgotten != nil && !slices.Contains(slotsOf(m), carrier.slot)
		if m.Adoption != nil || summed { // It shows the transaction of a lost history instead, or only a sum of its oldest tries.
			adopted = true
			continue
		}
		require(slices.Contains(slotsOf(m), carrier.slot), "%s does not show its try at %v", s.spec.Key, carrier.slot)
		shown := m.Inclusion
		if i := m.TryIn(carrier.slot); i >= 0 {
			shown = &m.Tries[i].Inclusion
			require(!m.Tries[i].Open, "%s shows its try at %v as open", s.spec.Key, carrier.slot)
			if m.Tries[i].Seat.Lapsed {
				require(!s.ranIn(final) && shown.Outcome == 0, "the try of %s at %v has lapsed, and ran or shows an outcome", s.spec.Key, carrier.slot)
				capped, forUpdates = true, forUpdates+unshownUpdates
				unshownUpdates = 0
				continue
			}
		}
		require(shown != nil && shown.Outcome != 0, "%s does not show what became of its try at %v", s.spec.Key, carrier.slot)
		require(faultOfSeat(s, shown, final) == "", "the try of %s at %v ends %s", s.spec.Key, carrier.slot, faultOfSeat(s, shown, final))
		limited := !s.spec.MaxFee.IsZero()
		require(!limited || shown.Outcome == order.NoopMined || !shown.Fee.Gt(&s.spec.MaxFee), "the share of %s passes its max_fee", s.spec.Key)
		sum, capped = sum+shown.Fee.Uint64(), capped || limited
		forUpdates += s.auditUpdateFee(shown)
	}
	paid := updateFee * uint64(len(carrier.paidUpdates()))
	require(forUpdates == paid || adopted && forUpdates < paid, "the members of %s show %d wei for updates, and it paid %d", o.Spec.Key, forUpdates, paid)
	if mined := final.receipt(o.Signer, o.Nonce); mined != nil && !mined.outside {
		if own := o.Inclusion.Unshared; own != nil && (capped || adopted) {
			sum += own.Uint64()
		}
		require(sum == mined.fee || adopted && sum < mined.fee, "the shares of %s add up to %d wei, and it paid %d", o.Spec.Key, sum, mined.fee)
	}
}

// auditReplacement takes the answer that a spec is saved. Unless that shows an open try, or one that has run, no earlier revision may ever run.
func (k *checker) auditReplacement(r *record, spec *order.Spec, shown *order.Order) {
	showsEarlier := shown.IsMember() && shown.State >= order.Included && shown.Spec.Revision < spec.Revision && shown.Revised != nil
	if hasOpenTry(shown) || showsEarlier {
		k.w.counts["revisions beside an open try"]++
		return
	}
	r.replacing = append(r.replacing, spec)
	earlier := slices.DeleteFunc(slices.Clone(r.seats), func(s *seat) bool { return s.spec.Revision >= spec.Revision })
	k.auditNoSeatLeft(r, earlier, "is answered as replaced")
}

func hasOpenTry(o *order.Order) bool {
	return slices.ContainsFunc(o.Tries, func(try order.Try) bool { return try.Open })
}

// inDecidingTry returns a record as it would be if its order showed the carried try for which it has failed. That may have been listed meanwhile.
// If it failed a check while it was unsigned, it shows none, though it has since waited for an earlier one.
func inDecidingTry(r *record) *record {
	o := r.order()
	showing := func(shown *order.Order) *record {
		as := *r
		as.versions = append(slices.Clone(r.versions), shown)
		return &as
	}
	if o.Failure == nil || len(r.seats) == 0 {
		return r
	}
	if slices.Contains(r.rulings, *o.Failure) && !o.OwnsSlot() {
		unsigned := *o
		unsigned.Attempts, unsigned.Seat, unsigned.Inclusion = nil, nil, nil
		return showing(&unsigned)
	}
	for i, try := range slices.Backward(o.Tries) {
		stoppedByAnother := o.Failure.Reason == order.Reverted && try.Inclusion.Outcome == order.NoopMined
		if o.HasSlot() || try.Seat == nil || try.Failure != *o.Failure || stoppedByAnother {
			continue
		}
		shown := *o
		shown.Signer, shown.Nonce, shown.Attempts, shown.Seat, shown.Inclusion = try.Slot.Lane.Signer, try.Slot.Nonce, try.Attempts, try.Seat, &try.Inclusion
		shown.Tries = slices.Delete(slices.Clone(o.Tries), i, i+1)
		return showing(&shown)
	}
	return r
}

func showsOpenTryOf(o *order.Order, spec *order.Spec) bool {
	return slices.ContainsFunc(o.Tries, func(try order.Try) bool { return try.Open && try.Terms != nil && try.Terms.Spec.Equal(spec) })
}
