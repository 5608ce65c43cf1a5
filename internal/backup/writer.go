package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"filippo.io/age"

	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

const (
	// stragglerWait is how long a poll waits for other stores, once one has answered.
	stragglerWait = 250 * time.Millisecond
	// askTimeout and putTimeout bound the reading and the writing of one object of the log.
	askTimeout = 10 * time.Second
	putTimeout = 20 * time.Second
	// listTimeout is for the listing of days of log.
	listTimeout = 5 * time.Minute
)

var (
	errCompacted = errors.New("the stores' logs have moved on past the backup's end")
	errForked    = errors.New("the stores have lost entries that the backup holds")
)

// writer backs up one shard. One goroutine follows the log, and another does the upkeep, which may take long.
type writer struct {
	shelf      Shelf
	recipients []age.Recipient
	stores     stores
	// scratch is a directory for a base on its way to the target.
	scratch string
	keep    func() time.Duration
	log     *slog.Logger
	// polls are the questions that a store has yet to answer.
	polls sync.WaitGroup

	mu     sync.Mutex
	survey survey
	// series is the one being written, and tip the end of its log, even if the target has since lost that.
	series *series
	tip    object
	// troubles holds why the log's and the upkeep's last step failed.
	troubles [2]string
}

func (w *writer) run(ctx context.Context) {
	defer w.polls.Wait()
	var upkeep sync.WaitGroup
	defer upkeep.Wait()
	w.repeat(ctx, 0, func() (again bool, err error) {
		defer w.poll(ctx)
		if w.series == nil {
			if err = w.resume(ctx); err == nil {
				upkeep.Go(func() { w.keepUp(ctx) })
			}
			return err == nil, err
		}
		return w.advance(ctx)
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
		if w.troubles[task] = ""; err != nil {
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

// resume finds where an earlier process stopped.
func (w *writer) resume(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	found, err := w.shelf.catalog(ctx)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.series = cmp.Or(found.newest(), &series{})
	w.tip = w.series.tip()
	w.log.Info("backing up", "series", w.series.number, "reaches", w.series.reach())
	return nil
}

// poll tells every store how far the backup reaches, and learns where they stand.
func (w *writer) poll(ctx context.Context) {
	r, names := request{Progress: w.progress()}, w.stores.names()
	answers := make(chan *polled, len(names))
	for _, name := range names {
		w.polls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			var store *polled
			err := w.stores.ask(ctx, name, r, func(a answer, _ io.Reader) error { store = &polled{name, a.Standing}; return nil })
			if answers <- store; err != nil {
				w.log.Debug("a store did not answer", "store", name, "error", err)
			}
		})
	}
	var heard []polled
	var stragglers <-chan time.Time
	for left := len(names); left > 0; left-- {
		select {
		case store := <-answers:
			if store != nil {
				heard, stragglers = append(heard, *store), cmp.Or(stragglers, time.After(stragglerWait))
			}
		case <-stragglers:
			left = 0
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.survey.take(heard, w.tip.last)
}

func (w *writer) progress() progress {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := progress{Trouble: cmp.Or(w.troubles[:]...)}
	if w.series != nil {
		p.Generation, p.Saved = w.series.generation, w.series.reach()
	}
	return p
}

// advance writes the log's next object, in a new series if it cannot follow the last. It reports whether more is waiting.
func (w *writer) advance(ctx context.Context) (again bool, err error) {
	if len(w.survey.ranked) == 0 {
		return false, errors.New("no store of the shard answers and has passed its restart gate; --log-level debug says why")
	}
	best, id := w.survey.ranked[0], w.series.seriesID
	var entries []replica.Entry
	switch {
	case best.Generation < id.generation:
		return false, fmt.Errorf("the stores are of generation %d, older than the backup's %d: restore them, or choose a new target", best.Generation, id.generation)
	case best.Generation > id.generation || w.tip.last == 0:
		return w.begin(ctx, best, nil)
	case w.survey.wentBack():
		err = errForked
	default:
		entries, err = w.fetch(ctx, id.generation, w.tip.last)
	}
	if len(entries) > 0 && sumOf(entries[0]) != w.tip.sum {
		err = errForked
	}
	switch {
	case errors.Is(err, errForked) || errors.Is(err, errCompacted):
		return w.begin(ctx, best, err)
	case err != nil || len(entries) < 2:
		return false, err
	}
	return w.put(ctx, w.series, entries[1:])
}

// begin starts a series at a store's newest commit. The upkeep gives it a base.
func (w *writer) begin(ctx context.Context, store polled, why error) (again bool, err error) {
	entries, err := w.fetch(ctx, store.Generation, max(store.Commit, 1))
	if err != nil || len(entries) == 0 {
		return false, err
	}
	next := &series{seriesID: seriesID{w.series.number + 1, store.Generation, errors.Is(why, errForked)}}
	if again, err = w.put(ctx, next, entries); err == nil && why != nil {
		w.log.Warn("a new series begins", "series", next.number, "cause", why)
	} else if err == nil {
		w.log.Info("a new series begins", "series", next.number, "generation", next.generation)
	}
	return again, err
}

// fetch returns entries from the best store that has them. The error is errCompacted only if none has.
func (w *writer) fetch(ctx context.Context, generation, from uint64) (entries []replica.Entry, failure error) {
	for _, store := range w.survey.ranked {
		limited, cancel := context.WithTimeout(ctx, askTimeout)
		err := w.stores.ask(limited, store.name, request{From: from, Progress: w.progress()}, func(a answer, rest io.Reader) (err error) {
			switch {
			case a.Generation != generation:
				return errors.New("its generation has changed")
			case a.Compacted:
				return errCompacted
			}
			entries, err = readEntries(rest, from)
			return err
		})
		if cancel(); err == nil {
			return entries, nil
		}
		if failure == nil || !errors.Is(err, errCompacted) {
			failure = fmt.Errorf("%s: %w", store.name, err)
		}
	}
	return nil, failure
}

// put reports whether the object was full.
func (w *writer) put(ctx context.Context, to *series, entries []replica.Entry) (full bool, err error) {
	last := entries[len(entries)-1]
	o := object{series: to.seriesID, first: entries[0].Index, last: last.Index, sum: sumOf(last)}.named(w.shelf.prefix)
	content := appendEntries(nil, entries...)
	var sealed bytes.Buffer
	if err := seal(&sealed, o.Name, w.recipients, bytes.NewReader(content)); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	o.Size = int64(sealed.Len())
	if err := w.shelf.Put(ctx, o.Name, io.NewSectionReader(bytes.NewReader(sealed.Bytes()), 0, o.Size)); err != nil {
		return false, fmt.Errorf("writing to the target: %w", err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	to.add(o)
	w.series, w.tip = to, o
	return len(content) > maxLogBytes/2, nil
}
