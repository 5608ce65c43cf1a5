// Package pebblelog keeps a Raft log in Pebble, to be measured against package wal.
package pebblelog

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-perps/kestrel/internal/replica/consensus"
)

var stateKey = []byte("s")

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("e"), index) }

type meta struct {
	State consensus.State
	Last  uint64
}

// Log is a consensus.Disk.
type Log struct {
	db   *pebble.DB
	mu   sync.Mutex
	meta meta
}

// Open opens or creates a log. Large memtables, no compression and a lax level 0 suit data that is soon deleted.
func Open(dir string) (*Log, error) {
	opts := &pebble.Options{
		FormatMajorVersion: pebble.FormatNewest, MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 16, L0StopWritesThreshold: 1000,
	}
	for i := range opts.Levels {
		opts.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return nil, err
	}
	l := &Log{db: db}
	text, closer, err := db.Get(stateKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return l, nil
	} else if err != nil {
		return nil, err
	}
	return l, errors.Join(json.Unmarshal(text, &l.meta), closer.Close())
}

// Close closes the database.
func (l *Log) Close() error { return l.db.Close() }

// Write makes w durable.
func (l *Log) Write(w consensus.Write) error {
	b, next := l.db.NewBatch(), meta{State: w.State, Last: l.meta.Last}
	var err error
	if w.Reset {
		err, next.Last = b.DeleteRange(entryKey(0), entryKey(next.Last+1), nil), w.State.Base.Index
	} else if base := l.meta.State.Base.Index; base < w.State.Base.Index {
		err = b.DeleteRange(entryKey(base), entryKey(w.State.Base.Index+1), nil)
	}
	for _, e := range w.Entries {
		op := b.SetDeferred(9, 9+len(e.GetData()))
		copy(op.Key, entryKey(e.GetIndex()))
		binary.BigEndian.PutUint64(op.Value, e.GetTerm())
		op.Value[8] = byte(e.GetType())
		copy(op.Value[9:], e.GetData())
		err, next.Last = errors.Join(err, op.Finish()), e.GetIndex()
	}
	text, textErr := json.Marshal(next)
	if err := errors.Join(err, textErr, b.Set(stateKey, text, nil), b.Commit(pebble.Sync), b.Close()); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.meta = next
	return nil
}

// State implements consensus.Disk.
func (l *Log) State() consensus.State {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.meta.State
}

// LastIndex implements consensus.Disk.
func (l *Log) LastIndex() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.meta.Last
}

// Term implements consensus.Disk. It returns 0 for an entry that cannot be read.
func (l *Log) Term(index uint64) uint64 {
	if entries, _ := l.Entries(index, index+1, 0); len(entries) > 0 {
		return entries[0].GetTerm()
	}
	return 0
}

// Entries implements consensus.Disk.
func (l *Log) Entries(lo, hi, maxBytes uint64) (entries []*pb.Entry, err error) {
	it, err := l.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(lo), UpperBound: entryKey(hi)})
	if err != nil {
		return nil, err
	}
	var size uint64
	for it.First(); it.Valid(); it.Next() {
		v := it.Value()
		if size += uint64(len(v) - 9); size > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, &pb.Entry{
			Index: new(lo + uint64(len(entries))), Term: new(binary.BigEndian.Uint64(v)),
			Type: pb.EntryType(v[8]).Enum(), Data: append([]byte(nil), v[9:]...),
		})
	}
	return entries, it.Close()
}
