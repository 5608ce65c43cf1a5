package audit

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// restingLimit is how long an order may still wait after it could have been signed or ended.
const restingLimit = restingQuiet

// checkOutcome checks an order's end against the chain.
func (j *judge) checkOutcome(s *story, facts *Order, tag []*story) Verdict {
	switch {
	case s.last == nil:
		if s.effects > 0 && !j.ofLostHistory {
			j.violate(refusedRan, s.key, "it took effect, though the cluster never showed it")
		}
		return NotSaved
	case s.vanished():
		j.violate(lostOrder, s.key, "it was %s, and is now unknown", s.last.State)
		return Lost
	case s.last.Content == 0:
		return j.checkTombstone(s)
	case s.spec == nil || s.chain == nil:
		j.checkUnrequested(s)
		return Lost
	}
	j.checkTries(s, facts, tag)
	if s.signed() && !j.checkSlot(s, facts) {
		return Lost
	}
	j.checkCancels(s)
	j.checkSweeps(s)
	j.checkAfter(s)
	switch {
	case s.isAdopted():
		return j.checkAdopted(s)
	case s.last.State == confirmed:
		j.checkConfirmed(s)
		return Confirmed
	case s.last.State == failed:
		return j.checkFailed(s, tag)
	case j.ofLostHistory:
		return Resting
	}
	return j.checkOpen(s)
}

func (j *judge) checkTombstone(s *story) Verdict {
	switch {
	case s.effects > 0 || s.signed():
		j.violate(ranAfterCancel, s.key, "it was cancelled in advance, and ran")
	case s.last.State != failed || !j.cancelAsked(s):
		j.violate(falseReason, s.key, "it is shown as cancelled in advance and %s, and nobody cancelled it", s.last.State)
	default:
		return RightlyFailed
	}
	return WronglyFailed
}

func (j *judge) checkUnrequested(s *story) {
	for _, e := range s.replies {
		if e.Spec != nil && e.Spec.fingerprint() == s.last.Content {
			j.violate(refusedRan, s.key, "every try was refused, one with %d %s, and it is %s", e.Status, e.Code, s.last.State)
			return
		}
	}
	j.violate(unrequested, s.key, "it is %s with content that no client sent", s.last.State)
}

// checkCancels checks that a cancel's 200 was true.
func (j *judge) checkCancels(s *story) {
	for _, e := range s.replies {
		if e.Kind == cancelled && e.Status == http.StatusOK && s.effects > 0 {
			j.violate(ranAfterCancel, s.key, "a cancel answered 200 at %s, and it took effect", clock(e.End))
		}
	}
}

// checkSweeps checks that a cancel by prefix left nothing to be signed.
func (j *judge) checkSweeps(s *story) {
	var accepted int64 = never
	for _, e := range s.replies {
		if e.View != nil {
			accepted = min(accepted, e.End)
		}
	}
	if !s.signed() {
		return
	}
	signedAt := s.last.Attempts[0].SignedAt
	for _, sweep := range j.sweepsOver(s.key) {
		if sweep.Status == http.StatusOK && accepted < sweep.Start && signedAt-j.slack(signedAt) > sweep.End {
			j.violate(ranAfterCancel, s.key, "its prefix was cancelled at %s, and it was signed at %s", clock(sweep.End), clock(signedAt))
		}
	}
}

// mined returns the canonical transaction at the order's nonce, if it is one of the order's attempts.
func (s *story) mined() (r receipt, isNoop, ok bool) {
	if !s.signed() {
		return r, false, false
	}
	r, ok = s.chain.receipt(s.last.Signer, s.last.Nonce)
	i := slices.IndexFunc(s.sightings, func(seen sighting) bool { return seen.hash == r.hash })
	if !ok || i < 0 {
		return r, false, false
	}
	if s.isMember() {
		r = r.asMember(s.last.Seat)
	}
	return r, s.sightings[i].noop, true
}

func (j *judge) checkConfirmed(s *story) {
	r, isNoop, ok := s.mined()
	emits := s.spec.trades() && argument(s.spec.Data, 0) == perps.KeyHash(s.key)
	switch {
	case !ok || isNoop || !r.succeeded:
		j.violate(falseConfirm, s.key, "no canonical block holds a successful call of its own")
	case emits && s.effects == 0:
		j.violate(falseConfirm, s.key, "the contract emitted nothing for it")
	case s.last.TxHash != r.hash || s.last.Block != s.chain.blocks[r.at].number:
		j.violate(falseConfirm, s.key, "it shows %s in block %d, and the chain has %s in block %d",
			s.last.TxHash, s.last.Block, r.hash, s.chain.blocks[r.at].number)
	default:
		j.checkFinal(s)
	}
}

