package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"filippo.io/age"

	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

const (
	// callTimeout bounds the calls of the target that move no object, or only a label.
	callTimeout = 20 * time.Second
	// logObjectBytes is about the most log in one object, and so the most that a failed upload or a restart wastes.
	logObjectBytes = 4 << 20
)

var (
	errCompacted  = errors.New("the stores' logs have moved on past the backup's end")
	errForked     = errors.New("the stores have lost entries that the backup holds")
	errGeneration = errors.New("the target has none of the stores' generation")
	errKeys       = errors.New("the last one is not known to be encrypted to the present keys")
	errUnwritten  = errors.New("writing to the target")
	errAhead      = errors.New("the last one has a base past the end of its log, which may be of another history")
)

// writer backs up one shard. One goroutine follows the log, and another does the upkeep, which may take long.
type writer struct {
	shelf      Shelf
	recipients []age.Recipient
	author     *tls.Certificate
	stores     stores
	host       string
	// scratch is a directory for a base on its way to the target.
	scratch string
	keep    func() time.Duration
	log     *slog.Logger
	// polls are the questions that a store has yet to answer.
	polls sync.WaitGroup
	// unmoved reports whether the target is still the place where the series was found or begun. Only the log's goroutine uses it.
	unmoved func() bool
	// unsure is a log whose writing failed. The target may have it all the same, so nothing else is written until it surely does.
	// Only then are the stores compared with the series' true end. Only the log's goroutine uses it.
	unsure *sealedLog

	mu     sync.Mutex
	survey survey
	// series is the one being written, and tip the end of its log, even if the target has since lost that.
	series *series
	tip    object
	// trail is kept up while the upkeep has a base that the log has yet to reach.
	trail *trail
	// saved is the furthest that the series has been reported to reach.
	saved uint64
	// absent means that the target lacks the whole series. recheck, which outlasts that, has the upkeep list it.
	absent, recheck bool
	// troubles holds why each task's last step failed.
	troubles        [tasks]string
	basing, pruning chore
	// unwritten means that the log's last step had something for the target, and could not write it.
	unwritten bool
}

const (
	logTask = iota
	upkeepTask
	archiveTask
	tasks
)

// run also runs the tasks that need the survey.
func (w *writer) run(ctx context.Context, others ...func(context.Context)) {
	w.poll(ctx)
	w.polls.Wait() // The first to answer may be of a former generation.
	defer w.polls.Wait()
	var running sync.WaitGroup
	defer running.Wait()
	for _, task := range append(others, w.keepUp) {
		running.Go(func() { task(ctx) })
	}
	stepped := make(chan struct{}, 1)
	running.Go(func() { w.keepPolling(ctx, stepped) })
	w.repeat(ctx, logTask, func() (again bool, err error) {
		again, err = w.advance(ctx)
		w.mu.Lock()
		w.unwritten = errors.Is(err, errUnwritten)
		w.mu.Unlock()
		select {
		case stepped <- struct{}{}:
		default:
		}
		return again, err
	})
}

// repeat takes a step each logPeriod, or at once if the last asks for that, and reports a change of its trouble.
func (w *writer) repeat(ctx context.Context, task int, step func() (again bool, err error)) {
	ticks := time.NewTicker(logPeriod)
	defer ticks.Stop()
	for {
		again, err := step()
		if ctx.Err() != nil {
			return
		}
		w.mu.Lock()
		former := w.troubles[task]
		w.troubles[task] = ""
		if err != nil {
			w.troubles[task] = err.Error()
		}
		w.mu.Unlock()
		if err != nil && former == "" {
			w.log.Warn("the backup is held up, and keeps trying", "error", err)
		} else if err == nil && former != "" {
			w.log.Info("the backup goes on")
		}
		if !again {
			select {
			case <-ticks.C:
			case <-ctx.Done():
			}
		}
	}
}

