package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An outage and an order's own trouble can give the very same silence, so silence decides nothing: an exclusive order whose
// check has no verdict keeps its place. It steps aside only for a cause of its own on which the endpoints agree.

const (
	// stopPatience is how long a stop keeps its place without a verdict. Any other order has a deadline to end that wait.
	stopPatience = time.Minute
	// An order keeps its place for turnPatience and turnBlocks blocks while its failure is confirmed, or its lane changes hands.
	turnPatience, turnBlocks = 5 * time.Second, 2
)

// silence is an order's run of checks without a verdict.
type silence struct {
	since      time.Duration
	keepsPlace bool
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

// gotNoVerdict notes a check that an outage may have spoilt.
func (t *Ticket) gotNoVerdict(now time.Duration) {
	spec, since := t.order.Spec, cmp.Or(t.silence.since, now)
	t.silence = silence{since: since, keepsPlace: spec.Exclusive && (spec.Trigger == nil || now-since < stopPatience)}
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
