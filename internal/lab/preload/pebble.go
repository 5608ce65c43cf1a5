package preload

import (
	"bytes"
	"errors"
	"iter"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-perps/kestrel/internal/store"
)

// table is a Writer whose keys come in order. It makes no file until it has one.
type table struct {
	path   string
	writer *sstable.Writer
	err    error
}

func (t *table) Set(key, value []byte) {
	if t.writer == nil && t.err == nil {
		var file vfs.File
		if file, t.err = vfs.Default.Create(t.path, vfs.WriteCategoryUnspecified); t.err == nil {
			opts := store.PebbleOptions(slog.Default())
			t.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), opts.MakeWriterOptions(0, opts.FormatMajorVersion.MaxTableFormat()))
		}
	}
	if t.err == nil {
		t.err = t.writer.Set(key, value)
	}
}

func (t *table) close() error {
	if t.writer == nil {
		return t.err
	}
	return errors.Join(t.err, t.writer.Close())
}

// disk is a ledger.Disk that can also be written. It keeps its errors.
type disk struct {
	db  *pebble.DB
	err error
}

func (d *disk) Set(key, value []byte) {
	d.err = errors.Join(d.err, d.db.Set(key, value, pebble.NoSync))
}

func (d *disk) Get(key []byte) []byte {
	for _, value := range d.Scan(key, append(bytes.Clone(key), 0)) {
		return bytes.Clone(value)
	}
	return nil
}

func (d *disk) GetAll(keys [][]byte) (values [][]byte) {
	for _, key := range keys {
		values = append(values, d.Get(key))
	}
	return values
}

func (d *disk) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
		if err == nil {
			for more := it.First(); more; {
				more = yield(it.Key(), it.Value()) && it.Next()
			}
			err = it.Close()
		}
		d.err = errors.Join(d.err, err)
	}
}
