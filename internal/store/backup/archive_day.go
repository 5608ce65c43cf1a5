package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/gzip"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// draft is a day's file in the making: first the lines that the store has, and then those of the old file that stay.
type draft struct {
	file dayFile
	// lines and notes are files without names. Only one day's notes are in memory at a time.
	lines, notes *os.File
	zipped       *gzip.Writer
	noted        *bufio.Writer
	// sum is that of the lines' hashes, whatever their order.
	sum uint64
	// found are the adopted orders, and those whose lines an earlier day keeps. Their lines are held back, since a lost history may have left better ones.
	found map[string]foundLine
	beside
}

type foundLine struct {
	trade ledger.Trade
	line  []byte
}

// note is what a draft remembers of an order that the store has sent.
type note struct {
	Key keyHash
	ledger.Archived
	Due bool
}

type keyHash [16]byte

func hashOfKey(key string) keyHash {
	sum := sha256.Sum256([]byte(key))
	return keyHash(sum[:])
}

func newDraft(file dayFile, scratch string) (d *draft, err error) {
	d = &draft{file: file, found: map[string]foundLine{}}
	if d.lines, err = unnamedFile(scratch); err != nil {
		return nil, err
	}
	if d.notes, err = unnamedFile(scratch); err != nil {
		return nil, errors.Join(err, d.lines.Close())
	}
	d.zipped, d.noted = gzip.NewWriter(d.lines), bufio.NewWriter(d.notes)
	return d, nil
}

// unnamedFile returns a file that goes with the process.
func unnamedFile(dir string) (*os.File, error) {
	file, err := os.CreateTemp(dir, "spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (d *draft) discard() { _, _ = d.lines.Close(), d.notes.Close() } // Nothing more is read from them.

func (d *draft) add(o *order.Order, line []byte, due order.Time, keptElsewhere bool) error {
	if trade := ledger.EndOf(o).Found; trade != "" || keptElsewhere {
		d.found[o.Spec.Key] = foundLine{trade, bytes.Clone(line)}
		return nil
	}
	return errors.Join(d.write(line), binary.Write(d.noted, binary.BigEndian, note{hashOfKey(o.Spec.Key), ledger.ArchivedAs(o), isDue(o, due)}))
}

func (d *draft) write(line []byte) error {
	d.sum += xxhash.Sum64(line)
	_, err := d.zipped.Write(line)
	return err
}

func (d *draft) readNotes() ([]note, error) {
	if err := d.noted.Flush(); err != nil {
		return nil, err
	}
	content, err := contentOf(d.notes)
	if err != nil {
		return nil, err
	}
	notes := make([]note, int(content.Size())/binary.Size(note{}))
	return notes, binary.Read(content, binary.BigEndian, notes)
}

// finish returns the file. It may be called again.
func (d *draft) finish() (*io.SectionReader, error) {
	if err := d.zipped.Close(); err != nil {
		return nil, err
	}
	return contentOf(d.lines)
}

// contentOf returns what has been written to a file.
func contentOf(file *os.File) (*io.SectionReader, error) {
	size, err := file.Seek(0, io.SeekCurrent)
	return io.NewSectionReader(file, 0, size), err
}

// replace completes a draft from the file that is there, and writes it unless it has the same lines.
func (a *archiver) replace(ctx context.Context, shelf Shelf, from polled, d *draft, index index) (now written, _ error) {
	name := shelf.nameOf(d.file)
	was, there := index[d.file]
	old := &oldLines{draft: d, strays: strays{}, ends: func(keys []string) (ends []ledger.End, err error) {
		err = a.askOf(ctx, from, request{Ends: keys}, func(said answer, _ io.Reader) error { ends = said.Ends; return nil })
		return ends, err
	}}
	if err := old.carryOver(ctx, shelf, there); err != nil {
		return now, err
	}
	for _, key := range slices.Sorted(maps.Keys(d.found)) {
		if keeper := index.keeperOf(key); keeper == "" || keeper == d.file {
			if err := d.write(d.found[key].line); err != nil {
				return now, err
			}
		}
	}
	if now = (written{Size: was.Size, Lost: old.lost, Shrunk: old.shrunk, Astray: old.astray, Found: old.kept}); old.sum == d.sum {
		return now, shelf.expectSize(ctx, name, was.Size)
	}
	content, err := d.finish()
	if err := cmp.Or(err, shelf.expectSize(ctx, name, was.Size), ctx.Err()); err != nil {
		return now, err
	}
	now.Size = content.Size()
	a.log.Debug("writing a day of the archive", "object", name, "bytes", now.Size)
	if a.settings().OrderRetention == 0 {
		return now, shelf.Put(ctx, name, content)
	}
	if err := shelf.putMarked(ctx, d.file, content); err != nil {
		return now, err
	}
	_, err = shelf.countLines(ctx, name) // It may be about to become the only copy.
	return now, err
}

// expectSize takes zero for an object that is not there.
func (s Shelf) expectSize(ctx context.Context, name string, want int64) error {
	size, err := s.sizeOrZero(ctx, name)
	if err == nil && size != want {
		return errors.New("another process has just changed it")
	}
	return err
}
