package audit

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// A try in a carrier is held to the rules of a plain one. This file has what takes the place of those that its ticket lifts,
// and what only a guard promises.

const (
	// listedSkips is how many skipped tries an order lists, as the manual has it.
	listedSkips = 32
	// copiedBytes is the most that a guard copies of a revert's data.
	copiedBytes = 256
)

func (s *story) isMember() bool { return s.signed() && s.last.Seat != nil }

// wasCarried reports whether any of the tries that it shows is in a carrier.
func (v *view) wasCarried() bool {
	return v != nil && (v.Seat != nil || slices.ContainsFunc(v.Tries, func(try view) bool { return try.Seat != nil }))
}

// member returns a try as the chain received it in its carrier, or nil if it never did.
func (s *story) member() *carried.Member {
	for _, seen := range s.sightings {
		if s.isMember() && seen.carrier != nil && s.last.Seat.Place < uint64(len(seen.carrier.Members)) {
			return &seen.carrier.Members[s.last.Seat.Place]
		}
	}
	return nil
}

// asMember narrows a carrier's receipt to one of its members.
func (r receipt) asMember(seat *seat) receipt {
	r.record = &carried.Record{Outcome: carried.NotReached}
	if seat.Place < uint64(len(r.records)) {
		r.record = &r.records[seat.Place]
	}
	r.succeeded, r.reverted = r.record.Outcome == carried.Succeeded, r.record.Outcome == carried.Reverted
	r.gasUsed = uint64(float64(r.gasUsed) * float64(seat.Share) / float64(r.paid)) // checkCarrier sees to it that the shares add up.
	return r
}

// calledInVain reports whether a call reverted, or was undone by a postcondition.
func (r receipt) calledInVain() bool {
	return r.reverted || r.record != nil && r.record.Outcome.Called() && !r.succeeded
}

// checkMember checks that the guard was told just what the client wrote, and that the try shows what the guard then did.
func (j *judge) checkMember(s *story) {
	j.book(s)
	if s.spec.Signer != (common.Address{}) {
		j.violate(wrongSigner, s.key, "it named its signer, and was sent through the guard")
	}
	for _, seen := range s.sightings {
		if !seen.noop && (seen.carrier == nil || seen.carrier.guard != s.last.Seat.Guard || s.member() == nil) {
			j.violate(wrongCall, s.key, "%s is no carrier to %s with its place", seen.hash, s.last.Seat.Guard)
		}
	}
	if m := s.member(); m != nil {
		j.checkTerms(s, m)
	}
	r, isNoop, own := s.mined()
	if !own || isNoop {
		return
	}
	if r.succeeded {
		j.checkTrade(s, r.at)
	}
	if s.last.State.ended() && !s.lapsed() {
		j.checkRecord(s, &r)
		j.checkFee(s, s.last.Seat.Share)
		j.checkWholeCost(s)
	}
}

func (j *judge) checkTerms(s *story, m *carried.Member) {
	q := s.spec
	same := func(sent carried.Condition, c condition) bool {
		data := bytes.Equal(sent.Data, c.Data) || c.Append != feed{} && bytes.HasPrefix(sent.Data, c.Data)
		return data && sent.To == c.To && sent.Word == uint64(c.Word) && sent.Op() == c.Op && sent.Signed == c.Signed && sent.Bound == c.Value &&
			(c.ViewGas == 0 || sent.Gas == uint64(c.ViewGas))
	}
	switch {
	case identify(m.Call.To, m.Call.Value, m.Call.Data) != s.call() || q.GasLimit != 0 && m.Call.Gas != q.GasLimit:
		j.violate(wrongCall, s.key, "its carrier at %s does not hold the call of revision %d", s.last.slot(), q.Revision)
	case !slices.EqualFunc(s.ownConditions(m), q.conditionsBefore(false), same) || !slices.EqualFunc(m.Postconditions, q.Postconditions, same):
		j.violate(notGuarded, s.key, "its carrier at %s does not hold its conditions", s.last.slot())
	case m.Needs != 0 && !q.fetches():
		j.violate(wrongCall, s.key, "it names no source, and its carrier at %s makes it depend on an update call", s.last.slot())
	case q.ExpiresAt != 0 && m.Until > uint64(q.ExpiresAt/int64(time.Second)):
		j.violate(outsideItsTime, s.key, "its carrier at %s could run it after its expiry at %s", s.last.slot(), clock(q.ExpiresAt))
	case (q.OCO == "") != (m.Set == carried.Ticket{}):
		j.violate(ocoBroken, s.key, "its oco set is %q, and its carrier at %s names the set %x", q.OCO, s.last.slot(), m.Set)
	}
}

