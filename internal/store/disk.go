package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

const (
	stateDir = "state"
	// stagedDir holds a complete snapshot that is to replace stateDir, should a crash come between.
	stagedDir = "state.new"
	// incomingDir holds a checkpoint's files while they are written.
	incomingDir = "incoming"

	memTableBytes = 64 << 20
	bytesPerSync  = 512 << 10
	// filterBitsPerKey rules out nearly every table that lacks a key without reading a data block.
	filterBitsPerKey = 10
	// keysPerReader is the share of a lookup that is worth a goroutine, and maxReaders bounds them.
	keysPerReader = 128
	maxReaders    = 8
)

// disk is the ledger's state in Pebble. It has no write-ahead log: a batch and an ingest are each atomic,
// and are durable once flushed.
type disk struct {
	db      *pebble.DB
	cache   blockCache
	dataDir string
	log     diskLog
	keys    keyFilter
	closed  bool

	reclaimer reclaimer
}

// diskLog is Pebble's logger.
type diskLog struct{ *slog.Logger }

func (l diskLog) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l diskLog) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

// rehearsals holds the directories of decrypted states that must not outlive this process.
var rehearsals sync.Map

// Fatalf stops the node. Carrying on after a failed read or sync could give a wrong answer.
func (l diskLog) Fatalf(format string, args ...any) {
	l.Error(withRemedy(fmt.Errorf(format, args...)).Error())
	for dir := range rehearsals.Range {
		_ = os.RemoveAll(dir.(string)) // The cause has been logged.
	}
	os.Exit(1)
}

// withRemedy goes by the error's text, since Pebble's logger is given no wrapped errors.
func withRemedy(err error) error {
	if strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
		return fmt.Errorf("%w; make room on the disk and start this node again", err)
	}
	return fmt.Errorf("the store's state cannot be trusted: %w; check the disk, then empty this node's data directory and start it again", err)
}

// PebbleOptions returns the options with which anything must open or write a store's state.
func PebbleOptions(logger *slog.Logger) *pebble.Options {
	log := diskLog{logger}
	opts := &pebble.Options{
		DisableWAL: true, FormatMajorVersion: pebble.FormatValueSeparation, Logger: log,
		CacheSize: cacheBytes, MemTableSize: memTableBytes, MemTableStopWritesThreshold: 8,
		L0CompactionThreshold: 12, L0StopWritesThreshold: 1000, LBaseMaxBytes: 32 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { log.Fatalf("%v", err) },
		},
	}
	opts.Experimental.SpanPolicyFunc = func(key []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, ledger.SpanEnd(key), nil
	}
	opts.TargetFileSizes[0] = 4 << 20
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey)
	opts.Levels[0].BlockSize = 16 << 10
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	opts.EnsureDefaults()
	return opts
}

func openDisk(dataDir string, log *slog.Logger) (*disk, error) {
	if err := os.MkdirAll(dataDir, 0o700); err != nil {
		return nil, err
	}
	if err := checkNotDiverged(dataDir); err != nil {
		return nil, err
	}
	state, staged := filepath.Join(dataDir, stateDir), filepath.Join(dataDir, stagedDir)
	if _, err := os.Stat(staged); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if err == nil {
		if err := os.RemoveAll(state); err != nil {
			return nil, err
		}
		if err := renameDurably(staged, state); err != nil {
			return nil, err
		}
	}
	if err := removeEmptyLogs(state); err != nil {
		return nil, err
	}
	options, cache := PebbleOptions(log), newBlockCache()
	defer cache.Unref() // The database holds it from here on.
	options.Cache = cache.Cache
	db, err := pebble.Open(state, options)
	if pebble.IsCorruptionError(err) || errors.Is(err, syscall.ENOSPC) {
		err = withRemedy(err)
	}
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", state, err)
	}
	cache.fit(db.Metrics())
	return &disk{db: db, cache: cache, dataDir: dataDir, log: diskLog{log}}, nil
}

// removeEmptyLogs removes the write-ahead log that Pebble makes even when told to write nothing to it.
// Open would flush it, which starts any compaction that is due, and would then wait seconds for that.
func removeEmptyLogs(state string) error {
	logs, err := fs.Glob(os.DirFS(state), "*.log")
	for _, name := range logs {
		err = errors.Join(err, os.Remove(filepath.Join(state, name)))
	}
	return err
}

// stageState makes dir the state that the next openDisk finds.
func stageState(dataDir, dir string) error {
	return renameDurably(dir, filepath.Join(dataDir, stagedDir))
}

func renameDurably(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(to))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

func (d *disk) close() error {
	if d.closed {
		return nil
	}
	d.closed = true
	d.reclaimer.stop()
	return d.db.Close()
}

func (l diskLog) must(err error) {
	if err != nil {
		l.Fatalf("%v", err)
	}
}

func (d *disk) must(err error) { d.log.must(err) }

func (d *disk) Get(key []byte) []byte {
	if d.keys.lacks(key) {
		return nil
	}
	return d.GetAll([][]byte{key})[0]
}

func (d *disk) GetAll(keys [][]byte) [][]byte {
	values := make([][]byte, len(keys))
	share := max(keysPerReader, len(keys)/maxReaders+1)
	var readers sync.WaitGroup
	for from := share; from < len(keys); from += share {
		readers.Go(func() { d.get(keys[from:min(from+share, len(keys))], values[from:]) })
	}
	d.get(keys[:min(share, len(keys))], values)
	readers.Wait()
	return values
}

// get uses an iterator because Pebble's own Get skips the filters of the last level, which is
// where nearly all keys are.
func (d *disk) get(keys, values [][]byte) {
	it, err := d.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	d.must(err)
	for i, key := range keys {
		if it.SeekPrefixGE(key) {
			values[i] = bytes.Clone(it.Value())
		}
		d.must(it.Error())
	}
	d.must(it.Close())
}

func (d *disk) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
		d.must(err)
		for more := it.First(); more; {
			value, err := it.ValueAndErr()
			d.must(err)
			more = yield(it.Key(), value) && it.Next()
		}
		d.must(it.Close())
	}
}

func (d *disk) commit(write func(ledger.Batch)) error {
	writes := batch{d.db.NewBatch()}
	write(filtered{writes, &d.keys})
	return errors.Join(writes.Commit(pebble.NoSync), writes.Close())
}

// batch is a ledger.Batch. Pebble's Set and Delete fail only on a batch with an index.
type batch struct{ *pebble.Batch }

func (b batch) Set(key, value []byte) { _ = b.Batch.Set(key, value, nil) }
func (b batch) Delete(key []byte)     { _ = b.Batch.Delete(key, nil) }
