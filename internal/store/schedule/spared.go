package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A spared member's revert may be a lack of gas that those ahead have caused, and no run has shown how much it then needs.
// So its trial at the head waits until they are mined. See journal/bug-817-made-dearer-by-one-ahead.md.

// revertedBehind takes the verdict on the ith item of a batch, which says nothing of the order itself.
func (b *batch) revertedBehind(i int, verdict *wire.Verdict) {
	if !b.items[i].SparesTrial || verdict.Failure.Reason != order.SimulationReverted {
		return
	}
	for _, ahead := range b.tickets[:i] {
		if ahead.state == gone {
			b.tickets[i].awaits = append(b.tickets[i].awaits, ahead.Key())
		}
	}
}

// awaitsThoseAhead reports whether a ticket has reverted behind members that are unmined, or may have under an earlier leader.
func (s *Scheduler) awaitsThoseAhead(t *Ticket) bool {
	for len(t.awaits) > 0 && !s.isOnItsWay(s.ledger.Order(t.awaits[0])) {
		t.awaits = t.awaits[1:]
	}
	mayBeAhead := func(c openCarrier) bool { return t.order.DueAt <= c.signedAt && c.pending(s.now.Monotonic) }
	return len(t.awaits) > 0 || t.sparesTrial() && !t.unsaved() && slices.ContainsFunc(t.chain.openCarriers[t.priority()], mayBeAhead)
}

// isOnItsWay reports whether an order, which may be nil, is signed and unmined, or is about to be signed again.
// Undeclared, the member that waits for it would have been in its carrier, and as slow.
func (s *Scheduler) isOnItsWay(o *order.Order) bool {
	if o == nil {
		return false
	}
	if t := s.tickets[o.ID]; t != nil {
		return t.state == ready || t.state == passedOver || t.state == inHand
	}
	ln := s.Chain(o.Spec.ChainID).lane(o.Signer)
	return o.State == order.Sent && ln != nil && ln.state.ModeOn(ln.chain.state) == order.Active
}

// openCarrier is a lane's last of a priority that was unmined when the term began. Any order that was due by then may have reverted in it.
type openCarrier struct {
	lane     *Lane
	nonce    order.Nonce
	signedAt order.Time
}

func (ln *Lane) inheritCarriers(unmined []*order.Order) {
	for _, p := range serviceOrder {
		for _, o := range slices.Backward(unmined) {
			if o.IsCarrier() && o.Spec.Priority == p {
				ln.chain.openCarriers[p] = append(ln.chain.openCarriers[p], openCarrier{ln, o.Nonce, o.Attempts[0].At})
				break
			}
		}
	}
}

// pending reports whether it is on its way into a block. A whole queue may be waiting, so not for a lane that is stuck.
func (c openCarrier) pending(now time.Duration) bool {
	ln := c.lane
	return ln.state.Mined <= c.nonce && (ln.working() || ln.falters() || ln.Health != wire.Stuck && ln.returning(now))
}
