package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"
)

const (
	// restFactor is how many times as long as a failed read of a base the stores are left alone, once each has failed. Such a
	// failure may last, as a full disk does, and each read is of the whole state.
	restFactor = 4
	// baseSilence is how long a store may send nothing of a base. It doubles once every store has failed, since a large state takes long to copy.
	baseSilence, maxSilenceDoublings = 20 * time.Second, 5
	// A listing finds lost objects and prunes old ones. It costs by the object, so a large shelf gets fewer.
	listPeriod          = 5 * time.Second
	listPeriodPerObject = time.Millisecond
	maxListPeriod       = 5 * time.Minute
	// deleteTimeout bounds one deletion.
	deleteTimeout = 30 * time.Second
)

// spooled is a sealed base in a file without a name. A store is read once and at its own pace, however
// slow the target is and however often it fails.
type spooled struct {
	object
	file *os.File
	// content is the base's own stretch of the file, which comes after that of its new parts, if it has an upload.
	content *io.SectionReader
	upload  *upload
	// trail is the writer's, unless that has left the series. It is nil once the log has reached the base.
	trail *trail
}

// upkeep is the state of the goroutine that writes bases, and checks and prunes the shelf.
type upkeep struct {
	*writer
	base *spooled
	// failures counts the reads of a base that have failed in a row. Each tries the next store.
	failures int
	// readAt is when a base may next be read, after readErr.
	readAt  time.Time
	readErr error
	// listAt is when the shelf is next listed.
	listAt time.Time
	// foreign are the foreign objects that have been reported.
	foreign []string
	// swept are the lists that there were when parts were last deleted.
	swept []string
}

func (w *writer) keepUp(ctx context.Context) {
	u := &upkeep{writer: w}
	defer u.dropBase()
	w.repeat(ctx, upkeepTask, func() (bool, error) { return false, u.step(ctx) })
}

func (u *upkeep) step(ctx context.Context) error {
	u.mu.Lock()
	current, written, sources := u.series, u.tip.last, u.survey.ranked
	if current == nil || written == 0 {
		heldUp := u.troubles[logTask] != ""
		u.mu.Unlock()
		if heldUp { // Perhaps for want of room.
			return u.pruneOthers(ctx, current)
		}
		return nil
	}
	level := slices.ContainsFunc(sources, func(p polled) bool { return p.Commit >= written }) // Otherwise the stores may have gone back.
	wanted, chain := current.wantsBase(written) || current.inherited && level || u.base != nil, current.chain()
	u.mu.Unlock()
	if err := u.present(ctx, current); err != nil {
		return err
	}
	if !wanted || !u.hasKeysOf(current) { // The log's goroutine is about to begin a series for other keys.
		return u.watch(ctx, current, chain)
	}
	err := u.writeBase(ctx, current, sources)
	if err != nil {
		u.note(&u.basing, err)
	}
	if err != nil || u.base != nil { // That may last, and the old base must stand meanwhile.
		return errors.Join(err, u.watch(ctx, current, chain))
	}
	return nil
}

// watch looks at the two ends of what a restore would read, and now and then at all of it.
func (u *upkeep) watch(ctx context.Context, current *series, chain []object) error {
	if len(chain) == 0 {
		return u.pruneOthers(ctx, current)
	}
	looking, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	harmed := slices.ContainsFunc([]object{chain[0], chain[len(chain)-1]}, func(o object) bool {
		size, err := u.shelf.Size(looking, o.Name)
		return errors.Is(err, fs.ErrNotExist) || err == nil && size != o.Size
	})
	u.mu.Lock()
	due := harmed || u.recheck || time.Now().After(u.listAt)
	u.recheck = false
	u.mu.Unlock()
	if !due {
		return nil
	}
	return u.inspect(ctx, current)
}

