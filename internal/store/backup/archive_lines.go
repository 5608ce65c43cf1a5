package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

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

// eachEnd visits lines with their keys' ends.
func eachEnd(lines iter.Seq2[*line, error], ends func(keys []string) ([]ledger.End, error), visit func(*line, ledger.End) error) error {
	var waiting []*line
	var keys []string
	settle := func() error {
		if len(keys) == 0 {
			return nil
		}
		said, err := ends(keys)
		if err == nil && len(said) != len(keys) {
			err = errors.New("the store did not say when its keys ended")
		}
		for i := 0; err == nil && i < len(said); i++ {
			err = visit(waiting[i], said[i])
		}
		waiting, keys = nil, nil
		return err
	}
	for l, err := range lines {
		if err != nil {
			return err
		}
		if waiting, keys = append(waiting, l), append(keys, l.Key); len(keys) == keysPerLookup {
			if err := settle(); err != nil {
				return err
			}
		}
	}
	return settle()
}

// oldLines decides which lines of a file stay.
type oldLines struct {
	*draft
	ends func(keys []string) ([]ledger.End, error)
	// has holds the keys whose lines are decided, or are about to be.
	has    map[keyHash]bool
	sum    uint64
	strays strays
	// These become the file's Lost, Shrunk, Astray and Found.
	lost, shrunk, astray int
	kept                 map[string]ledger.Trade
}

// carryOver takes in a day's spares, and then its file if that is there.
func (old *oldLines) carryOver(ctx context.Context, shelf Shelf, there bool) error {
	if !there && len(old.spares) == 0 {
		return nil
	}
	notes, err := old.readNotes()
	if err != nil {
		return err
	}
	old.has = make(map[keyHash]bool, len(notes))
	for _, n := range notes {
		old.has[n.Key] = true
	}
	for _, spare := range old.spares {
		if err := old.takeSpare(shelf.lines(ctx, spare)); err != nil {
			return fmt.Errorf("its spare %s: %w", spare, err)
		}
	}
	if !there {
		return nil
	}
	if err := eachEnd(old.unsent(shelf.lines(ctx, shelf.nameOf(old.file))), old.ends, old.settle); err != nil {
		return err
	}
	sole, _, err := old.strays.sole(ctx, shelf)
	for _, l := range sole {
		err = cmp.Or(err, old.write(l.text))
	}
	old.astray = len(sole)
	return err
}

// unsent returns the lines that the store must be asked about.
func (old *oldLines) unsent(lines iter.Seq2[*line, error]) iter.Seq2[*line, error] {
	return func(yield func(*line, error) bool) {
		for l, err := range lines {
			if err != nil {
				yield(nil, err)
				return
			}
			old.sum += xxhash.Sum64(l.text)
			switch found, adopted := old.found[l.Key]; {
			case adopted && l.outdoes(found.trade):
				old.found[l.Key] = foundLine{found.trade, l.text}
			case !adopted && !old.has[hashOfKey(l.Key)]:
				if old.has[hashOfKey(l.Key)] = true; !yield(l, nil) {
					return
				}
			}
		}
	}
}

func (old *oldLines) settle(l *line, end ledger.End) error {
	switch {
	case end.At == 0:
		old.lost++
	case end.Shrunk && old.file.homeOf(end) != old.file:
		old.strays.add(old.file.homeOf(end), l)
		return nil
	case end.Shrunk:
		old.shrunk++
	case fileOf(end.At, false).day() == old.file.day():
	case fileOf(end.At, false).day() > old.file.day() && l.outdoes(end.Trade()):
		if old.kept == nil {
			old.kept = map[string]ledger.Trade{}
		}
		old.kept[l.Key] = end.Trade()
	default:
		return nil
	}
	return old.write(l.text)
}
