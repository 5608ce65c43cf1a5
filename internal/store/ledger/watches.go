package ledger

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger/subject"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A watch is a client inside the ledger. This file has the definitions, and watches_runs.go turns answers into orders. See journal/watches-in-the-ledger.md.

const (
	maxDefinitions = 64
	// maxSubjects bounds those of all a shard's watches. Before version 9, closed ones are not kept from tightSubjects on.
	maxSubjects, tightSubjects = 500_000, 400_000
	// removedPerApply bounds a command's time while a watch is removed.
	removedPerApply = 2048
	// passedForRoom bounds a search for a subject that can be dropped.
	passedForRoom = 64
)

// Why a watch is not changed.
var (
	ErrNoWatch       = errors.New("there is no watch of that name")
	errWatchExists   = errors.New("a watch of that name exists, with another definition")
	errWatchRemoving = errors.New("a watch of that name is still being removed")
	errWatchReshaped = errors.New("a watch cannot change its chain, or the number of words in its subjects")
	errNameReshaped  = errors.New("a watch of that name had another number of words in its subjects, so what it traded would trade again; if that is meant, use another name")
	errManyWatches   = errors.New("the shard has as many watches as it may")
	errTwinWatch     = errors.New("another watch has the same contract and resolver, and would trade each version a second time")
	errWatchesMoved  = errors.New("a watch has been changed since this request was made, so it did nothing")
	errWatchTooEarly = errors.New("watches need version 8, which `kestrel upgrade` raises the cluster to")
)

type watches struct {
	byName btree.Map[string, *Watch]
	// changedIn is the index of the entry that last changed a definition.
	changedIn uint64
	// words has the number in the subjects of each name that a watch has ever had.
	words map[string]int
	// subjects counts those of all watches.
	subjects int
	// live counts the runs that are open and unmined, by their watch's name.
	live map[string]int
	// unsaved are the rows of tableWatches that have changed since the last checkpoint was taken.
	unsaved map[string]struct{}
}

// Watch is a definition with its subjects. The caller must not change it.
type Watch struct {
	watchRecord
	subjects btree.Map[order.Subject, *subject.Record]
	// Counts has the number of its subjects in each state.
	Counts [order.SubjectStates]int
	// unkept has those in each of the unkeptStates.
	unkept [order.SubjectStates]btree.Set[order.Subject]
	// idle has those that are closed and have no run, by their idleKey.
	idle btree.Set[string]
}

// unkeptStates are those of subjects that are owed an order, or may be, and for which none is on its way.
var unkeptStates = []order.SubjectState{order.Invalid, order.Unresolved, order.Traded, order.Crowded}

// Subject returns a subject's record, or nil.
func (w *Watch) Subject(s order.Subject) *subject.Record {
	record, _ := w.subjects.Get(s)
	return record
}

// Subjects returns how many it has.
func (w *Watch) Subjects() int { return w.subjects.Len() }

// After visits the subjects that follow one, in order.
func (w *Watch) After(last order.Subject) iter.Seq2[order.Subject, *subject.Record] {
	return func(yield func(order.Subject, *subject.Record) bool) { w.subjects.Ascend(last+"\x00", yield) }
}

// SubjectAt returns the subject with so many before it, or "".
func (w *Watch) SubjectAt(place int) order.Subject {
	s, _, _ := w.subjects.GetAt(place)
	return s
}

// FirstBad returns a subject that is Invalid, Unresolved or Traded, or "".
func (w *Watch) FirstBad() order.Subject {
	return cmp.Or(w.NextIn(order.Invalid, ""), w.NextIn(order.Unresolved, ""), w.NextIn(order.Traded, ""))
}

// NextIn returns the first subject after another that is in a state, or "". The state is Invalid, Unresolved, Traded or Crowded.
func (w *Watch) NextIn(state order.SubjectState, last order.Subject) (next order.Subject) {
	w.unkept[state].Ascend(last+"\x00", func(s order.Subject) bool {
		next = s
		return false
	})
	return next
}

func (ws *watches) named(name string) *Watch {
	w, _ := ws.byName.Get(name)
	return w
}

// Watch returns the watch with a name, or nil.
func (l *Ledger) Watch(name string) *Watch { return l.watches.named(name) }

// Watches returns them all, by name.
func (l *Ledger) Watches() []*Watch { return l.watches.byName.Values() }

// WatchesAt returns what a wire.WatchChange's At is compared with.
func (l *Ledger) WatchesAt() uint64 { return l.watches.changedIn }

// HasWatches reports whether there is any.
func (l *Ledger) HasWatches() bool { return l.watches.byName.Len() > 0 }

// LiveRuns returns how many of a watch's runs are open and unmined.
func (l *Ledger) LiveRuns(name string) int { return l.watches.live[name] }

// index replaces a subject's record in memory, or with nil removes it.
func (ws *watches) index(w *Watch, s order.Subject, record *subject.Record) {
	if old := w.Subject(s); old != nil {
		w.Counts[old.State]--
		ws.subjects--
		w.unkept[old.State].Delete(s)
		if isIdle(old) {
			w.idle.Delete(idleKey(s, old))
		}
	}
	if record == nil {
		w.subjects.Delete(s)
		return
	}
	w.subjects.Set(s, record)
	w.Counts[record.State]++
	ws.subjects++
	if slices.Contains(unkeptStates, record.State) {
		w.unkept[record.State].Insert(s)
	} else if isIdle(record) {
		w.idle.Insert(idleKey(s, record))
	}
}