// checkFinal checks that an order with a slot ended only once the block that used its nonce was final.
func (j *judge) checkFinal(s *story) {
	b, used := s.chain.usedIn(s.last.Signer, s.last.Nonce)
	if !used {
		j.violate(endedEarly, s.key, "it is %s, and its nonce %d is unused", s.last.State, s.last.Nonce)
	} else if b.final > s.endedBy {
		j.violate(endedEarly, s.key, "it was %s by %s, and block %d became final at %s", s.last.State, clock(s.endedBy), b.number, clock(b.final))
	}
}

func (j *judge) checkFailed(s *story, tag []*story) Verdict {
	r, isNoop, ok := s.mined()
	if s.effects > 0 || ok && !isNoop && r.succeeded {
		j.violate(falseFailure, s.key, "it failed with %s, and its call succeeded", s.last.Reason)
		return WronglyFailed
	}
	if s.signed() {
		j.checkFinal(s)
		j.checkOwnCause(s, tag)
	}
	if objection := j.objectToReason(s, tag); objection != "" {
		j.violate(falseReason, s.key, "it failed with %s by %s, but %s", s.last.Reason, clock(s.endedBy), objection)
		return WronglyFailed
	}
	return RightlyFailed
}

// checkOpen lets an order stay open only while it has a reason to wait.
func (j *judge) checkOpen(s *story) Verdict {
	due := j.CollectedAt - int64(restingLimit)
	switch expired := s.last.Deadline != 0 && s.last.Deadline < due; {
	case !s.signed() && !expired && (j.forbidden(s, due, j.CollectedAt) || s.awaitsPrerequisite(due)):
		return Resting
	case s.signed() || s.spec.Trigger == nil && s.spec.NotBefore < due || s.prerequisite.failedBy(due):
		j.violate(neverEnded, s.key, "it is still %s, %s after it was sent%s", s.last.State, between(s.sentAt, j.CollectedAt), s.where())
	case expired:
		j.violate(neverEnded, s.key, "it is still %s, %s after its expiry", s.last.State, between(s.last.Deadline, j.CollectedAt))
	case s.spec.NotBefore < due && j.couldRunSince(s, due):
		j.violate(missedTrigger, s.key, "it is still %s, and its trigger and checks have passed for %s", s.last.State, restingLimit)
	default:
		return Resting
	}
	return Lost
}

// forbidden reports whether a policy forbade an order's call at some time in a span.
func (j *judge) forbidden(s *story, from, until int64) bool {
	return slices.ContainsFunc(j.Faults, func(f Fault) bool {
		return f.Forbids && (f.ChainID == 0 || f.ChainID == s.chain.ID) && f.Start.UnixNano() <= until && f.End.UnixNano() >= from
	})
}

func (s *story) where() string {
	if !s.signed() {
		return fmt.Sprintf(", for chain %d", s.last.ChainID)
	}
	return ", at " + s.last.slot()
}

func (j *judge) couldRunSince(s *story, since int64) bool {
	if s.sentAt > since || s.chain.blocks[s.chain.headAt(since)].number < s.spec.MinBlock {
		return false
	}
	for at := s.chain.headAt(since); at <= s.chain.headAt(j.CollectedAt); at++ {
		if s.passes(at) != isTrue {
			return false
		}
	}
	return true
}

// conditionsHold says whether an order's trigger and preconditions are all true at a block.
func (s *story) conditionsHold(at place) truth {
	return min(s.holds(s.spec.Trigger, at), s.holds(s.spec.Preconditions, at))
}

// passes says whether an order's trigger, preconditions and simulation all pass at a block.
func (s *story) passes(at place) truth {
	return min(s.holds(s.spec.Trigger, at), s.passesUntriggered(at))
}

// passesUntriggered is passes without the trigger.
func (s *story) passesUntriggered(at place) truth {
	all := s.holds(s.spec.Preconditions, at)
	if s.spec.Simulate {
		all = min(all, s.succeeds(at))
	}
	return all
}

func (j *judge) cancelAsked(s *story) bool {
	asks := func(e *entry) bool { return e.Kind == cancelled && !e.refused() && e.Start <= s.endedBy }
	withdrawn := isTopUpKey(s.key) // The treasury cancels its own.
	return withdrawn || slices.ContainsFunc(s.replies, asks) ||
		slices.ContainsFunc(j.sweepsOver(s.key), func(w sweep) bool { return w.Start <= s.endedBy })
}

