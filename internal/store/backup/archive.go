package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// The archive has a file for each day, with a line for each order that ended on it. It follows the state, and no stream of
// events: each pass asks a store which days differ from what was written, and replaces those files whole. So a kill, a failover
// or a corrected end needs no rule of its own. A line that the store no longer has is kept, unless its key has ended on another day.

const (
	archiveFrom = 8
	// A pass reads every ended order, so the next waits restPerPass times as long, within these bounds.
	restPerPass, minArchiveRest, maxArchiveRest = 100, time.Minute, 6 * time.Hour
	// passPatience ends a pass whose store hangs. It sends nothing while it looks for the days that differ.
	passPatience = 6 * time.Hour

	daySuffix = ".jsonl.gz"
)

// Render appends an order as the API shows it.
type Render func(to []byte, o *order.Order) []byte

// archiver keeps one shard's archive.
type archiver struct {
	*writer
	settings func() config.Backup
	paths    config.Paths
	render   Render
	// failures counts the passes that have failed in a row. Each tries the next store.
	failures int
	// shrinking is how much of the last pass went on that, at the leader's pace.
	shrinking time.Duration
	// dueFrom is the day from which the next pass looks for orders to shrink. Empty is the oldest.
	dueFrom string
}

func (a *archiver) run(ctx context.Context) {
	var due time.Time
	var last config.Backup
	var trouble error
	var worked time.Duration // Passes that follow at once share one rest.
	a.repeat(ctx, archiveTask, func() (more bool, _ error) {
		a.mu.Lock()
		sources := a.survey.level()
		a.mu.Unlock()
		settings, began := a.settings(), time.Now()
		if settings.Archive == "" {
			return false, nil
		} else if len(sources) == 0 || settings == last && began.Before(due) {
			return false, trouble
		}
		target, err := OpenTarget(settings.Archive, a.paths)
		if err == nil {
			var before order.Time
			if settings.OrderRetention != 0 {
				before = order.TimeOf(began.Add(-settings.OrderRetention))
			}
			more, err = a.pass(ctx, a.shelf.on(target), sources[a.failures%len(sources)], before)
		}
		took := time.Since(began) - a.shrinking
		worked += took
		last, due, trouble, a.shrinking = settings, time.Now().Add(min(max(restPerPass*worked, minArchiveRest), maxArchiveRest)), nil, 0
		if !more {
			worked = 0
		}
		if errors.Is(err, errShort) { // No other store would mend that.
			trouble = fmt.Errorf("archiving: %w", err)
			return false, trouble
		} else if err != nil {
			if a.failures++; a.failures <= len(sources) { // Another store may do better at once.
				took = 0
			}
			due, trouble = time.Now().Add(min(restFactor*took+listPeriod, maxArchiveRest)), fmt.Errorf("archiving: %w", err)
			return false, trouble
		}
		if a.failures = 0; more {
			due = began
		}
		return more, nil
	})
}

func oldestFirst(files []dayFile) []dayFile {
	slices.SortFunc(files, func(a, b dayFile) int { return cmp.Or(cmp.Compare(a.day(), b.day()), cmp.Compare(a, b)) })
	return files
}

// pass brings some files up to a store's state, and has their orders shrink that ended before due. It reports whether other files wait.
func (a *archiver) pass(ctx context.Context, shelf Shelf, from polled, due order.Time) (more bool, err error) {
	found, err := readArchive(ctx, shelf)
	if err != nil {
		return false, err
	}
	for _, stored := range found.unfinished {
		if time.Since(stored.Modified) > passPatience {
			_ = shelf.Delete(ctx, stored.Name) // The next pass tries again.
		}
	}
	index, drafts := found.index, map[dayFile]*draft{}
	defer func() {
		for _, d := range drafts {
			d.discard()
		}
	}()
	offer, err := a.readDays(ctx, from, index, drafts, due)
	switch {
	case errors.Is(err, errEndedAnew):
		return true, shelf.writeIndex(ctx, index)
	case err == nil && len(offer.Shrunk) > 0 && !found.indexed: // As beneath a volume that is not mounted.
		return false, fmt.Errorf("%w%s", errNoIndex, shelf.prefix+indexName)
	case err != nil:
		return false, err
	case len(drafts) == 0:
		return false, found.short(shelf, offer.Shrunk)
	}
	again, failure := a.replaceAll(ctx, shelf, from, drafts, offer, found)
	if err := errors.Join(failure, shelf.writeIndex(ctx, index)); err != nil || again {
		return err == nil, err
	}
	if more, err = a.shrinkAll(ctx, shelf, drafts, index, time.Now().Add(shrinkingPerPass)); err != nil || more || offer.More {
		return err == nil, err
	}
	if a.dueFrom = offer.DueNext; a.dueFrom != "" {
		return true, nil
	}
	return false, found.short(shelf, offer.Shrunk)
}

