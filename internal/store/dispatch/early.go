package dispatch

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A plain new order is checked and signed while its acceptance is still being committed. Until then it
// has no ID, so lanes know it by an alias. Its write waits here, and enters the log only under the ID
// that the ledger gave to that very submission. Aliases begin again in each term, and so rely on the
// refusal of a write whose stamp is from another.

const (
	// firstAlias is above every ID, so the ledger takes an alias for no order at all.
	firstAlias order.ID = 1 << 63
	// Orders go early only while a commit takes under this share of max_check_age, since waiting for
	// two commits ages their checks.
	earlyShare = 8
)

type early struct {
	aliases order.ID
	// keys are those of the tickets whose submissions are not yet applied.
	keys map[string]struct{}
	// waiting are the batches that hold a write back.
	waiting []*batch
}

func (t *ticket) unsaved() bool { return t.order.ID >= firstAlias }

// queueEarly returns a ticket, or nil, for each submission.
func (l *Leader) queueEarly(submissions []ledger.Submission) []*ticket {
	if p := &l.proposals; p.pendingBytes >= maxProposalBytes || p.took > l.cfg.Tuning.MaxCheckAge/earlyShare {
		return nil
	}
	tickets := make([]*ticket, len(submissions))
	for i, s := range submissions {
		if s.Refusal == 0 && l.likelyDue(s.Spec) {
			l.early.aliases++
			l.early.keys[s.Spec.Key] = struct{}{}
			tickets[i] = l.queue.line(&order.Order{ID: firstAlias + l.early.aliases, Spec: s.Spec, MinBlock: s.Spec.MinBlock}, l.now.Monotonic)
		}
	}
	return tickets
}

// likelyDue reports whether saving a spec should make a new order that waits for nothing. A wrong
// guess costs the rest of its batch a second check, so repeats, which are common, are looked up.
func (l *Leader) likelyDue(spec *order.Spec) bool {
	_, pending := l.early.keys[spec.Key]
	plain := spec.Revision == 0 && spec.Trigger == nil && len(ledger.Groups(spec)) == 0
	now := l.now.Interval()
	inTime := spec.NotBefore <= now.Earliest && (spec.ExpiresAt == 0 || spec.ExpiresAt > now.Latest)
	return plain && inTime && !pending && l.ledger.Order(spec.Key) == nil
}

// confirmEarly gives each ticket the order that its submission made, or else voids it. At revision
// zero, Saved always means a new order.
func (l *Leader) confirmEarly(tickets []*ticket, results []wire.Result) {
	for i, t := range tickets {
		if t == nil {
			continue
		}
		delete(l.early.keys, t.order.Spec.Key)
		if o := results[i].Order.Order(); results[i].Status == wire.Saved && o.State == order.Queued {
			t.order, l.queue.tickets[o.ID] = o, t
		} else {
			l.queue.remove(t)
		}
	}
}

// named returns a write with IDs for its aliases, ending before the first order that was not saved.
// It returns nil, and holds the write back, while that is not yet known of one.
func (l *Leader) named(b *batch, write *wire.Journal) *wire.Journal {
	named := *write
	named.Txs = slices.Clone(write.Txs)
	at := 0
	for i := range named.Txs {
		tx := &named.Txs[i].Tx
		if tx.Order < firstAlias {
			continue
		}
		for b != nil && at < len(b.items) && b.items[at].Order != tx.Order {
			at++
		}
		switch {
		case b == nil || at == len(b.items) || b.tickets[at].void:
			named.Txs = named.Txs[:i]
			return &named
		case b.tickets[at].unsaved():
			if b.held == nil {
				l.early.waiting = append(l.early.waiting, b)
			}
			b.held = write
			return nil
		}
		tx.Order = b.tickets[at].order.ID
	}
	return &named
}

// retryHeld offers the writes that were held back to the journal again.
func (l *Leader) retryHeld() {
	waiting := l.early.waiting
	l.early.waiting = nil
	for _, b := range waiting {
		write := b.held
		b.held = nil
		l.journal(write)
	}
}
