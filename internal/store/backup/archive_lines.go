package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/gzip"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// keysPerLookup bounds how long one request holds up a store's checkpoints.
const keysPerLookup = 2000

// line is one of a day's file, with the fields that the archiver reads.
type line struct {
	text      []byte
	Key       string `json:"key"`
	State     string `json:"state"`
	TxHash    string `json:"tx_hash"`
	BlockHash string `json:"block_hash"`
	AdoptedBy string `json:"adopted_by"`
}

// outdoes reports whether the line has a trade that a recovery has found, as it was known before the stores lost it.
func (l *line) outdoes(found ledger.Trade) bool {
	return l.AdoptedBy == "" && ledger.TradeOf(l.State, l.TxHash, l.BlockHash) == found
}

// lines visits those of a day's file. An error ends them.
func (s Shelf) lines(ctx context.Context, name string) iter.Seq2[*line, error] {
	return func(yield func(*line, error) bool) {
		stream, err := s.Get(ctx, name)
		if err != nil {
			yield(nil, err)
			return
		}
		defer func() { _ = stream.Close() }() // It was only read.
		unzipped, err := gzip.NewReader(stream)
		for texts := bufio.NewReader(unzipped); err == nil; {
			next := new(line)
			if next.text, err = texts.ReadBytes('\n'); len(next.text) == 0 && err == io.EOF { //nolint:errorlint // One that is wrapped is a failure.
				return
			} else if err = cmp.Or(err, json.Unmarshal(next.text, next)); err == nil && !yield(next, nil) {
				return
			}
		}
		yield(nil, fmt.Errorf("it cannot be read, and may hold lines that no store has; if it is damaged, put it back or move it away: %w", err))
	}
}

func (s Shelf) countLines(ctx context.Context, name string) (count int, _ error) {
	for _, err := range s.lines(ctx, name) {
		if err != nil {
			return count, err
		}
		count++
	}
	return count, nil
}

// VerifyArchive reads every file of a shard's archive, and names those that cannot be.
func VerifyArchive(ctx context.Context, shelf Shelf) (files, lines int, _ error) {
	found, err := readArchive(ctx, shelf)
	if err != nil {
		return 0, 0, err
	}
	for _, file := range oldestFirst(slices.Collect(maps.Keys(found.index))) {
		count, damage := shelf.countLines(ctx, shelf.nameOf(file))
		if lines += count; damage != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", shelf.nameOf(file), damage))
		}
	}
	return len(found.index), lines, err
}

// oldLines decides which lines of a file stay.
type oldLines struct {
	*draft
	ends func(keys []string) ([]ledger.End, error)
	// waiting are lines that the store did not send, and has yet to be asked about.
	waiting []*line
	sum     uint64
	// These become the file's Lost, Shrunk and Found.
	lost, shrunk int
	kept         map[string]ledger.Trade
}

func (old *oldLines) carryOver(lines iter.Seq2[*line, error]) error {
	notes, err := old.readNotes()
	if err != nil {
		return err
	}
	has := make(map[keyHash]bool, len(notes))
	for _, n := range notes {
		has[n.Key] = true
	}
	for l, err := range lines {
		if err != nil {
			return err
		}
		old.sum += xxhash.Sum64(l.text)
		switch found, adopted := old.found[l.Key]; {
		case adopted && l.outdoes(found.trade):
			old.found[l.Key] = foundLine{found.trade, l.text}
		case !adopted && !has[hashOfKey(l.Key)]:
			has[hashOfKey(l.Key)], old.waiting = true, append(old.waiting, l)
		}
		if len(old.waiting) == keysPerLookup {
			if err := old.settle(); err != nil {
				return err
			}
		}
	}
	return old.settle()
}

func (old *oldLines) settle() error {
	lines, keys := old.waiting, make([]string, len(old.waiting))
	if old.waiting = nil; len(lines) == 0 {
		return nil
	}
	for i, l := range lines {
		keys[i] = l.Key
	}
	ends, err := old.ends(keys)
	if err == nil && len(ends) != len(keys) {
		err = errors.New("the store did not say when its keys ended")
	}
	for i := 0; err == nil && i < len(ends); i++ {
		switch end := ends[i]; {
		case end.At == 0:
			old.lost++
		case end.Shrunk: // Even on another day, where another history's line has replaced its own. No store can write that again.
			old.shrunk++
		case fileOf(end.At, false).day() == old.file.day():
		case fileOf(end.At, false).day() > old.file.day() && lines[i].outdoes(end.Found):
			if old.kept == nil {
				old.kept = map[string]ledger.Trade{}
			}
			old.kept[keys[i]] = end.Found
		default:
			continue
		}
		err = old.write(lines[i].text)
	}
	return err
}