// attach finds the series of a store's generation, or begins one. Other series on the shelf may be newer, and
// be those of a copy of the cluster.
func (w *writer) attach(ctx context.Context, store polled) (again bool, err error) {
	found, err := w.shelf.catalog(ctx)
	if err != nil {
		return false, err
	}
	var own *series
	parent := store.Origin
	for _, s := range slices.Backward(found.series) {
		tip := s.tip()
		if tip.last == 0 {
			continue
		}
		entries, err := w.fetch(ctx, store.Generation, tip.last, oneEntry)
		if err != nil && !errors.Is(err, errCompacted) {
			return false, err
		}
		goesOn := len(entries) > 0 && sumOf(entries[0]) == tip.sum
		if s.generation == store.Generation && (goesOn || own == nil) {
			own = s
		}
		if goesOn {
			parent = Point{s.number, s.generation, max(store.Commit, s.end())}
			break
		}
	}
	if own == nil {
		return w.begin(ctx, found, store, parent, errGeneration)
	}
	own.inherited = true
	w.follow(own)
	w.log.Info("backing up", "series", own.number, "reaches", own.reach())
	return true, nil
}

func (w *writer) follow(s *series) {
	w.unmoved, w.unsure = w.shelf.Pin(), nil
	w.mu.Lock()
	defer w.mu.Unlock()
	w.series, w.tip, w.trail, w.saved, w.absent, w.survey.rewrites = s, s.tip(), nil, 0, false, 0
}

