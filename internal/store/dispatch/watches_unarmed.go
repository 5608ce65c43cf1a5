package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A subject that is owed an order and has no run is asked about as soon as the cause may have gone: for want of room, for a file,
// or for an expiry that only a new block moves. A new leader asks about them all, so none of this needs to outlast an election.

// roomRetry is how often crowded subjects are asked about, if their watch has room and their shard may have.
const roomRetry = 5 * time.Second

type unarmed struct {
	// reconsidered has the last subject that has been asked about, for each state whose subjects all are to be.
	reconsidered map[order.SubjectState]order.Subject
	// judgedBy are the files by which the answers have been vetted and routed.
	judgedBy judges

	// crowded is the last subject that has been offered room, and offered how many places have been since offeredAt.
	crowded   order.Subject
	offered   int
	offeredAt time.Duration

	// newest and before are the last two blocks that have been followed.
	newest, before sighting
	// expired has the subjects whose orders have expired since the newest came.
	expired map[order.Subject]bool
}

type judges struct {
	follower *file
	standing *wire.Standing
}

// sighting has a zero time for the block at which a leader began.
type sighting struct {
	block uint64
	at    order.Time
}

func newUnarmed(cursor uint64) unarmed {
	return unarmed{newest: sighting{block: cursor}, expired: map[order.Subject]bool{}}
}

func (w *watchState) reconsider() {
	w.reconsidered = map[order.SubjectState]order.Subject{order.Invalid: "", order.Unresolved: ""}
}

func (l *Leader) reviewUnarmed(w *watchState) {
	if by := (judges{l.files.byName[w.chain.state.Follower], l.files.standing}); by != w.judgedBy {
		w.judgedBy = by
		w.reconsider()
	}
	w.offerRoom(w.Watch.Watch.MaxRuns-l.ledger.LiveRuns(w.name()), l.now.Monotonic)
	w.renewExpired(l.now.Wall)
	for _, state := range []order.SubjectState{order.Invalid, order.Unresolved} {
		for last, goesOn := w.reconsidered[state]; goesOn && len(w.asked) < walkWindow; last, goesOn = w.reconsidered[state] {
			if w.reconsidered[state] = w.NextIn(state, last); w.reconsidered[state] == "" {
				delete(w.reconsidered, state)
			} else {
				w.ask(wire.Due{Subject: w.reconsidered[state]})
			}
		}
	}
}

// offerRoom asks about a crowded subject for each place that its watch has gained. They take turns.
func (w *watchState) offerRoom(room int, now time.Duration) {
	if now-w.offeredAt >= roomRetry {
		w.offered, w.offeredAt = 0, now
	}
	for places := min(room-w.offered, w.Counts[order.Crowded], walkWindow-len(w.asked)); places > 0; places-- {
		if w.crowded = w.NextIn(order.Crowded, w.crowded); w.crowded == "" {
			w.crowded = w.NextIn(order.Crowded, "")
		}
		w.ask(wire.Due{Subject: w.crowded})
	}
	w.offered = max(room, 0)
}

// noteExpiry takes each answer. An order that had expired when its block came would fare no better at the next.
func (w *watchState) noteExpiry(a *wire.Answer, block uint64, now order.Time) {
	switch {
	case a.Kind != wire.OwesOrder || a.Spec.ExpiresAt == 0 || a.Spec.ExpiresAt >= now:
	case block == w.newest.block && w.newest.at < a.Spec.ExpiresAt:
		w.expired[a.Subject] = true
	case block == w.before.block && w.before.at < a.Spec.ExpiresAt:
		w.ask(wire.Due{Subject: a.Subject, MinBlock: w.newest.block})
	}
}

func (w *watchState) renewExpired(now order.Time) {
	cursor := w.chain.state.Cursor.Number
	if cursor == w.newest.block {
		return
	}
	w.before, w.newest = w.newest, sighting{cursor, now}
	for _, s := range slices.Sorted(maps.Keys(w.expired)) {
		w.ask(wire.Due{Subject: s, MinBlock: cursor})
	}
	clear(w.expired)
}
