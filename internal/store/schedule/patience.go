package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An exclusive order is passed only for a trouble of its own, and never for an outage. The two look alike, so once an order
// has gone long without a verdict, the next only rehearses: it is checked and signed, but for a turn that the ledger refuses.
// That refusal proves that endpoints and signers work. The older order is then tried again, and passed if it still fares no better.

const (
	// An exclusive order keeps the turn for turnPatience and turnBlocks blocks while its check has no verdict.
	// That is mostly an endpoint that lacks the last order's block, and so would stop any of them.
	turnPatience, turnBlocks = 5 * time.Second, 2
	// lastChance is how long it keeps the turn again after a rehearsal.
	lastChance = time.Second
	// rehearsal is a bit that no real turn has.
	rehearsal uint64 = 1 << 63
)

// patience is a tag's account of its orders that get no verdict.
type patience struct {
	// kept is how long sleepers have kept the turn since one of its orders was signed.
	kept time.Duration
	// unexplained lists the tickets with that lapse.
	unexplained []*Ticket
	// proven means that a rehearsal has got through, and no order has been signed since.
	proven bool
}

// lapse says why a ticket has left its tag's row for want of a verdict, if it has.
type lapse uint8

const (
	// unexplained may be an outage.
	unexplained lapse = iota + 1
	// retried has its place again, since a younger order got through.
	retried
	// ownTrouble had no verdict even then.
	ownTrouble
)

func (c *Chain) turnPatience() time.Duration { return turnPatience + turnBlocks*c.profile.BlockTime }

// mayKeepTurn reports whether an order keeps its tag's turn through a nap, and counts the nap if so. The bound on the tag
// keeps many unreadable orders from adding up, and that on the order keeps one from delaying every turn.
func (t *Ticket) mayKeepTurn(span time.Duration) bool {
	if !t.order.Spec.Exclusive {
		return false
	}
	switch at := t.tagSeat(); {
	case at.lapse == ownTrouble:
	case max(t.kept, at.kept) < t.chain.turnPatience():
		t.kept, at.kept = t.kept+span, at.kept+span
		return true
	case at.lapse == retried && at.proven:
		at.lapse = ownTrouble
	case at.lapse != unexplained:
		at.lapse, at.unexplained = unexplained, append(at.unexplained, t)
	}
	return false
}

// awaitsVerdict reports whether a ticket waits only to be checked again.
func (t *Ticket) awaitsVerdict() bool {
	return t.state == quarantined || t.state == asleep && t.nap.reason == wire.ForCheck
}

func (t *Ticket) wouldPassLapsed() bool {
	return t.order.Spec.Exclusive && slices.ContainsFunc(t.tagSeat().unexplained, func(u *Ticket) bool {
		return u.awaitsVerdict() && u.chain == t.chain && u.aheadInRow(t)
	})
}

// rehearsed gives the orders that t would have passed their places again.
func (s *Scheduler) rehearsed(t *Ticket) {
	p := &t.tagSeat().patience
	p.kept, p.proven, t.survived = t.chain.turnPatience()-lastChance, true, 0
	p.unexplained = slices.DeleteFunc(p.unexplained, func(u *Ticket) bool {
		if u.chain != t.chain {
			return false
		}
		if u.kept, u.naps, u.tagSeat().lapse = 0, 0, retried; u.awaitsVerdict() {
			s.enter(u, ready)
		}
		return true
	})
}