// checkTrade works out the conditions of a member that has run. The history shows only what whole blocks left, so it
// takes those on prices, which no trade moves, unless the block moved them twice.
func (j *judge) checkTrade(s *story, at place) {
	b := &s.chain.blocks[at]
	for _, c := range slices.Concat(s.spec.Trigger, s.spec.Preconditions, s.spec.Postconditions) {
		one := []condition{c}
		if shapedLike(c.Data, priceCall) && b.moves <= 1 && s.holds(one, at) == isFalse && s.holds(one, s.chain.path[b.number-1]) == isFalse {
			j.violate(notGuarded, s.key, "it ran in block %d of chain %d, where a condition was false throughout", b.number, s.chain.ID)
		}
	}
}

func (j *judge) checkRecord(s *story, r *receipt) {
	shown, want := s.last.Seat, seat{Outcome: "skipped", SkipReason: strings.ReplaceAll(r.record.Outcome.String(), " ", "_")}
	switch {
	case r.succeeded:
		want = seat{Outcome: "succeeded"}
	case r.reverted && len(r.record.Data) < copiedBytes:
		want = seat{Outcome: "reverted", RevertData: r.record.Data}
	case r.reverted:
		want = seat{Outcome: "reverted"}
	}
	if shown.Outcome != want.Outcome || shown.SkipReason != want.SkipReason || !bytes.Equal(shown.RevertData, want.RevertData) || shown.GasUsed != r.record.GasUsed ||
		s.last.TxHash != r.hash || s.last.Block != s.chain.blocks[r.at].number {
		j.violate(falseRecord, s.key, "it shows %s %s %x with %d gas in %s, and the guard logged %s %x with %d gas in %s",
			shown.Outcome, shown.SkipReason, shown.RevertData, shown.GasUsed, s.last.TxHash, r.record.Outcome, r.record.Data, r.record.GasUsed, r.hash)
	}
}

// sharesTicket reports whether two tries name one ticket of one guard. One that no chain has received can run nothing.
func sharesTicket(a, b *story, ofA, ofB func(*carried.Member) carried.Ticket) bool {
	if !a.isMember() || !b.isMember() || a.chain != b.chain || a.last.Seat.Guard != b.last.Seat.Guard {
		return false
	}
	return a.member() == nil || b.member() == nil || ofA(a.member()) == ofB(b.member())
}

func ownTicket(m *carried.Member) carried.Ticket    { return m.Ticket }
func setTicket(m *carried.Member) carried.Ticket    { return m.Set }
func neededTicket(m *carried.Member) carried.Ticket { return m.Prerequisite }

// needs reports whether the guard skips a try unless another order, which may be nil, has run.
func (s *story) needs(other *story) bool {
	return other != nil && slices.ContainsFunc(other.allTries(), func(try *story) bool {
		return sharesTicket(s, try, neededTicket, ownTicket) || sharesTicket(s, try, s.secondTicket, ownTicket)
	})
}

func (s *story) ownConditions(m *carried.Member) []carried.Condition {
	if s.spec.After == "" || !s.spec.Exclusive {
		return m.Conditions
	}
	own, _ := m.Split(s.last.Seat.Guard)
	return own
}

func (s *story) secondTicket(m *carried.Member) carried.Ticket {
	_, second := m.Split(s.last.Seat.Guard)
	return second
}