func (u *upkeep) dropBase() {
	if u.base != nil {
		_ = u.base.file.Close() // Nothing more is read from it.
		u.base = nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.trail = nil
}

// writeBase reads a base unless it has one in hand, and writes it unless the log has yet to reach it.
func (u *upkeep) writeBase(ctx context.Context, to *series, sources []polled) error {
	if u.base == nil {
		if err := u.readBase(ctx, to, sources); err != nil || u.base == nil {
			return err
		}
	}
	if fits, err := u.baseFits(to); !fits {
		return err
	}
	base, up := u.base.object, u.base.upload
	uploaded, whole := base.Size, base.Size
	if up != nil {
		if err := u.writeParts(ctx, up); err != nil {
			if errors.Is(err, errUnstocked) {
				u.dropBase()
			}
			return fmt.Errorf("writing a base's parts to the target: %w", err)
		}
		uploaded, whole = uploaded+up.added+up.list.content.Size(), whole+up.weight
	}
	if err := u.shelf.putOnce(ctx, base.Name, io.NewSectionReader(u.base.content, 0, base.Size)); err != nil {
		return fmt.Errorf("writing a base to the target: %w", err)
	}
	if u.dropBase(); up != nil {
		up.pending = nil
	}
	u.note(&u.basing, nil)
	u.log.Info("wrote a base", "object", base.Name, "bytes", whole, "uploaded", uploaded)
	u.mu.Lock()
	defer u.mu.Unlock()
	to.add(base)
	to.inherited, to.frail, to.upload, u.failures = false, false, up, 0
	return nil
}

// baseFits reports whether the base in hand is known to be of a series' history. It drops one that never will be.
func (u *upkeep) baseFits(s *series) (bool, error) {
	u.mu.Lock()
	outdated := u.base.series != s.seriesID || u.base.trail != u.trail
	sum, reached := u.base.sum, true
	if u.base.trail != nil {
		sum, reached = u.base.trail.at(u.base.last)
	}
	if reached { // A target may refuse the base for days, and the trail must not grow meanwhile.
		u.base.trail, u.trail = nil, nil
	}
	u.mu.Unlock()
	switch {
	case outdated:
		u.dropBase()
		return false, nil
	case reached && sum != u.base.sum:
		u.dropBase()
		u.failures++
		return false, errOtherHistory
	}
	return reached, nil
}

var errOtherHistory = errors.New("a base was of another history than the backup's log")

// readBase leaves a base in hand, unless the log's goroutine has yet to find the stores or has left the series.
func (u *upkeep) readBase(ctx context.Context, of *series, sources []polled) error {
	if time.Now().Before(u.readAt) {
		return u.readErr
	}
	sources = slices.DeleteFunc(slices.Clone(sources), func(p polled) bool { return p.Generation != of.generation })
	held, err := u.shelf.reusable(ctx)
	if err != nil {
		return err
	}
	u.mu.Lock()
	if len(sources) > 0 && u.series == of {
		u.trail = trailOf(u.tip)
	}
	since := u.trail
	u.mu.Unlock()
	if since == nil {
		return nil
	}
	i, began := u.failures%len(sources), time.Now()
	err = u.spool(ctx, sources[i].name, of.seriesID, since, held, baseSilence<<min(u.failures/len(sources), maxSilenceDoublings))
	if err == nil && u.base.sum == 0 {
		u.base.sum, err = u.sumAt(ctx, append(sources[i:i+1:i+1], sources...), u.base.last)
	}
	if err == nil {
		return nil
	}
	u.failures++
	u.dropBase()
	if u.failures > len(sources) && !errors.Is(err, errSilent) {
		u.readAt = time.Now().Add(restFactor * time.Since(began))
	}
	u.readErr = fmt.Errorf("reading a base from %s: %w", sources[i].name, err)
	return u.readErr
}

// sumAt asks for the entry of a base that came without its sum.
func (u *upkeep) sumAt(ctx context.Context, sources []polled, index uint64) (sum uint64, failure error) {
	for _, source := range sources {
		entries, err := u.fetchFrom(ctx, source.name, source.Generation, index, oneEntry, chunkSilence)
		if len(entries) > 0 {
			return sumOf(entries[0]), nil
		}
		failure = cmp.Or(failure, err)
	}
	return 0, errors.Join(errors.New("no store has its last entry"), failure)
}

// spool reads a base that is no older than the log's end, so that the log goes on from it.
func (u *upkeep) spool(ctx context.Context, store string, id seriesID, since *trail, held map[partID][]string, patience time.Duration) error {
	file, err := unnamedFile(u.scratch)
	if err != nil {
		return err
	}
	u.base = &spooled{file: file, trail: since}
	ctx, alarm := withAlarm(ctx, patience)
	err = u.stores.ask(ctx, store, request{Base: true, Salt: saltOf(u.recipients), Held: heldIDs(held), Progress: u.progress()}, func(a answer, state io.Reader) (err error) {
		if a.Generation != id.generation || a.Base < since.first {
			return errors.New("its state is behind the backup's log")
		}
		u.base.object, state = object{series: id, base: true, last: a.Base, sum: a.Sum}, alarm.watch(state, patience)
		if a.InParts {
			if state, err = u.spoolParts(state, held); err != nil {
				return err
			}
		}
		u.base.object = u.base.named(u.shelf.prefix)
		if u.base.content, err = u.sealSpooled(u.base.Name, state); err == nil {
			u.base.Size = u.base.content.Size()
		}
		return err
	})
	return alarm.stop(err)
}

// sealSpooled adds an object to the file of the base in hand.
func (u *upkeep) sealSpooled(name string, content io.Reader) (*io.SectionReader, error) {
	from, before := u.base.file.Seek(0, io.SeekCurrent)
	err := seal(u.base.file, name, u.recipients, u.author, content)
	to, after := u.base.file.Seek(0, io.SeekCurrent)
	return io.NewSectionReader(u.base.file, from, to-from), cmp.Or(before, err, after)
}

// list also sets when the shelf is next listed, and reports foreign objects.
func (u *upkeep) list(ctx context.Context) (_ *catalog, _ *stock, failure error) {
	defer func() {
		if failure != nil {
			u.note(&u.pruning, failure)
		}
	}()
	u.listAt = time.Now().Add(listPeriod)
	found, err := u.shelf.catalog(ctx)
	if err != nil {
		return nil, nil, err
	}
	found.refusedAt = u.refusedAt()
	stock, err := u.shelf.stock(ctx)
	if err != nil {
		return nil, nil, err
	}
	count := len(stock.parts)
	for _, s := range found.series {
		count += len(s.logs)
	}
	u.listAt = time.Now().Add(min(listPeriod+time.Duration(count)*listPeriodPerObject, maxListPeriod))
	for _, name := range found.foreign {
		if !slices.Contains(u.foreign, name) {
			u.log.Warn("the target holds a foreign object, which is left alone", "object", name)
		}
	}
	u.foreign = found.foreign
	return found, stock, nil
}

// inspect forgets what the target has lost, which makes a base due. If it has lost nothing, it prunes.
func (u *upkeep) inspect(ctx context.Context, current *series) error {
	u.mu.Lock()
	needed := current.chain()
	u.mu.Unlock()
	found, stock, err := u.list(ctx)
	if err != nil {
		return err
	}
	lost, err := u.lost(ctx, needed, found)
	if err != nil {
		return err
	}
	whole := true
	if current.upload != nil && len(needed) > 0 {
		var readable bool
		if whole, readable = current.upload.stocked(stock); !whole && !current.frail {
			u.log.Error("an object of the newest base's parts is missing or torn, so a new base will be written", "base", needed[0].Name)
		}
		if !readable {
			lost[needed[0].Name] = true
		}
	}
	if len(lost) > 0 || len(needed) == 0 || !whole {
		u.mu.Lock()
		defer u.mu.Unlock()
		current.frail = !whole
		gone := func(o object) bool { return lost[o.Name] }
		current.logs = slices.DeleteFunc(current.logs, gone)
		if len(needed) > 0 && gone(needed[0]) {
			current.bases = nil
		}
		return nil
	}
	if !found.hasBase(needed[0].Name) { // The listing is late, and the logs that follow that base would seem of no use.
		return nil
	}
	if err := u.prune(ctx, found, stock, found.expired(u.keep(), current.seriesID)); err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	current.logs = slices.DeleteFunc(current.logs, func(o object) bool { return o.last < needed[0].last })
	return nil
}

// lost names the needed objects that are missing, or have another size than was written.
func (u *upkeep) lost(ctx context.Context, needed []object, found *catalog) (map[string]bool, error) {
	sizes, lost := map[string]int64{}, map[string]bool{}
	for _, s := range found.series {
		for _, o := range slices.Concat(s.bases, s.logs) {
			sizes[o.Name] = o.Size
		}
	}
	for _, o := range needed {
		size, listed := sizes[o.Name]
		if !listed && len(lost) == 0 { // The listing may be late. Once a base is due anyway, that no longer matters.
			var err error
			if size, err = u.shelf.sizeOrZero(ctx, o.Name); err != nil {
				return nil, err
			}
		}
		if size != o.Size {
			lost[o.Name] = true
			u.log.Error("an object is missing or torn, so a new base will be written", "object", o.Name, "listed", listed, "bytes", size, "written", o.Size)
		}
	}
	return lost, nil
}