// putSubject is the one way in which a subject changes. record is nil to forget it.
func (l *Ledger) putSubject(w *Watch, s order.Subject, record *subject.Record) {
	l.watches.index(w, s, record)
	var numbers []uint64
	if r := record; r != nil {
		numbers = []uint64{uint64(r.State), r.Since.Number, r.Runs, uint64(len(r.Open)), uint64(r.Failures), uint64(r.Reverts), uint64(r.Until)}
	}
	l.noteWatchRow(subjectRow(w.Watch.Name, s), numbers...)
}

// putWatch follows every change of a watch's record.
func (l *Ledger) putWatch(w *Watch) { l.noteWatchRow(w.Watch.Name, w.Generation, w.Next, w.Dropped) }

// noteWatchRow has a row saved with the next checkpoint, and adds it to the checksum.
func (l *Ledger) noteWatchRow(row string, numbers ...uint64) {
	l.watches.unsaved[row] = struct{}{}
	l.sumAlso(row, numbers...)
}

// BarToWatch returns why a change would be refused, or nil.
func (l *Ledger) BarToWatch(change *wire.WatchChange) error {
	w, to := l.Watch(change.Name), change.To
	switch {
	case max(l.version, l.Version()) < order.WatchesFrom:
		return errWatchTooEarly
	case w == nil && (to == nil || change.Replaces):
		return ErrNoWatch
	case to == nil:
		return nil
	case to.Fault() != nil:
		return to.Fault()
	case to.Name != change.Name:
		return ErrNoWatch
	case slices.ContainsFunc(l.Watches(), func(other *Watch) bool {
		return other != w && !other.Removing && other.Watch.ChainID == to.ChainID && other.Watch.Contract == to.Contract && other.Watch.Resolver == to.Resolver
	}):
		return errTwinWatch
	case w == nil && cmp.Or(l.watches.words[to.Name], to.SubjectWords()) != to.SubjectWords():
		return errNameReshaped
	case w == nil && l.watches.byName.Len() >= maxDefinitions:
		return errManyWatches
	case w == nil:
		return nil
	case w.Removing:
		return errWatchRemoving
	case !change.Replaces && !to.Equal(w.Watch):
		return errWatchExists
	case to.ChainID != w.Watch.ChainID || to.SubjectWords() != w.Watch.SubjectWords():
		return errWatchReshaped
	}
	return nil
}

// changeWatch begins a new generation. No run is signed from then on, unless an answer of that generation arms it again.
func (l *Ledger) changeWatch(change *wire.WatchChange) error {
	isLate := change.At != nil && *change.At != l.watches.changedIn
	if err := l.BarToWatch(change); err != nil {
		if errors.Is(err, ErrNoWatch) && change.To == nil && !isLate { // The request that adds it may yet come.
			l.passWatchesAt()
		}
		return err
	}
	w, to := l.Watch(change.Name), change.To
	isSame := w != nil && (to == nil && w.Removing || to != nil && to.Equal(w.Watch))
	switch {
	case isLate && isSame:
		return nil
	case isLate:
		return errWatchesMoved
	case isSame && (!change.Replaces || w.Dropped == 0): // Otherwise it asks for the logs to be read again.
		l.passWatchesAt() // It may take back a change that has yet to come.
		return nil
	case w == nil:
		w = &Watch{watchRecord: watchRecord{Watch: to, Next: to.FromBlock}}
		l.watches.byName.Set(to.Name, w)
		l.watches.words[to.Name] = to.SubjectWords()
		l.noteWatchRow(to.Name+wordsRow, uint64(to.SubjectWords()))
	case to == nil:
		w.Removing = true
	case !to.ReadsAs(w.Watch) || w.Dropped > 0:
		w.Watch, w.Next, w.Dropped = to, to.FromBlock, 0
	default:
		w.Watch = to
	}
	w.Generation, w.Changed = l.meta.Applied, order.Change{By: l.by, At: l.now}
	l.passWatchesAt()
	l.putWatch(w)
	return nil
}

// rereadLogs follows the reorg of final blocks, whose successors may name other subjects. The new generation has every subject resolved again.
func (l *Ledger) rereadLogs(c *chain, from uint64) {
	for _, w := range l.Watches() {
		if w.Watch.ChainID == c.ID {
			w.Next, w.Generation = max(min(w.Next, from), w.Watch.FromBlock), l.meta.Applied
			l.putWatch(w)
		}
	}
}

func (l *Ledger) passWatchesAt() {
	l.watches.changedIn = l.meta.Applied
	l.noteWatchRow(changedInRow, l.meta.Applied)
}

// removing returns the first watch that is being removed, or nil.
func (ws *watches) removing() (first *Watch) {
	ws.byName.Scan(func(_ string, w *Watch) bool {
		if w.Removing {
			first = w
		}
		return first == nil
	})
	return first
}

// keepRemoving ends every command. It cancels a removed watch's runs in its operator's name, as a client would, so the signed ones get no-ops.
func (l *Ledger) keepRemoving() {
	w := l.watches.removing()
	if w == nil {
		return
	}
	l.by = w.Changed.By
	for range removedPerApply {
		s, record, some := w.subjects.Min()
		if !some {
			l.putWatch(w)
			l.watches.byName.Delete(w.Watch.Name)
			return
		}
		l.putSubject(w, s, nil)
		for _, run := range record.Open {
			l.cancelFor(l.order(run.ID).Spec.Key, &order.Failure{Reason: order.Cancelled, Detail: "its watch was removed"})
		}
	}
}