// checkCarriedTries is checkTries for an order that has been in a carrier, whose tries need not come one after another.
func (j *judge) checkCarriedTries(s *story, facts *Order, tag []*story) {
	j.forgetful[s.key] = len(s.earlier) >= listedSkips
	if s.last.State.ended() && s.last.hasOpenTry() {
		j.violate(endedEarly, s.key, "it is %s, and says that a try can still run", s.last.State)
	}
	for _, try := range s.earlier {
		try.prerequisite = s.prerequisite
		if j.checkSlot(try, facts) {
			j.checkVoid(try, tag)
		}
	}
	tries := slices.DeleteFunc(s.allTries(), func(try *story) bool { return !try.inLane() })
	slices.SortStableFunc(tries, func(a, b *story) int { return cmp.Compare(a.last.Attempts[0].SignedAt, b.last.Attempts[0].SignedAt) })
	for i, later := range tries {
		for _, earlier := range tries[:i] {
			if !sharesTicket(earlier, later, ownTicket, ownTicket) {
				j.checkApart(earlier, later)
			}
		}
		if i > 0 && !j.allowsAnother(later, tries[:i]) {
			j.violate(secondSlot, s.key, "it had try %d, which its terms forbid", i+1)
		}
		if s.last.State == failed && later.finalAt() > s.endedBy {
			j.violate(endedEarly, s.key, "it had failed by %s, and its try at %s was final at %s", clock(s.endedBy), later.last.slot(), clock(later.finalAt()))
		}
	}
	for _, e := range s.replies {
		j.checkAnswer(s, e, tries)
	}
}

// allowsAnother reports whether an order's terms allow a try after some others. A skip, a revert behind other members, and a no-op
// that another member may have caused, count against nothing. Nor does a block that Kestrel may not have heard of, since a try may be given up unmined.
func (j *judge) allowsAnother(later *story, tries []*story) bool {
	reverts, noops := 0, 0
	q, signed := later.spec, later.last.Attempts[0].SignedAt
	heard := signed - j.slack(signed) - j.staleLimit(later.chain)
	for _, try := range tries {
		r, isNoop, own := try.mined()
		switch {
		case !own || try.chain.blocks[r.at].made > heard || try.spec.Revision != q.Revision || try.last.Reason == "fenced":
		case r.calledInVain() && (!try.isMember() || try.last.Seat.Place == 0):
			reverts++
		case isNoop && try.last.Reason != "delayed" && (!try.isMember() || try.last.Seat.Size == 1):
			noops++
		}
	}
	spent := q.Once && tries[len(tries)-1].spec.Once
	return !spent && reverts <= later.retries() && noops <= q.rearms()
}

// checkAnswer checks that no try followed the answer to a cancellation, and that none of an earlier revision ran unless the answer to a later one said that it might.
func (j *judge) checkAnswer(s *story, e *entry, tries []*story) {
	if e.View == nil || !succeeded(e.Status) {
		return
	}
	if e.Kind == cancelled && e.View.triesBegun() < len(tries) && !j.forgetful[s.key] {
		j.violate(ranAfterCancel, s.key, "it was cancelled at %s with %d tries, and had %d", clock(e.End), e.View.triesBegun(), len(tries))
	}
	if e.Kind != submitted || e.View.hasOpenTry() {
		return
	}
	for _, try := range tries {
		if try.spec.Revision < e.View.Revision && try.finalAt() > e.End+int64(j.Setup.ClockError) {
			j.violate(endedEarly, s.key, "revision %d was said to replace the others at %s, while its try at %s could run", e.View.Revision, clock(e.End), try.last.slot())
		}
	}
}

func (v *view) hasOpenTry() bool {
	return slices.ContainsFunc(v.Tries, func(try view) bool { return !try.State.ended() })
}

func (v *view) triesBegun() int { return len(v.Tries) + min(len(v.Attempts), 1) }

// objectToSkip returns why a try that the guard skipped, or undid, does not bear out its reason, or "".
func (j *judge) objectToSkip(s *story, outcome carried.Outcome) string {
	reason := map[carried.Outcome]string{
		carried.NoCode: "simulation_reverted", carried.Refused: "policy", carried.SetWon: "superseded",
		carried.UpdateFailed: "precondition_failed", carried.ConditionFalse: "precondition_failed", carried.ConditionUnread: "precondition_failed",
		carried.PostconditionFalse: "precondition_failed", carried.PostconditionUnread: "precondition_failed",
	}[outcome]
	return unless(s.last.Reason == cmp.Or(reason, "delayed"), "the guard logged "+outcome.String())
}

