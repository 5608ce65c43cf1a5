package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/gzip"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// keysPerLookup bounds how long one request holds up a store's checkpoints.
const keysPerLookup = 2000

// draft is a day's file in the making: first the lines that the store has, and then those of the old file that stay.
type draft struct {
	file dayFile
	// lines and notes are files without names. Only one day's notes are in memory at a time.
	lines, notes *os.File
	zipped       *gzip.Writer
	noted        *bufio.Writer
	// sum is that of the lines' hashes, whatever their order.
	sum uint64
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
	d = &draft{file: file}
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

func (d *draft) add(o *order.Order, line []byte, due order.Time) error {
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

// contentOf returns what has been written to a file.
func contentOf(file *os.File) (*io.SectionReader, error) {
	size, err := file.Seek(0, io.SeekCurrent)
	return io.NewSectionReader(file, 0, size), err
}

// replace completes a draft from the file that is there, and writes it unless it has the same lines.
func (a *archiver) replace(ctx context.Context, shelf Shelf, from polled, d *draft, was written) (now written, _ error) {
	name := shelf.nameOf(d.file)
	old := &oldLines{draft: d, ends: func(keys []string) (ends []order.Time, err error) {
		err = a.askOf(ctx, from, request{Ends: keys}, func(said answer, _ io.Reader) error { ends = said.Ends; return nil })
		return ends, err
	}}
	if was.Size > 0 {
		stream, err := shelf.Get(ctx, name)
		if err != nil {
			return now, err
		}
		if err := errors.Join(old.carryOver(stream), stream.Close()); err != nil {
			return now, err
		}
	}
	if now = (written{Size: was.Size, Lost: old.lost}); old.sum == d.sum {
		return now, shelf.expectSize(ctx, name, was.Size)
	}
	closed := d.zipped.Close()
	content, err := contentOf(d.lines)
	if err := cmp.Or(closed, err, shelf.expectSize(ctx, name, was.Size), ctx.Err()); err != nil {
		return now, err
	}
	ctx, cancel := context.WithTimeout(ctx, uploadTime(content.Size()))
	defer cancel()
	now.Size = content.Size()
	a.log.Debug("writing a day of the archive", "object", name, "bytes", now.Size)
	return now, shelf.Put(ctx, name, content)
}

// expectSize takes zero for an object that is not there.
func (s Shelf) expectSize(ctx context.Context, name string, want int64) error {
	size, err := s.Size(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		size, err = 0, nil
	}
	if err == nil && size != want {
		return errors.New("another process has just changed it")
	}
	return err
}

// oldLines decides which lines of a file stay.
type oldLines struct {
	*draft
	ends func(keys []string) ([]order.Time, error)
	// keys and waiting are lines that the store did not send, and has yet to be asked about.
	keys    []string
	waiting [][]byte
	sum     uint64
	lost    int
}

func (old *oldLines) carryOver(file io.Reader) error {
	notes, err := old.readNotes()
	if err != nil {
		return err
	}
	has := make(map[keyHash]struct{}, len(notes))
	for _, n := range notes {
		has[n.Key] = struct{}{}
	}
	unzipped, err := gzip.NewReader(file)
	for lines := bufio.NewReader(unzipped); err == nil; {
		var line []byte
		var shown struct {
			Key string `json:"key"`
		}
		if line, err = lines.ReadBytes('\n'); len(line) == 0 && errors.Is(err, io.EOF) {
			return old.settle()
		} else if err = cmp.Or(err, json.Unmarshal(line, &shown)); err != nil {
			break
		}
		old.sum += xxhash.Sum64(line)
		if _, replaced := has[hashOfKey(shown.Key)]; !replaced {
			has[hashOfKey(shown.Key)] = struct{}{}
			old.keys, old.waiting = append(old.keys, shown.Key), append(old.waiting, line)
		}
		if len(old.keys) == keysPerLookup {
			if err := old.settle(); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("it cannot be read, and may hold lines that no store has; if it is damaged, put it back or move it away: %w", err)
}

func (old *oldLines) settle() error {
	if len(old.keys) == 0 {
		return nil
	}
	ends, err := old.ends(old.keys)
	if err == nil && len(ends) != len(old.keys) {
		err = errors.New("the store did not say when its keys ended")
	}
	for i := 0; err == nil && i < len(ends); i++ {
		if ends[i] == 0 {
			old.lost++
		}
		if ends[i] == 0 || fileOf(ends[i], false).day() == old.file.day() {
			err = old.write(old.waiting[i])
		}
	}
	old.keys, old.waiting = nil, nil
	return err
}
