package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"sync"

	"filippo.io/age"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// readAhead is how many objects of the log are fetched at once.
const readAhead = 16

// ErrDamaged means that a series could be read only up to some damage.
var ErrDamaged = errors.New("the backup is damaged")

// Sink takes a backup's content.
type Sink interface {
	// Base takes a tar file of the state. It is called again, with an older base, if that turns out to be damaged.
	Base(state io.Reader) error
	// Rows takes its place for a base in parts. They come in order, and stop short if it is damaged.
	Rows(rows iter.Seq2[[]byte, []byte]) error
	// Apply takes the entries that follow the base at index base, in order.
	Apply(base uint64, entries []replica.Entry) error
}

// Reading says how to read a shard's backup.
type Reading struct {
	Shelf Shelf
	Keys  []age.Identity
	// Series names the series to read. Without it, a backup with several histories gives a *ForkError.
	Series string
	// Authors, unless nil, must have signed every object.
	Authors *Authors
	// EveryCopy reads a part's spare copy too, and counts its lack as damage.
	EveryCopy bool
	// Witnessed, unless zero, is a place that the shelf must reach.
	Witnessed Witnessed
	// OnWait, unless nil, makes Replay wait for a first base that is being written, and is told of that.
	OnWait func(series uint64)
}

// Witnessed is how far a witness, By, was told that the backup reached.
type Witnessed struct {
	wire.LogPlace
	By string
}

// Missing says what a witness knows to have gone from the end of the shelf, or nothing.
func (r Reading) Missing(ctx context.Context) (string, error) {
	found, err := r.Shelf.catalog(ctx)
	if err != nil {
		return "", err
	}
	return found.missing(r.Witnessed), nil
}

func (c *catalog) missing(w Witnessed) string {
	reaches := func(s *series) bool {
		return s.end() > 0 && !(wire.LogPlace{Generation: s.generation, Index: s.end()}).Before(w.LogPlace)
	}
	if w.Index == 0 || slices.ContainsFunc(c.series, reaches) {
		return ""
	}
	return fmt.Sprintf("the newest objects are missing: %s saw the backup reach index %d of generation %d", w.By, w.Index, w.Generation)
}

// Reached says how far a backup could be read.
type Reached struct {
	Series string
	// From is the place that was reached, which the series of a restored shard names as its parent.
	From Point
	// Generation is the highest on the shelf.
	Generation uint64
	// Base is the index of the base that was read, and At the last entry. Its term is 0 if the log adds nothing to the base.
	Base uint64
	At   replica.Position
	// Time is that of the last command that was read. It is zero if the series has none up to At.
	Time order.Time
	// Damage names each object that is missing or unreadable, and Foreign those that no backup wrote.
	Damage, Foreign []string
}

// Replay reads a series into sink: its newest sound base, and the log from there on. With ErrDamaged,
// sink has been given everything up to the damage, and the result says how far that is.
func (r Reading) Replay(ctx context.Context, sink Sink) (*Reached, error) {
	found, err := r.awaitBase(ctx)
	if err != nil {
		return nil, err
	}
	chosen, err := found.choose(r.Series)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", r.Shelf.prefix, err)
	}
	reached := &Reached{Series: found.nameOf(chosen), Foreign: found.foreign}
	for _, s := range found.series {
		reached.Generation = max(reached.Generation, s.generation)
	}
	if err := r.readBase(ctx, chosen, sink, reached); err != nil {
		return nil, err
	}
	err = r.readLogs(ctx, chosen, sink, reached)
	mixed := errors.Is(err, errMixed)
	if err != nil && !mixed {
		return nil, err
	}
	reached.Time = r.timeAt(ctx, chosen, reached.At.Index)
	reached.From = Point{chosen.number, chosen.generation, reached.At.Index}
	if _, unfinished := found.histories(); r.Series == "" && len(unfinished) > 0 && unfinished[0].number > chosen.number {
		reached.Damage = append(reached.Damage, fmt.Sprintf("series %d is newer, but its base is missing or was never finished", unfinished[0].number))
	} else if missing := found.missing(r.Witnessed); missing != "" {
		reached.Damage = append(reached.Damage, missing)
	} else if reached.At.Index == chosen.end() && !mixed {
		return reached, nil
	}
	return reached, ErrDamaged
}

func (r Reading) readBase(ctx context.Context, s *series, sink Sink, reached *Reached) error {
	opened := false
	for _, base := range slices.Backward(s.bases) {
		var damage, err error
		if base.list != "" {
			damage, err = r.readParts(ctx, base, sink, reached)
		} else {
			damage, err = r.read(ctx, base.Name, base.Name, sink.Base)
		}
		if err != nil {
			return err
		}
		if damage == nil {
			reached.Base, reached.At.Index = base.last, base.last
			return nil
		}
		opened = opened || !errors.Is(damage, errWrongKey)
		reached.Damage = append(reached.Damage, damage.Error())
	}
	if !opened {
		return fmt.Errorf("the key does not open this backup: give the file that `kestrel backup init` wrote for it, which after a change of key may be the one before (%s)", reached.Damage[0])
	}
	return fmt.Errorf("series %d has no sound base; --series chooses an older one, if there is any:\n  %s", s.number, strings.Join(reached.Damage, "\n  "))
}

