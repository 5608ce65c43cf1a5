package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An outage and an order's own trouble can give the very same silence, so silence decides nothing: an exclusive order whose
// check has no verdict keeps its place. It steps aside for a cause of its own on which the endpoints agree, or once the next
// order has long been passing its cross-checks. Those show nothing of the signers, so it comes back if that order is silent too.

const (
	// stopPatience is how long a stop keeps its place without a verdict.
	stopPatience = time.Minute
	// Behind any other, the next order is cross-checked after suspectedAfter, and may go once it has been passing for orderPatience.
	suspectedAfter, orderPatience = 10 * time.Second, 3 * time.Minute
	// An order keeps its place for turnPatience and turnBlocks blocks while its failure is confirmed, or its lane changes hands.
	turnPatience, turnBlocks = 5 * time.Second, 2
)

// silence is an order's run of checks without a verdict.
type silence struct {
	// Its first was at since, and its latest at until.
	since, until time.Duration
	keepsPlace   bool
	// nextPassed is for how long the next order of its tag has been passing cross-checks meanwhile, and when it last did.
	nextPassed struct{ span, last time.Duration }
}

// isSilence reports whether a verdict names no cause that is known to be the order's own.
func isSilence(v *wire.Verdict) bool {
	return v.Failure.Reason == order.Undecided && v.Support != wire.Confirmed && !v.Unfed && v.Needs == 0
}

// noteFunds remembers a lane whose balance has not covered an order, and reports whether that is so of all that could send it.
func (t *Ticket) noteFunds(ln *Lane, verdict *wire.Verdict) bool {
	if verdict.Failure.Detail != wire.Unaffordable {
		return false
	}
	if !slices.Contains(t.tooPoor, ln) {
		t.tooPoor = append(t.tooPoor, ln)
	}
	mayPay := func(other *Lane) bool { return other.working() && !other.bars(t) && !slices.Contains(t.tooPoor, other) }
	return t.order.Spec.Signer != nil || !slices.ContainsFunc(t.chain.lanes, mayPay)
}

// noteSilence takes a check that an outage may have spoilt.
func (s *Scheduler) noteSilence(t *Ticket) {
	kept := t.silence.keepsPlace
	if t.gotNoVerdict(s.now.Monotonic); !t.order.Spec.Exclusive {
		return
	}
	g := t.tagSeat().group
	if lender := g.lender; lender != nil && lender != t && lender.chain == t.chain {
		g.lender, lender.silence.nextPassed = nil, silence{}.nextPassed
		if lender.awaitsCheck() {
			s.enter(lender, ready)
		}
	}
	if kept && !t.silence.keepsPlace && t.order.Spec.Trigger == nil {
		g.lender = t
	}
	t.chain.holding.note(t)
}

func (t *Ticket) gotNoVerdict(now time.Duration) {
	spec, quiet := t.order.Spec, &t.silence
	quiet.since, quiet.until = cmp.Or(quiet.since, now), now
	isPatient := quiet.nextPassed.span < orderPatience
	quiet.keepsPlace = spec.Exclusive && isPatient && (spec.Trigger == nil || now-quiet.since < stopPatience)
}

// heldBySilence returns the next order of a ticket's tag, if that waits only for the ticket's long silence to end.
func (t *Ticket) heldBySilence() *Ticket {
	if !t.silence.keepsPlace || t.order.Spec.Trigger != nil || t.silence.until-t.silence.since < suspectedAfter || first(t.tagSeat().waiting) != t {
		return nil
	}
	next, _ := t.tagSeat().waiting.GetAt(1)
	return next
}

// passedBehind takes a cross-check that an order has passed.
func (t *Ticket) passedBehind(now time.Duration) {
	if !t.order.Spec.Exclusive {
		return
	}
	if ahead := first(t.tagSeat().waiting); ahead != nil && ahead.heldBySilence() == t {
		passed := &ahead.silence.nextPassed
		passed.span += min(now-cmp.Or(passed.last, now), 2*t.chain.rereadGap()) // An outage may lie between two.
		passed.last = now
	}
}

// awaitsCheck reports whether a ticket waits only to be checked again.
func (t *Ticket) awaitsCheck() bool {
	return t.state == quarantined || t.state == asleep && t.nap.reason == wire.ForCheck
}

func (c *Chain) turnPatience() time.Duration { return turnPatience + turnBlocks*c.profile.BlockTime }

// mayKeepTurn reports whether an order whose failure is unconfirmed keeps its tag's turn through a nap, and counts the nap if so.
// The bound on the tag keeps many such orders from adding up, and that on the order keeps one from delaying every turn.
func (t *Ticket) mayKeepTurn(span time.Duration) bool {
	if !t.order.Spec.Exclusive || max(t.kept, t.tagSeat().kept) >= t.chain.turnPatience() {
		return false
	}
	t.kept += span
	t.tagSeat().kept += span
	return true
}
