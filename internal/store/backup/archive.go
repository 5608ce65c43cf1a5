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
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// The archive has a file for each day, with a line for each order that ended on it. It follows the state, and no stream of
// events: each pass asks a store which days differ from what was written, and replaces those files whole. So a kill, a failover
// or a corrected end needs no rule of its own. A line that the store no longer has is kept, unless its key has ended on another day.

const (
	archiveFrom = 8
	// A pass reads every ended order, so the next waits restPerPass times as long, within these bounds.
	restPerPass, minArchiveRest, maxArchiveRest = 100, time.Minute, 6 * time.Hour
	// passPatience ends a pass whose store hangs, or whose view has grown old.
	passPatience = 6 * time.Hour

	daySuffix = ".jsonl.gz"
	indexName = "index.json"
)

var dayName = regexp.MustCompile(`^\d{4}-\d\d-\d\d\.jsonl\.gz$`)

// Render appends an order as the API shows it.
type Render func(to []byte, o *order.Order) []byte

// written is what the archive's index has of a file. It only saves work.
type written struct {
	Digest uint64 `json:",string"`
	Size   int64
	// Lost counts the lines whose keys the store had not ended, as after a restore. They may yet end on another day.
	Lost int `json:",omitempty"`
}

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
}

func (a *archiver) run(ctx context.Context) {
	var due time.Time
	var last config.Backup
	var trouble error
	a.repeat(ctx, archiveTask, func() (more bool, _ error) {
		a.mu.Lock()
		sources := a.survey.ranked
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
		last, due, trouble, a.shrinking = settings, time.Now().Add(min(max(restPerPass*took, minArchiveRest), maxArchiveRest)), nil, 0
		if err != nil {
			a.failures++
			due, trouble = time.Now().Add(restFactor*took+listPeriod), fmt.Errorf("archiving: %w", err)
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
	ctx, cancel := context.WithTimeout(ctx, passPatience)
	defer cancel()
	index, indexed, err := a.readIndex(ctx, shelf)
	if err != nil {
		return false, err
	}
	drafts := map[dayFile]*draft{}
	defer func() {
		for _, d := range drafts {
			d.discard()
		}
	}()
	offer, err := a.readDays(ctx, from, index, drafts, due)
	if err == nil && offer.Shrunk && !indexed { // As beneath a volume that is not mounted.
		return false, fmt.Errorf("%w%s", errNoIndex, shelf.prefix+indexName)
	} else if err != nil || len(drafts) == 0 {
		return false, err
	}
	var failure error
	files := oldestFirst(slices.Collect(maps.Keys(drafts)))
	for _, file := range files {
		now, err := a.replace(ctx, shelf, from, drafts[file], index[file])
		if err != nil {
			failure = fmt.Errorf("%s: %w", shelf.nameOf(file), err)
			break // A later day may hold an order that this one has yet to give up.
		}
		if now.Digest = offer.Digests[file]; now.Size == 0 {
			delete(index, file)
		} else {
			index[file] = now
		}
	}
	text, _ := json.MarshalIndent(index, "", " ") // Numbers always encode.
	if err := errors.Join(failure, shelf.Put(ctx, shelf.prefix+indexName, sectionOf(text))); err != nil || due == 0 {
		return offer.More, err
	}
	defer func(began time.Time) { a.shrinking = time.Since(began) }(time.Now())
	for _, file := range files {
		count, err := a.shrink(ctx, shelf, drafts[file], index[file].Size)
		if count > 0 {
			a.log.Info("orders have shrunk", "day", file, "orders", count)
		}
		if err != nil {
			return false, fmt.Errorf("shrinking the orders of %s: %w", file, err)
		}
	}
	return offer.More, nil
}

func (s Shelf) nameOf(file dayFile) string { return s.prefix + string(file) + daySuffix }

// readIndex returns an entry for each file that is there. One that is not as it was written has no digest.
func (a *archiver) readIndex(ctx context.Context, shelf Shelf) (_ map[dayFile]written, indexed bool, _ error) {
	var noted map[dayFile]written
	stream, err := shelf.Get(ctx, shelf.prefix+indexName)
	if indexed = err == nil; indexed {
		_ = json.NewDecoder(stream).Decode(&noted) // Without it every file is compared.
		_ = stream.Close()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	listed, err := shelf.List(ctx, shelf.prefix)
	index := map[dayFile]written{}
	for _, stored := range listed {
		name := strings.TrimPrefix(stored.Name, shelf.prefix)
		folder, base := path.Split(name)
		switch file := dayFile(strings.TrimSuffix(name, daySuffix)); {
		case folder != ordersFolder && folder != carriersFolder:
		case isUnfinished(stored, dayName) && time.Since(stored.Modified) > passPatience:
			err = cmp.Or(err, shelf.Delete(ctx, stored.Name))
		case !dayName.MatchString(base):
		case noted[file].Size == stored.Size:
			index[file] = noted[file]
		default:
			index[file] = written{Size: stored.Size}
		}
	}
	for file := range noted {
		if _, there := index[file]; !there && err == nil {
			a.log.Warn("a file has gone from the archive; only the orders that have not shrunk can be written again", "object", shelf.nameOf(file))
		}
	}
	return index, indexed, err
}

// readDays makes a draft of each file that a store offers.
func (a *archiver) readDays(ctx context.Context, from polled, index map[dayFile]written, drafts map[dayFile]*draft, due order.Time) (offer dayOffer, _ error) {
	days := &dayRequest{Digests: map[dayFile]uint64{}, Due: due}
	for file, was := range index {
		if days.Digests[file] = was.Digest; was.Lost > 0 {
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
		return a.fillDrafts(fields, drafts, due)
	})
	return offer, err
}

func (a *archiver) fillDrafts(fields *bufio.Reader, drafts map[dayFile]*draft, due order.Time) (err error) {
	for row, line := []byte(nil), []byte(nil); ; {
		if row, err = readField(fields, row); errors.Is(err, io.EOF) {
			return nil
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
		line = append(a.render(line[:0], order.Redact(o).Order()), '\n')
		if err := d.add(o, line, due); err != nil {
			return err
		}
	}
}

// askOf asks a store that must not have been restored since it was polled.
func (a *archiver) askOf(ctx context.Context, store polled, r request, use func(answer, io.Reader) error) error {
	r.Progress = a.progress()
	err := a.stores.ask(ctx, store.name, r, func(said answer, rest io.Reader) error {
		if said.Generation != store.Generation {
			return errors.New("its generation has changed")
		}
		return use(said, rest)
	})
	if err != nil {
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
