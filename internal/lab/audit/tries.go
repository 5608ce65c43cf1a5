package audit

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/kestrel-perps/kestrel/client"
)

// Each earlier try of an order gets a story of its own, in which it has failed, so that every rule for a slot holds it too.

// defaultRearm and a stop's defaultRetries are what the manual promises.
const defaultRearm, defaultRetries = 3, 3

var (
	// ownCauses end an order, whatever tries it has left.
	ownCauses = []string{"cancelled", "expired", "superseded"}
	// troubles are the other reasons for a no-op, outside a recovery.
	troubles = []string{"precondition_failed", "simulation_reverted", "fee_limit", "unincludable", "delayed", "policy", "dependency_failed"}
	// carriersTroubles are those that a carrier passes on to its members.
	carriersTroubles = []string{"fee_limit", "unincludable", "delayed", "policy"}
)

func viewOfTry(t *client.EarlierTry) view {
	v := view{
		State: failed, Revision: t.Revision, Reason: t.Failure.Reason, ChangedAt: nanos(t.EndedAt), ChainID: t.ChainID, Signer: t.Signer, Nonce: t.Nonce,
		TxHash: t.TxHash, Block: t.BlockNumber, Appended: t.Appended, Attempts: attemptsOf(t.Attempts),
	}
	if c := t.Carrier; c != nil {
		v.Seat = &seat{c.Guard, c.Place, c.Size, t.Outcome, t.SkipReason, t.RevertData, t.GasUsed, low64(wordOf(t.FeePaid)), low64(wordOf(t.UpdateFee))}
	}
	if t.Open {
		v.State = sent
	}
	return v
}

// allTries returns the stories of an order's earlier tries, and then its own.
func (s *story) allTries() []*story { return append(slices.Clip(s.earlier), s) }

// pieceTries makes the stories of an order's earlier tries. None can have begun before the one before it was final, unless a ticket kept them apart.
func (j *judge) pieceTries(s *story) {
	var notBefore int64
	fromEarlierRun := j.Setup.Used && !slices.ContainsFunc(s.replies, func(e *entry) bool { return e.Spec != nil })
	for i := range s.last.Tries {
		v := &s.last.Tries[i]
		try := &story{
			key: s.key, replies: s.replies, slots: s.slots, last: v, chain: j.chains[v.ChainID], endedBy: v.ChangedAt + j.slack(v.ChangedAt),
			earlier: s.earlier, whole: s,
		}
		try.spec, try.sentAt = s.specOfRevision(v.Revision)
		if try.spec == nil && !fromEarlierRun || !try.inLane() {
			continue // checkTries reports that, unless the key is another client's.
		}
		try.sentAt = max(try.sentAt, notBefore)
		try.findSightings()
		if !s.last.wasCarried() {
			notBefore = min(try.finalAt(), try.endedBy)
		}
		s.earlier = append(slices.Clip(s.earlier), try)
	}
	s.sentAt = max(s.sentAt, notBefore)
}

// specOfRevision returns the spec that was saved as a revision, and when it was first sent.
func (s *story) specOfRevision(revision uint64) (*spec, int64) {
	if s.spec != nil && s.spec.Revision == revision {
		return s.spec, s.sentAt
	}
	for _, e := range s.replies {
		if e.Spec != nil && e.Spec.Revision == revision && (succeeded(e.Status) || e.unknown()) {
			return e.Spec, e.Start
		}
	}
	return nil, 0
}

// checkTries checks that every earlier try was void, for a true reason, before the order went on, and that the order's terms allowed that.
func (j *judge) checkTries(s *story, facts *Order, tag []*story) {
	if len(s.earlier) < len(s.last.Tries) {
		j.violate(unrequested, s.key, "it had a try of a revision that no client sent, or in no known lane")
	}
	if s.last.wasCarried() {
		j.checkCarriedTries(s, facts, tag)
		return
	}
	all := s.allTries()
	for i, try := range s.earlier {
		try.prerequisite = s.prerequisite
		if !j.checkSlot(try, facts) {
			continue
		}
		j.checkVoid(try, tag)
		if next := all[i+1]; next.inLane() {
			j.checkApart(try, next)
		}
		if !try.owedAnother() {
			j.violate(secondSlot, s.key, "it went on after try %d ended with %s, which its terms forbid", i+1, try.last.Reason)
		}
		if slices.ContainsFunc(s.replies, func(e *entry) bool {
			return e.Kind == cancelled && e.Status == http.StatusAccepted && e.View != nil && len(e.View.Tries) <= i
		}) && (all[i+1].signed() || !j.metRecovery(try)) {
			j.violate(ranAfterCancel, s.key, "it was cancelled during try %d, and went on", i+1)
		}
	}
}

