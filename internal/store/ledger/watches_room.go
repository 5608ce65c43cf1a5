package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger/subject"
)

// Anyone can make subjects, so in a full shard a larger watch gives way to a smaller, and a subject that cannot run to one that is armed.
// See journal/bug-1130-a-large-watch-loses-others-subjects.md.

// blockBytes is the size of the number in an idleKey.
const blockBytes = 8

func isIdle(r *subject.Record) bool { return r.State == order.Closed && len(r.Open) == 0 }

// idleKey puts first the subjects that have been closed for longest.
func idleKey(s order.Subject, r *subject.Record) string {
	return string(binary.BigEndian.AppendUint64(nil, r.Since.Number)) + string(s)
}

// makeRoom forgets a subject that has no run, so that a full shard can take a watch's new one, and reports whether it has.
func (l *Ledger) makeRoom(w *Watch, fresh *subject.Record) bool {
	if l.version < subject.KeepsRunsFrom {
		return false
	}
	bySize := l.Watches()
	slices.SortStableFunc(bySize, func(a, b *Watch) int { return b.Subjects() - a.Subjects() })
	for _, other := range bySize {
		if s := l.givingWay(other, w, fresh); s != "" {
			l.countDropped(other, other.Subject(s))
			l.putSubject(other, s, nil)
			return true
		}
	}
	return false
}

// givingWay returns the subject of other that makes room for a new one of w, or "".
func (l *Ledger) givingWay(other, w *Watch, fresh *subject.Record) order.Subject {
	if key, found := other.idle.Min(); found && (other.Subjects() >= w.Subjects() || fresh.State == order.Armed) {
		// Old logs name no end of closed subjects. They must not push out one whose closing a reorg may undo.
		if s := order.Subject(key[blockBytes:]); other != w || fresh.State != order.Closed || l.World(w.Watch.ChainID).Final(w.Subject(s).Since) {
			return s
		}
	}
	for _, state := range unkeptStates {
		givesWay := fresh.State != order.Closed && (other.Subjects() > w.Subjects()+1 || fresh.State == order.Armed && state != order.Crowded)
		if s := other.firstRunless(state); givesWay && s != "" {
			return s
		}
	}
	return ""
}

// countDropped counts a subject that a full shard does not keep. A closed one is no loss to a watch that has its share of the room.
func (l *Ledger) countDropped(w *Watch, r *subject.Record) {
	if l.version < subject.KeepsRunsFrom || r.State != order.Closed || w.Subjects() < maxSubjects/l.watches.byName.Len() {
		w.Dropped++
		l.putWatch(w)
	}
}

// firstRunless returns one of the first subjects in a state that has no open run, or "".
func (w *Watch) firstRunless(state order.SubjectState) order.Subject {
	s := w.NextIn(state, "")
	for passed := 0; s != "" && len(w.Subject(s).Open) > 0; passed++ {
		if passed == passedForRoom {
			return ""
		}
		s = w.NextIn(state, s)
	}
	return s
}
