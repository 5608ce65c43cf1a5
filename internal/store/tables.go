package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// A file ends where its span does. It also ends with one of the ledger's tables once it has
// minTableBytes, and anywhere once it has maxTableBytes. Large files of tables that only grow at
// their end then overlap nothing older, and compactions leave them alone.
const (
	minTableBytes = 2 << 20
	maxTableBytes = 64 << 20
)

// table is a ledger.Batch whose keys come in order. It makes no file until it has one.
type table struct {
	path    string
	options sstable.WriterOptions
	writer  *sstable.Writer
	bytes   int
	err     error
}

func newTable(path string) *table {
	opts := PebbleOptions(nil)
	return &table{path: path, options: opts.MakeWriterOptions(0, opts.FormatMajorVersion.MaxTableFormat())}
}

func (t *table) open() bool {
	if t.writer == nil && t.err == nil {
		var file vfs.File
		if file, t.err = vfs.Default.Create(t.path, vfs.WriteCategoryUnspecified); t.err == nil {
			// Syncing as it goes keeps the last sync from holding up the Raft log's on the same disk.
			file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
			t.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), t.options)
		}
	}
	return t.err == nil
}

func (t *table) Set(key, value []byte) {
	t.bytes += len(key) + len(value)
	if t.open() {
		t.err = t.writer.Set(key, value)
	}
}

func (t *table) Delete(key []byte) {
	t.bytes += len(key)
	if t.open() {
		t.err = t.writer.Delete(key)
	}
}

func (t *table) close() error {
	if t.writer == nil {
		return t.err
	}
	return errors.Join(t.err, t.writer.Close())
}

// tables is a ledger.Batch that spreads keys, which come in order, over files.
type tables struct {
	dir     string
	paths   []string
	current *table
	// last is the table of the last key, and end is where its span ends.
	last byte
	end  []byte
	err  error
}

func (t *tables) Set(key, value []byte) { t.next(key).Set(key, value) }
func (t *tables) Delete(key []byte)     { t.next(key).Delete(key) }

func (t *tables) next(key []byte) *table {
	if c := t.current; c == nil || c.bytes >= maxTableBytes || key[0] != t.last && (c.bytes >= minTableBytes || bytes.Compare(key, t.end) >= 0) {
		if c != nil {
			t.err = errors.Join(t.err, c.close())
		}
		t.current = newTable(filepath.Join(t.dir, fmt.Sprint(len(t.paths), ".sst")))
		t.paths, t.end = append(t.paths, t.current.path), ledger.SpanEnd(key)
	}
	t.last = key[0]
	return t.current
}

// ingest writes a checkpoint straight to table files, and adds them all at once. Pebble may only queue them until the next flush.
func (d *disk) ingest(checkpoint *ledger.Checkpoint) error { return d.ingestFrom(checkpoint.Write) }

func (d *disk) ingestFrom(write func(ledger.Batch)) error {
	files := &tables{dir: filepath.Join(d.dataDir, incomingDir)}
	// A file that a crash left here may be linked into the state, so it must not be written over.
	if err := errors.Join(os.RemoveAll(files.dir), os.Mkdir(files.dir, 0o700)); err != nil {
		return err
	}
	if write(filtered{files, &d.keys}); files.current == nil {
		return nil
	}
	if err := errors.Join(files.err, files.current.close()); err != nil {
		return err
	}
	return d.db.Ingest(context.Background(), files.paths)
}