// checkVoid checks a try that its order has given up. One that is shown as open may yet do anything.
func (j *judge) checkVoid(try *story, tag []*story) {
	j.checkAfter(try)
	j.checkSweeps(try)
	if !try.last.State.ended() {
		return
	}
	if try.lapsed() {
		j.checkLapse(try)
		return
	}
	j.checkFinal(try)
	if r, isNoop, own := try.mined(); own && !isNoop && r.succeeded {
		j.violate(falseFailure, try.key, "its try at %s is shown as void, and its call succeeded", try.last.slot())
	} else if objection := j.objectToVoid(try, tag); objection != "" {
		j.violate(falseReason, try.key, "it gave up its try at %s with %s, but %s", try.last.slot(), try.last.Reason, objection)
	}
}

// checkApart checks that one try was final before another was sent.
func (j *judge) checkApart(try, next *story) {
	if next.arrived() < try.finalAt()-int64(j.Setup.ClockError) {
		j.violate(secondSlot, try.key, "it was sent at %s at %s, and %s was final at %s", next.last.slot(), clock(next.arrived()), try.last.slot(), clock(try.finalAt()))
	}
}

func (j *judge) objectToVoid(try *story, tag []*story) string {
	r, isNoop, own := try.mined()
	switch reason := try.last.Reason; {
	case try.isMember() && own && !isNoop && !r.reverted:
		return j.objectToSkip(try, r.record.Outcome)
	case try.isMember() && isNoop: // checkCarriersNoop asks for its cause, which may be any member's.
		return ""
	case try.isMember() && !own && reason == "nonce_taken" && !j.wentOnAfter(try):
		return ""
	case reason == "fenced" || reason == "nonce_taken":
		return unless(j.metRecovery(try), "it was open in no recovery")
	case slices.Contains(ownCauses, reason):
		return unless(j.metRecovery(try), "that should have ended the order")
	}
	return j.objectToReason(try, tag)
}

// owedAnother reports whether an order's terms allow a try after this one, which has ended without effect.
func (s *story) owedAnother() bool {
	reverts, noops := 0, 0
	for _, try := range s.allTries() {
		if try.last.Reason == "reverted" {
			reverts++
		} else if try.last.Reason != "fenced" && try.last.Reason != "delayed" {
			noops++
		}
	}
	q := s.spec
	switch {
	case s.last.Reason == "reverted":
		return reverts <= s.retries()
	case s.last.Reason == "delayed", s.last.Reason == "fenced":
		return !q.Once
	case q.rearms() == 0:
		return false
	}
	return noops <= q.rearms()
}

// retries returns how many further tries may follow reverts. Of a stop that may be from version 7, only its replies can tell.
func (s *story) retries() int {
	q, whole := s.spec, cmp.Or(s.whole, s)
	if q.RetryReverts != 0 || q.Trigger == nil || q.Once || whole.mayBeFrom7 && whole.last.NoRetries {
		return int(client.Retries(q.RetryReverts).Count())
	}
	return defaultRetries
}

func (s *spec) rearms() int {
	if s.Once || s.Rearm == uint8(client.NoRearm) {
		return 0
	}
	return cmp.Or(int(s.Rearm), defaultRearm)
}

// checkOutbids checks that no call outbid a no-op after a cancellation had been answered. checkSignature holds it to its deadline and its check.
func (j *judge) checkOutbids(s *story) {
	for _, e := range s.replies {
		if e.Kind != cancelled || e.Status != http.StatusAccepted || e.View == nil || e.View.slot() != s.last.slot() {
			continue
		}
		since := s.last.Attempts[min(len(e.View.Attempts), len(s.last.Attempts)):]
		if slices.ContainsFunc(since, func(a attempt) bool { return a.Kind != noop }) {
			j.violate(ranAfterCancel, s.key, "its call was signed again after a cancel was answered at %s", clock(e.End))
		}
	}
}

// checkOwnCause checks that an order which has failed in its slot was owed no other try.
func (j *judge) checkOwnCause(s *story, tag []*story) {
	switch reason := s.last.Reason; {
	case s.isMember():
		j.checkMembersCause(s, tag)
	case !s.owedAnother(), slices.Contains(ownCauses, reason), reason == "nonce_taken":
	case reason == "dependency_failed" && s.prerequisite.failedBy(s.endedBy+j.slack(s.endedBy)):
	case reason == "reverted" && j.barredFromRetry(s, tag):
	default:
		j.violate(lostOrder, s.key, "it failed with %s after %d tries, and was owed another", reason, len(s.earlier)+1)
	}
}

// barredFromRetry reports whether an order whose call has reverted had a cause of its own to end there.
func (j *judge) barredFromRetry(s *story, tag []*story) bool {
	deadline := s.deadline()
	return j.cancelAsked(s) || deadline <= s.endedBy+j.slack(deadline) || s.prerequisite.failedBy(never) || j.spentItsMaxFee(s) ||
		slices.ContainsFunc(tag, func(other *story) bool { return supersedes(other, s) })
}