// present returns an error if the target lacks a series' label and its base, as a mount point does without its volume.
// What is written there would be hidden when the volume came back.
func (w *writer) present(ctx context.Context, s *series) error {
	if s.label == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	w.mu.Lock()
	bases := slices.Clone(s.bases)
	w.mu.Unlock()
	_, err := w.shelf.Size(ctx, s.label.Name)
	if errors.Is(err, fs.ErrNotExist) && len(bases) > 0 {
		if _, err = w.shelf.Size(ctx, bases[len(bases)-1].Name); err == nil {
			err = w.shelf.putLabel(ctx, *s.label)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.absent = errors.Is(err, fs.ErrNotExist); w.absent {
		w.recheck = true
		return fmt.Errorf("series %d has gone from the target: mount it again, or if it will not come back, restart the backup: %w", s.number, err)
	}
	return err
}

func (w *writer) progress() progress {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := progress{Trouble: cmp.Or(w.troubles[logTask], w.troubles[upkeepTask]), ArchiveTrouble: w.troubles[archiveTask], Stuck: cmp.Or(w.basing.stuck, w.pruning.stuck)}
	if w.series != nil {
		p.Generation, p.Saved = w.series.generation, w.series.reach()
		w.saved = max(w.saved, p.Saved)
		p.Broken = w.absent || p.Saved < w.saved
	}
	return p
}

// advance writes the log's next object, in a new series if it cannot follow the last. It reports whether more is waiting.
func (w *writer) advance(ctx context.Context) (again bool, err error) {
	stores := w.ranked()
	if len(stores) == 0 {
		return false, errors.New("no store of the shard answers and has passed its restart gate; --log-level debug says why")
	}
	best := stores[0]
	if w.series == nil || w.series.generation != best.Generation {
		return w.attach(ctx, best)
	}
	if err := w.present(ctx, w.series); errors.Is(err, fs.ErrNotExist) && w.unmoved() { // It was emptied.
		return w.attach(ctx, best)
	} else if err != nil {
		return false, err
	}
	if w.unsure != nil {
		err := w.putUnsure(ctx, w.series)
		return err == nil, err
	}
	entries, err := w.fetch(ctx, best.Generation, cmp.Or(w.tip.last, best.Commit, 1), allEntries)
	parent := Point{w.series.number, w.series.generation, best.Commit}
	w.mu.Lock()
	end, wentBack := w.series.end(), w.survey.wentBack()
	w.mu.Unlock()
	switch {
	case w.tip.last == 0 && len(entries) > 0:
		return w.put(ctx, w.series, entries)
	case w.tip.last == 0:
		return false, err
	case wentBack || len(entries) > 0 && sumOf(entries[0]) != w.tip.sum:
		err, parent = errForked, Point{}
	case errors.Is(err, errCompacted):
	case len(entries) == 0:
		return false, err
	case !w.hasKeysOf(w.series):
		err, parent.Index = errKeys, max(parent.Index, end)
	case end > w.tip.last: // Version 4 wrote such bases, and a target may lose its newest logs.
		err, parent.Index = errAhead, max(parent.Index, end)
	case len(entries) == 1:
		return false, err
	default:
		cutShort := err != nil
		full, err := w.put(ctx, w.series, entries[1:])
		return err == nil && (full || cutShort), err
	}
	found, listErr := w.shelf.catalog(ctx)
	if listErr != nil {
		return false, listErr
	}
	return w.begin(ctx, found, best, parent, err)
}

// begin starts a new series. Its log starts at a store's newest commit, and the upkeep then gives it a base.
func (w *writer) begin(ctx context.Context, found *catalog, store polled, parent Point, why error) (again bool, err error) {
	newest := cmp.Or(found.newest(), &series{}).number
	w.mu.Lock()
	if w.series != nil && !w.absent { // The listing may be late.
		newest = max(newest, w.series.number)
	}
	w.mu.Unlock()
	id := seriesID{newest + 1, store.Generation, errors.Is(why, errForked)}
	l := label{series: id, parent: parent, keys: digestOf(w.recipients), writer: writerName(w.host)}.named(w.shelf.prefix)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := w.shelf.reserve(ctx, l); err != nil {
		return false, fmt.Errorf("%w: %w", errUnwritten, err)
	}
	level := slog.LevelInfo
	if id.forked || errors.Is(why, errCompacted) {
		level = slog.LevelWarn
	}
	w.log.Log(ctx, level, "a new series begins", "series", id.number, "generation", id.generation, "cause", why)
	w.follow(&series{seriesID: id, label: &l})
	return true, nil
}

// hasKeysOf reports whether a series is known to be encrypted to the present keys.
func (w *writer) hasKeysOf(s *series) bool {
	return s.label != nil && s.label.keys == digestOf(w.recipients)
}

// sealedLog is an object on its way to the target.
type sealedLog struct {
	object
	sealed []byte
	sums   []uint64
}

// put reports whether there were so many entries that more may be waiting.
func (w *writer) put(ctx context.Context, to *series, entries []replica.Entry) (full bool, _ error) {
	first, size, total := 0, 0, 0
	for i, e := range entries {
		if size += entryHeader + len(e.Data); size >= logObjectBytes || i == len(entries)-1 {
			if err := w.putLog(ctx, to, entries[first:i+1]); err != nil {
				return false, err
			}
			first, size, total = i+1, 0, total+size
		}
	}
	return total > maxLogBytes/2, nil
}

func (w *writer) putLog(ctx context.Context, to *series, entries []replica.Entry) error {
	last := entries[len(entries)-1]
	log := &sealedLog{object: object{series: to.seriesID, first: entries[0].Index, last: last.Index, sum: sumOf(last)}.named(w.shelf.prefix)}
	var sealed bytes.Buffer
	if err := seal(&sealed, log.Name, w.recipients, w.author, bytes.NewReader(appendEntries(nil, entries...))); err != nil {
		return err
	}
	log.sealed, log.Size = sealed.Bytes(), int64(sealed.Len())
	for _, e := range entries {
		log.sums = append(log.sums, sumOf(e))
	}
	w.unsure = log
	return w.putUnsure(ctx, to)
}

func (w *writer) putUnsure(ctx context.Context, to *series) error {
	log := w.unsure
	if err := w.shelf.putOnce(ctx, log.Name, sectionOf(log.sealed)); err != nil {
		return fmt.Errorf("%w: %w", errUnwritten, err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	to.add(log.object)
	w.tip, w.unsure = log.object, nil
	if w.trail != nil {
		w.trail.sums = append(w.trail.sums, log.sums...)
	}
	return nil
}
