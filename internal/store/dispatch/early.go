package dispatch

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Orders go early only while a commit takes under this share of max_check_age, since waiting for
// two commits ages their checks.
const earlyShare = 8

// early follows the new orders that are checked and signed while their acceptance is being committed.
type early struct {
	// keys are those of the tickets whose submissions are not yet applied.
	keys map[string]struct{}
	// waiting are the writes that wait for such a submission.
	waiting []*wire.Journal
}

func (l *Leader) strained() bool { return l.cfg.Strained != nil && l.cfg.Strained() }

// queueEarly returns a ticket, or nil, for each submission.
func (l *Leader) queueEarly(submissions []ledger.Submission) []*schedule.Ticket {
	if p := &l.proposals; p.pendingBytes >= l.cfg.Limits.Bytes || p.took > l.cfg.Tuning.MaxCheckAge/earlyShare {
		return nil
	}
	// Otherwise their tickets are issued beside the ledger, which saves more time than a commit takes. See journal/leader-at-30000.md.
	if l.strained() {
		return nil
	}
	tickets := make([]*schedule.Ticket, len(submissions))
	for i, s := range submissions {
		if s.Refusal == 0 && l.likelyDue(s.Spec) {
			l.early.keys[s.Spec.Key] = struct{}{}
			tickets[i] = l.schedule.QueueEarly(l.ledger.AsAccepted(s.Spec), l.now)
		}
	}
	return tickets
}

// likelyDue reports whether saving a spec should make a new order that waits for nothing. A wrong
// guess costs the rest of its batch a second check, so repeats, which are common, are looked up.
func (l *Leader) likelyDue(spec *order.Spec) bool {
	_, pending := l.early.keys[spec.Key]
	plain := spec.Revision == 0 && spec.Trigger == nil && spec.After == "" && len(ledger.Groups(spec)) == 0
	now := l.now.Interval()
	inTime := spec.NotBefore <= now.Earliest && (spec.ExpiresAt == 0 || spec.ExpiresAt > now.Latest)
	return plain && inTime && !pending && l.ledger.Order(spec.Key) == nil
}

func (l *Leader) confirmEarly(tickets []*schedule.Ticket, results []wire.Result) {
	for i, t := range tickets {
		if t != nil {
			delete(l.early.keys, t.Key())
			l.schedule.ConfirmEarly(t, results[i])
		}
	}
}

// retryWaiting offers the writes that were waiting to the journal again.
func (l *Leader) retryWaiting() {
	writes := l.early.waiting
	l.early.waiting = nil
	for _, write := range writes {
		l.journal(write)
	}
}
