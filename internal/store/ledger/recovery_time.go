package ledger

import (
	"cmp"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Stores that have served an old state have newer orders than it had. But a rollback ends a term, so the terms' times say where it ended.

// datesTermsFrom is the first version that keeps those times.
const datesTermsFrom = 7

func (l *Ledger) date(t *term) {
	if l.version >= datesTermsFrom {
		t.At = max(t.At, l.time.Earliest)
	}
}

// LastCommandAt returns a time no later than the newest command, or zero.
func (l *Ledger) LastCommandAt() order.Time { return endOf(l.lineage.Terms) }

func (l *Ledger) endOfEarlierTerms() order.Time {
	return endOf(l.lineage.Terms[:max(len(l.lineage.Terms), 1)-1])
}

func endOf(terms []term) (end order.Time) {
	for _, t := range terms {
		end = max(end, t.At)
	}
	return end
}

// sharedUntil returns a time up to which this history and the lost one are the same, or zero if nothing shows one. lost may be nil.
func (l *Ledger) sharedUntil(lost *wire.Commit) (until order.Time) {
	if lost != nil { // Every term since the rollback came after that commit.
		for _, t := range l.lineage.Terms {
			if t.ID == lost.TermID || t.At <= lost.At {
				until = max(until, t.At)
			}
		}
		return until
	}
	for _, c := range l.sortedChains() { // A lost call shows before the restart that lost it is cleared.
		if c.LostHistory != none || c.Suspicion.Kind == lostInRestart {
			until = min(cmp.Or(until, c.BeforeRestart), c.BeforeRestart)
		}
	}
	return until
}

// recallEarlierLosses edits the times of a recovery that has just begun. The stores cannot know whether every client has replayed an earlier loss.
func (l *Ledger) recallEarlierLosses(earlier *recoveryRecord) {
	r := &l.recovery
	if l.version >= datesTermsFrom {
		r.LastLossAfter = r.KnownUntil
	}
	if earlier.Active { // The newer orders of an unfinished recovery are its own.
		r.LastLossAfter = min(r.LastLossAfter, earlier.LastLossAfter)
	}
	if earlier.Active && l.version >= 4 || earlier.Rollback.Generation != 0 && l.version >= datesTermsFrom {
		r.KnownUntil = min(r.KnownUntil, earlier.KnownUntil)
	}
}
