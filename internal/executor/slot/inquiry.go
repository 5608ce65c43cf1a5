package slot

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// CompareAfter is how long the first call goes unanswered before it is compared.
	CompareAfter = 2 * time.Second
	// SendPeriod is how often an inquiry sends. It rests for restPeriod after a round in which nodes answer for nothing.
	SendPeriod, restPeriod = 250 * time.Millisecond, time.Second
	// A call is ignored only once so many rounds in a row have singled it out, and so many of its sends have failed.
	ignoredAfter, leastRefusals = 2, 8
	// callsPerProbe is how often the call goes out for each send of the probe. That bounds the chance that luck alone gives a proof.
	callsPerProbe = 3
	// enoughPassed is more than one because sends may get through by luck, and a pool then says "already known" for ever.
	enoughPassed = 5
	// steady is how often in a row nodes must have said the same of the probe, for that to be no luck either.
	steady = 3
	// mostRenewed leaves a probe attempts for getting mined.
	mostRenewed = order.MaxAttempts / 4
)

// Turn is what one send of an Inquiry carries.
type Turn uint8

// The turns of a round. One transaction can spoil a whole request, so the first three go alone.
const (
	CallAlone Turn = iota
	ProbeAlone
	MinedAlone
	// Together is every waiting call and then the probe, so that a line of refused ones is found at once.
	Together
)

// Inquiry compares a lane's first call, which nodes refuse, with another transaction of the lane: a probe, which is a no-op
// behind its last slot, or else its last mined one. The zero Inquiry is ready for use.
type Inquiry struct {
	// Turn is due at NextAt.
	Turn   Turn
	NextAt time.Duration
	// call last went by itself. It first did at callAt, and has calls times in this round.
	call     *Slot
	callAt   time.Duration
	calls    int
	evidence evidence
}

// evidence holds for the slots below a nonce, until a call that was refused gets through after all.
type evidence struct {
	below    order.Nonce
	refused  *Slot
	hasProbe bool
	// probeSaid is what nodes last said of the probe, and alike how often in a row.
	probeSaid chain.Class
	alike     int
	// taken counts the probe's attempts that they took, of which lastTaken was the last.
	taken     int
	lastTaken common.Hash
	// witnesses counts other lanes' transactions that were mined in a row. The next must be signed on the block from or later, and be mined soon after fromAt.
	witnesses int
	from      uint64
	fromAt    time.Duration
	// lucky means that nodes have answered for the probe, or that a row of witnesses has broken off.
	lucky bool
	// tested is the call whose no-op is the test.
	tested *Slot
}

// refusals is what a slot keeps of the sends that got no known answer.
type refusals struct {
	// since, unless zero, is when its attempt got the first. singledOut counts the rounds in a row in which nodes have answered for another transaction.
	since      time.Duration
	singledOut int
	// inARow counts those of whatever attempt.
	inARow int
}

// Heard takes what a node has just said of the slot's attempt.
func (s *Slot) Heard(class chain.Class, now time.Duration) {
	if s.Complaint = class; class == chain.Unanswered {
		s.Unheard(now)
	} else {
		s.AnsweredAt, s.refusals, s.Suspect, s.Ignored = now, refusals{}, false, false
	}
}

// Unheard notes a send that has got no known answer so far.
func (s *Slot) Unheard(now time.Duration) {
	s.refusals.since, s.refusals.inARow = cmp.Or(s.refusals.since, now), s.refusals.inARow+1
}

// RefusedSince returns since when a live call's attempt has had no known answer, or zero.
func (s *Slot) RefusedSince() time.Duration {
	if s.Sent || !s.isLive() {
		return 0
	}
	return s.refusals.since
}

// MayRenew reports whether a no-op can be signed again for the sake of new bytes.
func (s *Slot) MayRenew(v *View) bool {
	return len(s.Order.Attempts) < mostRenewed && outbid(s.highest().Cap) <= s.noopLimit(s.Attempt.Fees.Gas, v)
}

// proven reports whether nodes pass new transactions on. Slow blocks have time for fewer witnesses.
func (q *Inquiry) proven(v *View) bool {
	e := &q.evidence
	return e.taken >= enoughPassed || e.witnesses >= min(enoughPassed, max(int(patience/v.Profile.BlockTime), 2)) ||
		e.tested != nil && e.tested.Order.Nonce < v.Mined
}