// replaceAll stops at a failure, since a later day may hold an order that this one has yet to give up.
// It also stops, and reports that, once the later days' drafts no longer fit the lines that this one keeps for them.
func (a *archiver) replaceAll(ctx context.Context, shelf Shelf, from polled, drafts map[dayFile]*draft, offer dayOffer, found *listedArchive) (again bool, _ error) {
	for _, file := range oldestFirst(slices.Collect(maps.Keys(drafts))) {
		drafts[file].beside = found.beside[file]
		now, err := a.replace(ctx, shelf, from, drafts[file], found.index)
		if err != nil {
			return false, fmt.Errorf("%s: %w", shelf.nameOf(file), err)
		}
		kept := found.index[file].Found
		if now.Digest = offer.Digests[file]; now.Size == 0 {
			delete(found.index, file)
		} else {
			found.index[file] = now
		}
		if !maps.Equal(kept, now.Found) {
			found.index.doubtAfter(file)
			return true, nil
		}
	}
	return false, nil
}

// shrinkAll reports whether its time ran out.
func (a *archiver) shrinkAll(ctx context.Context, shelf Shelf, drafts map[dayFile]*draft, index index, until time.Time) (more bool, _ error) {
	defer func(began time.Time) { a.shrinking = time.Since(began) }(time.Now())
	files := oldestFirst(slices.Collect(maps.Keys(drafts)))
	slices.SortStableFunc(files, func(a, b dayFile) int { return cmp.Compare(b[0], a[0]) }) // Orders go before their carriers, which wait for them.
	for _, file := range files {
		count, err := a.shrink(ctx, shelf, drafts[file], index[file].Size, until)
		if count > 0 {
			a.log.Info("orders have shrunk", "day", file, "orders", count)
		}
		if errors.Is(err, errPassOver) {
			return true, nil
		} else if err != nil {
			return false, fmt.Errorf("shrinking the orders of %s: %w", file, err)
		}
	}
	return false, nil
}

func (s Shelf) nameOf(file dayFile) string { return s.prefix + string(file) + daySuffix }

// readDays makes a draft of each file that a store offers.
func (a *archiver) readDays(ctx context.Context, from polled, index index, drafts map[dayFile]*draft, due order.Time) (offer dayOffer, _ error) {
	days := &dayRequest{Digests: map[dayFile]uint64{}, Due: due, DueFrom: a.dueFrom}
	for file, was := range index {
		if days.Digests[file] = was.Digest; was.Lost > 0 || was.Astray > 0 {
			days.Again = append(days.Again, file)
		}
	}
	err := a.askOf(ctx, from, request{Days: days}, func(said answer, rest io.Reader) error {
		if !said.Archives {
			return fmt.Errorf("the shard must first be raised to version %d, by `kestrel upgrade`", archiveFrom)
		}
		fields := bufio.NewReader(rest)
		text, err := readField(fields, nil)
		if err := cmp.Or(err, json.Unmarshal(text, &offer)); err != nil {
			return err
		}
		for file := range offer.Digests {
			d, err := newDraft(file, a.scratch)
			if err != nil {
				return err
			}
			drafts[file] = d
		}
		return a.fillDrafts(fields, index, drafts, due)
	})
	return offer, err
}

var errEndedAnew = errors.New("an order no longer has the end for which an earlier day has kept its line")

// fillDrafts gives errEndedAnew once it has edited the index, so that the next pass compares those days first.
func (a *archiver) fillDrafts(fields *bufio.Reader, index index, drafts map[dayFile]*draft, due order.Time) (err error) {
	keepers := maps.Clone(index)
	maps.DeleteFunc(keepers, func(_ dayFile, w written) bool { return len(w.Found) == 0 })
	var outdated error
	for row, line := []byte(nil), []byte(nil); ; {
		if row, err = readField(fields, row); errors.Is(err, io.EOF) {
			return outdated
		} else if err != nil {
			return err
		}
		o := new(order.Order)
		if _, err := o.UnmarshalMsg(row); err != nil {
			return err
		}
		d := drafts[fileOf(o.EndedAt, o.IsCarrier())]
		if d == nil {
			return fmt.Errorf("it sent %q, which is of no day that it offered", o.Spec.Key)
		}
		keeper := keepers.keeperOf(o.Spec.Key)
		if keeper != "" && drafts[keeper] == nil && keepers[keeper].Found[o.Spec.Key] != ledger.EndOf(o).Trade() {
			index[keeper], outdated = written{Size: keepers[keeper].Size}, errEndedAnew
		}
		line = append(a.render(line[:0], order.Redact(o).Order()), '\n')
		if err := d.add(o, line, due, keeper != ""); err != nil {
			return err
		}
	}
}

// askOf asks a store that must not have been restored since it was polled.
func (a *archiver) askOf(ctx context.Context, store polled, r request, use func(answer, io.Reader) error) error {
	r.Progress = a.progress()
	ctx, alarm := withAlarm(ctx, passPatience)
	err := a.stores.ask(ctx, store.name, r, func(said answer, rest io.Reader) error {
		if said.Generation != store.Generation {
			return errors.New("its generation has changed")
		}
		return use(said, alarm.watch(rest, passPatience))
	})
	if err := alarm.stop(err); err != nil {
		return fmt.Errorf("%s: %w", store.name, err)
	}
	return nil
}

// readField reads what appendField added. The error is io.EOF only if none has begun.
func readField(from *bufio.Reader, buf []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(from)
	if err != nil {
		return nil, err
	}
	buf = slices.Grow(buf[:0], int(min(size, maxRowBytes)))[:min(size, maxRowBytes)]
	if _, err = io.ReadFull(from, buf); errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return buf, err
}