// paidForCalls returns what an order's calls have paid, up to this try's. A carrier counts only where it ran the call with success, or first.
func (s *story) paidForCalls() (paid uint64) {
	for _, try := range s.allTries() {
		if r, isNoop, own := try.mined(); own && !isNoop && (!try.isMember() || r.succeeded || r.calledInVain() && try.last.Seat.Place == 0) {
			paid += r.gasUsed * r.price
		}
	}
	return paid
}

// spentItsMaxFee reports whether what is left of an order's max_fee would not cover its last call's gas limit, even at a wei for a gas.
// Before an upgrade, an eighth more than that call paid will do.
func (j *judge) spentItsMaxFee(s *story) bool {
	limit, price := s.spec.MaxFee.Big(), uint64(1)
	if r, _, _ := s.mined(); s.sentAt < j.upgradedAt {
		price = r.price * 9 / 8
	}
	return limit.Sign() > 0 && limit.IsUint64() && s.paidForCalls()+s.gas()*price+s.overhead(price) > limit.Uint64()
}

// cannotPay reports whether what is left of an unsigned order's max_fee was short of a try at every block of its last hour.
func (j *judge) cannotPay(s *story, decided int64) bool {
	var paid, tip uint64
	for _, try := range s.earlier {
		r, isNoop, own := try.mined()
		if !own || isNoop {
			continue
		}
		if tip = r.price - min(r.price, try.chain.blocks[r.at].baseFee); try.isMember() {
			paid += try.last.Seat.Share + try.last.Seat.UpdateFee
		} else {
			paid += r.gasUsed * r.price
		}
	}
	limit := s.spec.MaxFee.Big()
	affords := func(b block) bool {
		price := max(b.least, b.baseFee*9/8+tip)
		return b.outdated > decided-int64(defaultLife) && paid+(s.gas()+dearestMark)*price+s.overhead(price) <= limit.Uint64()
	}
	return limit.Sign() > 0 && limit.IsUint64() && !j.inSight(s, decided, affords)
}

const dearestMark = 8228

// barredByAnotherTry reports whether a carried try has lost its order's leave to run to those that were signed by a time:
// by more reverts than it may retry, or for their one max_fee. A revert that was out of sight when the try was signed does not count.
func (j *judge) barredByAnotherTry(s *story, by int64) bool {
	signed, reverts := s.last.Attempts[0].SignedAt, 0
	since := signed - j.slack(signed) - j.staleLimit(s.chain)
	return slices.ContainsFunc(cmp.Or(s.whole, s).allTries(), func(other *story) bool {
		if other.last == s.last || !other.signed() || other.last.Attempts[0].SignedAt > by {
			return false
		}
		if other.showedARevert(since, by) && (!other.isMember() || other.last.Seat.Place == 0) {
			reverts++
		}
		limit := other.spec.MaxFee.Big()
		overdrawn := other.isMember() && limit.Sign() > 0 && limit.IsUint64() && s.mostCost()+other.mostCost() > limit.Uint64()
		return reverts > other.retries() || overdrawn
	})
}

// showedARevert reports whether a block that stood at some time in a span held a revert of a try's call. A revert counts before it is final,
// and a carrier that it has stopped stays stopped after a reorg.
func (s *story) showedARevert(from, until int64) bool {
	lane := s.chain.lanes[s.last.Signer]
	last, mined := lane.mined[s.last.Nonce]
	return mined && slices.ContainsFunc(append(slices.Clip(lane.undone[s.last.Nonce]), last), func(r receipt) bool {
		isCall := slices.ContainsFunc(s.sightings, func(seen sighting) bool { return !seen.noop && seen.hash == r.hash })
		if isCall && s.isMember() {
			r = r.asMember(s.last.Seat)
		}
		b := s.chain.blocks[r.at]
		return isCall && r.calledInVain() && b.made <= until && b.orphanedBy > s.chain.headAt(from)
	})
}

// mostCost returns what a member's gas limit and a mark come to, at the highest price at which its carrier was sent.
func (s *story) mostCost() (cost uint64) {
	for _, seen := range s.sightings {
		if m := s.member(); m != nil && !seen.noop {
			cost = max(cost, (m.Call.Gas+dearestMark)*seen.feeCap)
		}
	}
	return cost
}

// noopHadOtherCause reports whether a signed order's no-op is borne out by some trouble, though the order has ended for a cause of its own that came later.
func (j *judge) noopHadOtherCause(s *story, tag []*story) bool {
	return slices.ContainsFunc(troubles, func(reason string) bool {
		troubled := *s
		troubled.last = new(*s.last)
		troubled.last.Reason = reason
		return j.objectToReason(&troubled, tag) == ""
	})
}
