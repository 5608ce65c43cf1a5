package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// copyTo makes a copy of the state, for a snapshot or a backup. Pebble copies as much of its manifest as this process has written to, which
// is none of it before the first change. So one is made first, by deleting a key that no table uses.
func (d *disk) copyTo(dir string) error {
	if err := errors.Join(d.db.Delete([]byte{0}, pebble.NoSync), d.db.Flush()); err != nil {
		return err
	}
	return d.db.Checkpoint(dir)
}

// opens returns why a copy of a state cannot be opened, or nil. The error wraps none, since the fault is the copy's and not the disk's.
func (l diskLog) opens(dir string) error {
	return l.view(dir, func(ledger.Disk) error { return nil })
}

// viewCacheBytes is small, since a copy is read once from end to end.
const viewCacheBytes = 8 << 20

// view gives use a copy of a state, and leaves that as it was.
func (l diskLog) view(dir string, use func(ledger.Disk) error) error {
	options := PebbleOptions(l.Logger)
	options.ReadOnly, options.CacheSize = true, viewCacheBytes
	db, err := pebble.Open(dir, options)
	if err != nil {
		return fmt.Errorf("the copy of the state does not open: %s", err.Error())
	}
	return errors.Join(use(&disk{db: db, log: l}), db.Close(), os.Remove(filepath.Join(dir, "LOCK")))
}

// verify checks a file of a copy before another node trusts it, so that damage which this node has not yet come across does not spread.
func (l diskLog) verify(path string) {
	if filepath.Ext(path) != ".sst" {
		return
	}
	file, err := vfs.Default.Open(path)
	l.must(err)
	readable, err := sstable.NewSimpleReadable(file)
	l.must(err)
	table, err := sstable.NewReader(context.Background(), readable, PebbleOptions(l.Logger).MakeReaderOptions())
	l.must(err)
	l.must(errors.Join(table.ValidateBlockChecksums(), table.Close()))
}

// Checkpoint makes a copy of the state in dir. Whoever sends it checks what it reads, since checking a year's orders first would take minutes.
func (s *store) Checkpoint(dir string) (index uint64, err error) {
	err = s.useDisk(func() error {
		if err := s.save(true); err != nil {
			return err
		}
		index = s.Durable()
		return s.disk.copyTo(dir)
	})
	if log := (diskLog{s.node.Log}); err == nil {
		log.must(log.opens(dir))
	}
	return index, err
}

// Verify checks the tables of a copy.
func (s *store) Verify(dir string) error {
	files, err := os.ReadDir(dir)
	for _, f := range files {
		diskLog{s.node.Log}.verify(filepath.Join(dir, f.Name()))
	}
	return err
}
