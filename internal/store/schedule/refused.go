package schedule

import (
	"errors"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Nonces are consecutive, so the ledger takes nothing of a write after an order that it refuses. A first refusal is usually
// a race with some change. An order that is refused again naps, and goes last in its batches, where it sets nobody back.

// Refused takes the transaction at which the ledger stopped a write, and why.
func (s *Scheduler) Refused(tx *wire.Unsigned, why error) {
	t := s.tickets[tx.Order]
	ofLane := errors.Is(why, ledger.ErrWrongEpoch) || errors.Is(why, ledger.ErrNonce) || errors.Is(why, ledger.ErrWindow)
	if t == nil || t.batch == nil || tx.Kind != order.Original || ofLane {
		return
	}
	if t.refusals++; t.refusals > 1 {
		t.survived, t.refusal = -1, why
	}
}

// setBack delays an order that the ledger has refused again.
func (s *Scheduler) setBack(t *Ticket, r *rulings) {
	t.gotNoVerdict(s.now.Monotonic)
	if s.nap(t); t.naps > napsUntilShown {
		s.show(t, t.chain.state.Cursor.Number, order.Failure{Detail: "the journal refuses it: " + t.refusal.Error()}, r)
	}
}