// objectToReason returns why the history does not bear out an order's failure, or "".
func (j *judge) objectToReason(s *story, tag []*story) string {
	r, isNoop, own := s.mined()
	// decided is the latest that the reason can have been found.
	decided := s.endedBy
	switch reason := s.last.Reason; {
	case reason == "reverted":
		return unless(own && !isNoop && r.reverted, "no canonical block holds a reverted call of its own")
	case reason == "nonce_taken":
		return unless(s.signed() && !own, "its nonce went to one of its own attempts")
	case s.isMember() && own && slices.Contains(ownCauses, reason) && r.record.Outcome != carried.SetWon, s.isMember() && reason == "dependency_failed" && s.prerequisite.failedBy(never):
	case s.isMember() && own && !isNoop:
		return j.objectToSkip(s, r.record.Outcome)
	case s.isMember() && isNoop && slices.Contains(carriersTroubles, reason): // checkCarriersNoop asks for its cause.
		return ""
	case !s.signed() && s.last.Reason == "delayed" && !s.spec.Once:
		return "that ends only an order with once"
	case !s.signed() && (reason == "unincludable" || reason == "delayed") && s.spentByLapses():
		return ""
	case s.signed():
		lost, byLostNoop := j.takenByLost(s)
		if lost && !own && s.isMember() && s.whole != nil && reason == "delayed" { // It had left its carrier, which was slow to be mined.
			return ""
		}
		if !isNoop && !byLostNoop {
			return "it has a slot, which no no-op of its own took"
		}
		decided = min(decided, s.chain.blocks[r.at].made)
	}
	switch s.last.Reason {
	case "cancelled":
		return unless(j.cancelAsked(s), "nobody had cancelled it")
	case "expired":
		deadline := s.deadline()
		afterItsNoop := s.signed() && deadline <= s.endedBy+j.slack(deadline) && j.noopHadOtherCause(s, tag)
		return unless(deadline <= decided+j.slack(deadline) || afterItsNoop, "it was to last until "+clock(deadline))
	case "superseded":
		return unless(slices.ContainsFunc(tag, func(other *story) bool { return supersedes(other, s) }), "no alternative had confirmed")
	case "dependency_failed":
		return unless(s.prerequisite.failedBy(s.endedBy+j.slack(s.endedBy)) || s.prerequisiteUndone(), s.spec.After+" had neither failed nor been undone")
	case "precondition_failed", "simulation_reverted":
		return j.objectToCheck(s, decided)
	case "fenced":
		return unless(s.signed() && j.metRecovery(s), "it was open in no recovery")
	case "fee_limit":
		if !s.signed() {
			return unless(j.cannotPay(s, decided), "what was left of its max_fee covered a try")
		}
		return j.objectToGivingUp(s)
	case "policy":
		// The audit knows the policy only for the perps contract.
		if s.spec.To == perps.Address && !j.forbidden(s, s.sentAt, decided) {
			return "it calls the allowed contract"
		}
		return unless(s.signed(), "an unsigned order should wait for a policy that allows it")
	case "unincludable", "delayed":
		if j.inSight(s, decided, func(b block) bool { return b.gasLimit < s.gas() }) {
			return ""
		}
		return j.objectToGivingUp(s)
	}
	return "the audit knows no such reason"
}

func unless(ok bool, objection string) string {
	if ok {
		return ""
	}
	return objection
}

// defaultLife is how long an order without a trigger lasts unless it says otherwise.
const defaultLife = time.Hour

// deadline is the earliest that the order can expire.
func (s *story) deadline() int64 {
	switch {
	case s.spec.ExpiresAt != 0:
		return s.spec.ExpiresAt
	case s.spec.Trigger != nil:
		return never
	}
	return s.replies[0].Start + int64(defaultLife)
}

// objectToCheck looks for a block at which the failed check was really false, and which was the head at
// some time between the submit and the verdict. With min_block, one that Kestrel could take for the head will do.
func (j *judge) objectToCheck(s *story, decided int64) string {
	if s.spec.Trigger != nil && !s.signed() {
		return "an order with a trigger should rest again"
	}
	due := max(s.sentAt, s.spec.NotBefore-j.slack(s.spec.NotBefore))
	first, last := s.chain.headAt(due-j.slack(due)), s.chain.headAt(decided)
	if s.spec.MinBlock != 0 {
		first = s.chain.headAt(due - j.staleLimit(s.chain))
	}
	for at := last; at >= first; at-- {
		// After the order's own effect, a false check says nothing about the order.
		if s.chain.blocks[at].number < s.spec.MinBlock || s.signed() && s.chain.nonceAt(s.last.Signer, at) > s.last.Nonce {
			continue
		}
		result := s.conditionsHold(at)
		if s.last.Reason == "simulation_reverted" {
			result = s.succeeds(at)
		}
		if result != isTrue {
			return ""
		}
	}
	return fmt.Sprintf("that check passes at every block of chain %d from %d to %d that it could use",
		s.chain.ID, s.chain.blocks[first].number, s.chain.blocks[last].number)
}

// inSight reports whether any block that Kestrel could take for the head while it had the order meets a condition.
func (j *judge) inSight(s *story, until int64, meets func(block) bool) bool {
	first := s.chain.headAt(s.sentAt - j.staleLimit(s.chain))
	return slices.ContainsFunc(s.chain.blocks[first:max(first, s.chain.headAt(until))+1], meets)
}

// gas is the gas limit of the order's call, or a bound on it if it was never estimated.
func (s *story) gas() uint64 {
	if s.signed() {
		return s.last.Attempts[0].GasLimit
	}
	return cmp.Or(s.spec.GasLimit, 2*perps.OrderGas)
}