// Follow takes the lane's first call if nodes refuse it, or nil, at any time. It drops evidence that is out of date, and counts witnesses.
func (q *Inquiry) Follow(first *Slot, hasProbe bool, l *Line, v *View) {
	e := &q.evidence
	if s := e.refused; v.Mined >= e.below || s != nil && s.isCall() && (s.Sent || s.Order.Nonce < v.Mined) {
		*e = evidence{}
	}
	if s := e.tested; s != nil && !s.isCall() && s.refusals.since != 0 && v.Now-s.refusals.since > CompareAfter {
		// It was an outage. If the no-op is mined now that may be luck, and the calls behind it have lost no time by their own fault.
		e.tested, l.forgiven = nil, l.lost
	}
	if first == nil || q.proven(v) {
		return
	}
	if e.below, e.hasProbe = v.Next, hasProbe; first.Ignored && e.tested == nil { // An earlier holder had the proof.
		e.taken = enoughPassed
		return
	}
	soon := ProbePeriod + 2*v.Profile.BlockTime
	if e.fromAt == 0 { // A new holder counts the last witness of the one before.
		e.from, e.fromAt = max(l.since+1, above(v.Cursor, uint64(soon/v.Profile.BlockTime))), v.Now
	}
	switch served := slices.Max(v.Progress.Served[:]); {
	case !first.Suspect || l.suspectFor(v) < tryHolders || v.Now-e.fromAt > soon:
		e.witnesses, e.lucky = 0, e.lucky || e.witnesses > 0
	case served >= e.from:
		e.witnesses++
	default:
		return
	}
	e.from, e.fromAt = max(v.Head.Number, slices.Max(v.Progress.Served[:])+1), v.Now
}

// Restart begins a round afresh.
func (q *Inquiry) Restart() { q.Turn, q.calls = CallAlone, 0 }

// CallSent takes the reply to CallAlone, of which the slot has heard.
func (q *Inquiry) CallSent(s *Slot, class chain.Class, hangs bool, v *View) {
	if s.Hangs = hangs; s != q.call {
		q.call, q.callAt = s, v.Now
	}
	if q.calls++; class == chain.Unanswered {
		q.evidence.refused = s
	}
	if q.calls >= callsPerProbe || hangs || q.proven(v) {
		q.Turn = ProbeAlone
	}
}

// ProbeSent takes the reply to ProbeAlone. An attempt counts once, and the probe is then renewed. Without replacement it can have no other, and each send counts.
func (q *Inquiry) ProbeSent(s *Slot, offered *order.Attempt, class chain.Class, v *View) {
	e, replaces := &q.evidence, v.Profile.Replacement
	if class != e.probeSaid {
		e.probeSaid, e.alike = class, 0
	}
	if e.alike++; class == chain.Acknowledged {
		if e.lastTaken != offered.Hash || !replaces {
			e.lastTaken, e.taken = offered.Hash, e.taken+1
		}
		s.Renew = s.Renew || replaces && s.Attempt == offered && !q.proven(v)
	}
	if q.Turn = MinedAlone; Answers(class) {
		e.lucky = true
		q.singleOutCall(v)
	}
}

// NoProbe skips ProbeAlone.
func (q *Inquiry) NoProbe() { q.Turn, q.evidence.probeSaid = MinedAlone, chain.Unanswered }

// MinedSent ends a round, in which nodes have answered for another transaction than the call, or for nothing.
func (q *Inquiry) MinedSent(answered bool, open iter.Seq[*Slot], v *View) {
	if answered {
		q.singleOutCall(v)
		return
	}
	q.Restart()
	for s := range open {
		s.refusals.singledOut, s.Suspect, s.Ignored = 0, false, false
	}
}

// AllSent takes the calls of Together, and what nodes said of its probe.
func (q *Inquiry) AllSent(calls []*Slot, class chain.Class, v *View) {
	q.Turn = CallAlone
	for _, s := range calls {
		if Answers(class) && s.AnsweredAt == 0 { // A sequencer gets each call over and over, so some meet a run of bad luck.
			q.singleOut(s, v)
		}
	}
}

func (q *Inquiry) singleOutCall(v *View) {
	q.Restart()
	if q.singleOut(q.call, v); q.proven(v) && q.evidence.probeSaid != chain.Unanswered { // Nodes may refuse whatever is ahead of its turn.
		q.Turn = Together
	}
}

func (q *Inquiry) singleOut(s *Slot, v *View) {
	if r := &s.refusals; r.since != 0 && s.isCall() {
		// Nodes that refuse whatever is ahead of its turn may not yet have seen that this call's has come.
		hadTurn := q.evidence.probeSaid != chain.Unanswered || v.Now-q.callAt >= trial
		r.singledOut++
		s.Suspect, s.Ignored = true, s.Ignored || r.singledOut >= ignoredAfter && r.inARow >= leastRefusals && hadTurn && q.proven(v)
	}
}

// Pace sets the time of the send that follows one.
func (q *Inquiry) Pace(last time.Duration) {
	switch {
	case q.Turn == MinedAlone:
		q.NextAt = last
	case q.Turn == CallAlone && q.calls == 0 && q.call.refusals.singledOut == 0:
		q.NextAt = last + restPeriod
	default:
		q.NextAt = last + SendPeriod
	}
}

// Test gives the first call up, so that its no-op shows whether nodes pass anything on.
func (q *Inquiry) Test(s *Slot) { q.evidence.tested, s.Ignored = s, true }

// Tested reports whether a slot's no-op is that test.
func (q *Inquiry) Tested(s *Slot) bool { return q.evidence.tested == s && !s.isCall() }

// Answers reports whether a reply shows that a node has looked at a transaction that it has no cause to refuse.
func Answers(class chain.Class) bool {
	return class == chain.Acknowledged || class == chain.NonceGap || class == chain.NonceLow
}