// fetched is one object of the log, or why it is not.
type fetched struct {
	object
	entries     []replica.Entry
	damage, err error
}

// rival names a log that ends within this one, with another entry. Of two that overlap, one always ends within the other.
func (f *fetched) rival(endingAt map[uint64][]object) string {
	for _, entry := range f.entries {
		for _, other := range endingAt[entry.Index] {
			if other.sum != sumOf(entry) {
				return other.Name
			}
		}
	}
	return ""
}

var errMixed = errors.New("a series holds two histories")

func (r Reading) readLogs(ctx context.Context, s *series, sink Sink, reached *Reached) error {
	logs := slices.DeleteFunc(slices.Clone(s.logs), func(o object) bool { return o.last <= reached.Base })
	unreadable := uint64(0)
	endingAt := map[uint64][]object{}
	for _, log := range s.logs {
		if log.last >= reached.Base {
			endingAt[log.last] = append(endingAt[log.last], log)
		}
	}
	for batch := range slices.Chunk(logs, readAhead) {
		for _, log := range r.fetch(ctx, batch) {
			switch next, rival := reached.At.Index+1, log.rival(endingAt); {
			case log.err != nil:
				return log.err
			case log.first > next:
				if unreadable < next {
					reached.Damage = append(reached.Damage, fmt.Sprintf("the entries from %d to %d are missing, before %s", next, log.first-1, log.Name))
				}
				return nil
			case log.damage != nil: // Another object may hold the same entries.
				unreadable, reached.Damage = max(unreadable, log.last), append(reached.Damage, log.damage.Error())
			case rival != "":
				reached.Damage = append(reached.Damage, fmt.Sprintf("%s and %s are of different histories, since the stores went back in time", log.Name, rival))
				return errMixed
			case log.last >= next:
				if err := sink.Apply(reached.Base, log.entries[next-log.first:]); err != nil {
					return err
				}
				reached.At = replica.Position{Term: log.entries[len(log.entries)-1].Term, Index: log.last}
			}
		}
	}
	return nil
}

// timeAt returns the time of the last readable command up to an index. The target's own times would not survive a copy.
func (r Reading) timeAt(ctx context.Context, s *series, index uint64) order.Time {
	logs := slices.DeleteFunc(slices.Clone(s.logs), func(o object) bool { return o.last > index })
	for _, log := range slices.Backward(r.fetch(ctx, logs[max(0, len(logs)-readAhead):])) {
		for _, entry := range slices.Backward(log.entries) {
			if command, _ := ledger.Decode(entry.Data); command != nil && log.damage == nil && log.err == nil { // Any other entry tells no time.
				return command.Time
			}
		}
	}
	return 0
}

func (r Reading) fetch(ctx context.Context, logs []object) []fetched {
	results := make([]fetched, len(logs))
	var fetches sync.WaitGroup
	for i, log := range logs {
		fetches.Go(func() {
			f := &results[i]
			f.object = log
			f.damage, f.err = r.read(ctx, log.Name, log.Name, func(content io.Reader) (err error) {
				if f.entries, err = readEntries(content, log.first); err == nil && uint64(len(f.entries)) != log.last-log.first+1 {
					err = io.ErrUnexpectedEOF
				}
				return err
			})
		})
	}
	fetches.Wait()
	return results
}

// read tells an object's damage from a failure to fetch or to use it, which says nothing about the backup. A part's copies are sealed under one name.
func (r Reading) read(ctx context.Context, name, sealedAs string, use func(io.Reader) error) (damage, err error) {
	stream, err := r.Shelf.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: it is missing", name), nil
	} else if err != nil {
		return nil, fmt.Errorf("reading %s: %w", name, err)
	}
	defer func() { _ = stream.Close() }() // It was only read.
	source := &watched{Reader: stream}
	damage = unseal(source, sealedAs, r.Keys, r.Authors, use)
	if _, local := errors.AsType[*fs.PathError](damage); local || source.err != nil || ctx.Err() != nil {
		return nil, fmt.Errorf("reading %s: %w", name, cmp.Or(ctx.Err(), source.err, errors.Unwrap(damage)))
	}
	if damage != nil {
		return fmt.Errorf("%s: %w", name, damage), nil
	}
	return nil, nil
}

// watched remembers its reader's failure.
type watched struct {
	io.Reader
	err error
}

func (w *watched) Read(into []byte) (int, error) {
	n, err := w.Reader.Read(into)
	if err != nil && err != io.EOF {
		w.err = err
	}
	return n, err
}