// checkMembersCause is checkOwnCause for an order that has failed in a carrier. Neither a skip nor another member may be the cause.
func (j *judge) checkMembersCause(s *story, tag []*story) {
	reverts, noops := 0, 0
	for _, try := range s.allTries() {
		if r, isNoop, own := try.mined(); !own || isNoop && try.last.Reason != "delayed" {
			noops++
		} else if !isNoop && r.calledInVain() && (!try.isMember() || try.last.Seat.Place == 0) {
			reverts++
		}
	}
	reason := s.last.Reason
	if r, _, _ := s.mined(); reason == "precondition_failed" && r.calledInVain() {
		reason = "reverted"
	}
	switch {
	case s.spec.Once, slices.Contains(ownCauses, reason), reason == "nonce_taken":
	case reason == "dependency_failed" && s.prerequisite.failedBy(s.endedBy+j.slack(s.endedBy)):
	case reason == "reverted" && s.last.Seat.Place > 0:
		j.violate(harmed, s.key, "it ended by a revert behind %d other members", s.last.Seat.Place)
	case reason == "reverted" && (reverts > s.retries() || j.barredFromRetry(s, tag)):
	case slices.Contains(carriersTroubles, reason) && s.last.Seat.Size > 1:
		j.violate(harmed, s.key, "it ended with %s in a carrier of %d", reason, s.last.Seat.Size)
	case reason != "reverted" && noops > s.spec.rearms():
	default:
		j.violate(lostOrder, s.key, "it failed with %s after %d tries, and was owed another", reason, len(s.earlier)+1)
	}
}

// checkSeatViews is checkTryView for an order that has been in a carrier. It may show any of its open tries as the current one.
func (j *judge) checkSeatViews(s *story, e *entry) {
	lasts := append(slices.Clip(s.last.Tries), *s.last)
	for _, v := range append(slices.Clip(e.View.Tries), *e.View) {
		i := slices.IndexFunc(lasts, func(last view) bool {
			return len(last.Attempts) > 0 && last.lane() == v.lane() && last.Nonce == v.Nonce
		})
		switch {
		case len(v.Attempts) == 0, i < 0 && len(s.last.Tries) >= listedSkips:
		case i < 0:
			j.violate(secondSlot, s.key, "it showed a try at %s, and then did not", v.slot())
		case len(v.Attempts) > len(lasts[i].Attempts) && lasts[i].State.ended() || !samePrefix(v.Attempts, lasts[i].Attempts):
			j.violate(journalChanged, s.key, "the attempts shown at %s are not among its last ones", clock(e.End))
		}
	}
}

// checkCarriedTurn is checkExclusive for two tries on one chain, of which one is in a carrier. The one that was signed later must have been
// checked behind the other's success, or else have waited until the other was final.
func (j *judge) checkCarriedTurn(a, b *story) {
	first, second := cmp.Or(a.whole, a), cmp.Or(b.whole, b)
	sees := func(try, order *story) bool {
		at, exists := try.chain.byHash[try.last.Attempts[0].CheckedHash]
		return !exists || slices.ContainsFunc(try.chain.effects[perps.KeyHash(order.key)], func(ran place) bool { return try.chain.leadsTo(ran, at) })
	}
	waited := func(later, earlier *story) bool {
		return later.arrived() >= earlier.finalAt()-int64(j.Setup.ClockError)
	}
	if first != second && !waited(a, b) && !waited(b, a) && !sees(a, second) && !sees(b, first) {
		j.violate(exclusiveOverlap, b.key, "its try at %s and that of %s at %s were open together, and neither was checked behind the other's success", b.last.slot(), a.key, a.last.slot())
	}
}

// wentOnAfter reports whether an order was signed again once Kestrel must have known that an earlier try was final. Until then the try may only have seemed stuck.
func (j *judge) wentOnAfter(try *story) bool {
	return slices.ContainsFunc(try.whole.allTries(), func(other *story) bool {
		return other.signed() && other.last.Attempts[0].SignedAt-j.staleLimit(try.chain) > try.finalAt()
	})
}
