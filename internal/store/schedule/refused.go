package schedule

import (
	"errors"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Nonces are consecutive, so the ledger takes nothing of a write after an order that it refuses. A first refusal is usually
// a race with some change. An order that is refused again naps, and goes last in its batches, where it sets nobody back.

// Refused takes the transaction at which the ledger stopped a write, and why. member, unless nil, is the place in a carrier that was the cause.
func (s *Scheduler) Refused(tx *wire.Unsigned, member *int, why error) {
	ofLane := errors.Is(why, ledger.ErrWrongEpoch) || errors.Is(why, ledger.ErrNonce) || errors.Is(why, ledger.ErrWindow)
	switch {
	case tx.Kind != order.Original || ofLane:
	case tx.Manifest == nil:
		s.refused(tx.Order, why)
	case member != nil:
		s.refused(tx.OrderAt(*member), why)
	default:
		for i := range tx.Manifest.Members {
			s.refused(tx.OrderAt(i), why)
		}
	}
}

func (s *Scheduler) refused(id order.ID, why error) {
	t := s.tickets[id]
	if t == nil || t.batch == nil {
		return
	}
	if t.refusals++; t.refusals > 1 {
		t.survived, t.refusal = -1, why
	}
}

// setBack delays an order that the ledger has refused again.
func (s *Scheduler) setBack(t *Ticket, r *rulings) {
	s.noteSilence(t)
	s.nap(t)
	if t.naps > napsUntilShown {
		s.show(t, t.chain.state.Cursor.Number, order.Failure{Detail: "the journal refuses it: " + t.refusal.Error()}, r)
	}
}
