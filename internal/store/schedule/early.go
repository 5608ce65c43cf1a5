package schedule

import (
	"iter"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A plain new order is checked and signed while its acceptance is still being committed. Until then it
// has no ID, so lanes know it by an alias. Its write enters the log only under the ID that the ledger
// gave to that very submission. Aliases begin again in each term, and so rely on the refusal of a write
// whose stamp is from another.

// firstAlias is above every ID, so the ledger takes an alias for no order at all.
const firstAlias order.ID = 1 << 63

func (t *Ticket) unsaved() bool { return t.order.ID >= firstAlias }

// Key returns the key of the ticket's order.
func (t *Ticket) Key() string { return t.order.Spec.Key }

// QueueEarly puts a submission in line before it is saved. ConfirmEarly must follow.
func (s *Scheduler) QueueEarly(spec *order.Spec, now Clock) *Ticket {
	s.now = now
	s.aliases++
	o := &order.Order{ID: firstAlias + s.aliases, Spec: spec, MinBlock: spec.MinBlock, Deadline: spec.ExpiresAt}
	return s.issue(o, now.Monotonic, o.ID)
}

// ConfirmEarly gives a ticket the order that its submission made, or else ends it. At revision zero,
// Saved always means a new order.
func (s *Scheduler) ConfirmEarly(t *Ticket, result wire.Result) {
	o := result.Order.Order()
	if result.Status != wire.Saved || o.State != order.Queued {
		t.spoil()
		s.enter(t, gone)
		return
	}
	t.settle(s.now.Monotonic)
	t.order, s.tickets[o.ID], t.timesheet.waits = o, t, nil // Its story begins only now.
	if s.renewNap(t); t.state == ready && t.deadline != o.Deadline {
		s.enter(t, ready)
	}
}

// Named returns a write with IDs for its aliases, ending before the first order that was not saved.
// It returns nil while that is not yet known of one.
func (ln *Lane) Named(write *wire.Journal) *wire.Journal {
	if !slices.ContainsFunc(write.Txs, hasAlias) {
		return write
	}
	named, b := *write, ln.batchOf(write)
	named.Txs = slices.Clone(write.Txs)
	at := 0
	for i := range named.Txs {
		for id := range renamable(&named.Txs[i].Tx) {
			if *id < firstAlias {
				continue
			}
			for b != nil && at < len(b.items) && b.items[at].Order != *id {
				at++
			}
			switch {
			case b == nil || at == len(b.items) || b.tickets[at].state == gone:
				named.Txs = named.Txs[:i]
				return &named
			case b.tickets[at].unsaved():
				return nil
			}
			*id = b.tickets[at].order.ID
		}
	}
	return &named
}

func hasAlias(s wire.Signed) bool {
	return s.Tx.Order >= firstAlias || s.Tx.Manifest != nil && slices.ContainsFunc(s.Tx.Manifest.Members, func(m order.Member) bool { return m.Order >= firstAlias })
}

// renamable visits the IDs of a transaction's orders. A carrier first gets a manifest of its own.
func renamable(tx *wire.Unsigned) iter.Seq[*order.ID] {
	return func(yield func(*order.ID) bool) {
		if tx.Manifest == nil {
			yield(&tx.Order)
			return
		}
		tx.Manifest = new(*tx.Manifest)
		tx.Manifest.Members = slices.Clone(tx.Manifest.Members)
		for i := range tx.Manifest.Members {
			if !yield(&tx.Manifest.Members[i].Order) {
				return
			}
		}
	}
}
