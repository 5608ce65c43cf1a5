package dispatch

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger/subject"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A resolver's expiry may move with time. So an unsigned run is resolved shortly before it expires, and is revised in place.
// Otherwise it would spend a key each time, lose its place in the queue, and be paused as a failure. See journal/bug-724-a-deadline-that-moves.md.

const (
	// renewalLead is how long before its expiry that is, or half way through a shorter life.
	renewalLead = 15 * time.Second
	// An answer may come from the same block as the last. So it is asked for again after half of what is left, until less than lastRenewal is.
	lastRenewal = 2 * time.Second
)

// renewalOf returns when the run that a subject's last answer has armed should be renewed, and when it expires. Both are zero if it needs no renewal.
func renewalOf(record *subject.Record, world subject.World) (due, expiry order.Time) {
	run := record.RunOf(record.Version)
	if record.State != order.Armed || run == nil {
		return 0, 0
	}
	o := world.Run(run.ID)
	if expiry = o.NewestSpec().ExpiresAt; expiry == 0 || o.Ended() || o.HasSlot() {
		return 0, 0
	}
	return expiry.Add(-min(renewalLead, expiry.Sub(record.SinceAt)/2)), expiry
}

// planRenewal leaves a distant expiry to the slow round, so that the renewals hold no more than two rounds' answers.
func (w *watchState) planRenewal(s order.Subject, record *subject.Record, world subject.World) {
	if due, _ := renewalOf(record, world); due != 0 && due.Sub(record.SinceAt) < 2*w.Watch.Watch.Round {
		w.renewals.Set(pause{due, s})
	}
}

func (w *watchState) renew(world subject.World, now order.Time) {
	for next, ok := w.renewals.Min(); ok && next.until <= now; next, ok = w.renewals.Min() {
		w.renewals.Delete(next)
		record := w.Subject(next.subject)
		if record == nil {
			continue
		}
		if due, expiry := renewalOf(record, world); due != 0 && due <= now {
			w.ask(wire.Due{Subject: next.subject, MinBlock: w.chain.state.Cursor.Number})
			if left := expiry.Sub(now); left > lastRenewal {
				w.renewals.Set(pause{now.Add(left / 2), next.subject})
			}
		}
	}
}
