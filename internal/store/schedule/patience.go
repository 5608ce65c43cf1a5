package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An exclusive order is passed only for a trouble of its own, and never for an outage. The two look alike, so once an order
// has gone long without a verdict, the next only rehearses: it is checked and signed, but for a turn that the ledger refuses.
// That refusal proves that endpoints and signers work. The older order is then tried again. If it still fares no better, the one
// that rehearsed may pass it, in its very next check.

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
	// lapsed lists the tickets that are unexplained or suspected.
	lapsed []*Ticket
	// witness is the ticket whose rehearsal got through last, unless it has had no verdict since, or an order has been signed.
	witness *Ticket
}

// lapse says why a ticket has left its tag's row for want of a verdict, if it has.
type lapse uint8

const (
	// unexplained may be an outage.
	unexplained lapse = iota + 1
	// retried has its place again, since a younger order got through.
	retried
	// suspected had no verdict even then, so the witness may pass it.
	suspected
	// ownTrouble has been passed by the witness, so any order may pass it.
	ownTrouble
)

func (c *Chain) turnPatience() time.Duration { return turnPatience + turnBlocks*c.profile.BlockTime }

// mayKeepTurn reports whether an order keeps its tag's turn through a nap, and counts the nap if so. The bound on the tag
// keeps many unreadable orders from adding up, and that on the order keeps one from delaying every turn.
func (t *Ticket) mayKeepTurn(span time.Duration) bool {
	if !t.order.Spec.Exclusive {
		return false
	}
	at := t.tagSeat()
	if at.lapse != ownTrouble && max(t.kept, at.kept) < t.chain.turnPatience() {
		t.kept, at.kept = t.kept+span, at.kept+span
		return true
	}
	t.lapses()
	return false
}

// lapses notes that an exclusive order leaves its row for want of a verdict.
func (t *Ticket) lapses() {
	switch at := t.tagSeat(); at.lapse {
	case retried:
		at.lapse, at.lapsed = suspected, append(at.lapsed, t)
	case 0:
		at.lapse, at.lapsed = unexplained, append(at.lapsed, t)
	default:
	}
}

// gotNoVerdict voids what a ticket's rehearsal has proved, since the outage may be back.
func (t *Ticket) gotNoVerdict() {
	if t.order.Spec.Exclusive && t.tagSeat().witness == t {
		t.tagSeat().witness = nil
	}
}

func (t *Ticket) hasLastChance() bool { return t.order.Spec.Exclusive && t.tagSeat().lapse == retried }

// awaitsVerdict reports whether a ticket waits only to be checked again.
func (t *Ticket) awaitsVerdict() bool {
	return t.state == quarantined || t.state == asleep && t.nap.reason == wire.ForCheck
}

func (t *Ticket) wouldPassLapsed() bool {
	return t.order.Spec.Exclusive && slices.ContainsFunc(t.tagSeat().lapsed, func(u *Ticket) bool {
		mayPass := u.tagSeat().lapse == suspected && t.tagSeat().witness == t
		return !mayPass && u.awaitsVerdict() && u.chain == t.chain && u.aheadInRow(t)
	})
}

// rehearsed gives the orders that t would have passed their places again.
func (s *Scheduler) rehearsed(t *Ticket) {
	p := &t.tagSeat().patience
	p.kept, p.witness, t.survived = min(p.kept, t.chain.turnPatience()-lastChance), t, 0
	p.lapsed = slices.DeleteFunc(p.lapsed, func(u *Ticket) bool {
		if u.chain != t.chain {
			return false
		}
		if u.kept, u.naps, u.tagSeat().lapse = 0, 0, retried; u.awaitsVerdict() {
			s.enter(u, ready)
		}
		return true
	})
}

// signed takes the news that one of the tag's orders has a slot.
func (p *patience) signed(id order.ID) {
	byWitness := p.witness != nil && p.witness.order.ID == id
	p.lapsed = slices.DeleteFunc(p.lapsed, func(u *Ticket) bool {
		at := u.tagSeat()
		if byWitness && at.lapse == suspected && u.aheadInRow(p.witness) {
			at.lapse = ownTrouble
		}
		return at.lapse == ownTrouble || u.state == gone
	})
	p.kept, p.witness = 0, nil
}

// discount turns a rehearsal's failed check into no verdict, since it may be false only for lack of an earlier order.
// A stop's counts, as it only sends the stop back to rest.
func discount(verdict *wire.Verdict, item *wire.Item) {
	failed := verdict.Failure.Reason == order.PreconditionFailed || verdict.Failure.Reason == order.SimulationReverted
	if failed && item.Turn&rehearsal != 0 && item.Spec.Trigger == nil {
		verdict.Failure = order.Failure{Reason: order.Undecided, Detail: "its check fails, but an earlier order of its tag has yet to go: " + verdict.Failure.Detail}
	}
}
