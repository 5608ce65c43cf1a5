// Package wal keeps a Raft log in flat segment files.
//
// A segment is a label followed by records. One consensus.Write is one record: it starts on a block boundary, carries
// the whole State, and is synced before the next begins. So only the last record can be torn, and a bad record with a
// good one after it is corruption. Segments are filled or recycled ahead of time, which lets a sync write data alone.
//
// What the log drops while a peer is away goes on to a Kept.
package wal

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

// ErrCorrupt means that data which was once durable is missing or changed.
var ErrCorrupt = errors.New("the log is corrupt")

// Identity says whose log a directory holds.
type Identity struct {
	Cluster string
	Shard   int
	Name    string
}

func (id Identity) String() string {
	return fmt.Sprintf("node %q of shard %d in cluster %q", id.Name, id.Shard, id.Cluster)
}

// Options locate a log.
type Options struct {
	FS           vfs.FS
	Dir          string
	Identity     Identity
	SegmentBytes int64
}

// Log is a consensus.Disk. One goroutine may Write while others read.
type Log struct {
	opts Options
	lock io.Closer

	// The writer's own.
	offset   int64  // in the last segment
	sequence uint64 // of the last record
	buffer   []byte

	mu       sync.Mutex
	state    consensus.State
	segments []*segment
	first    uint64 // the index of places[0]
	places   []place
	retired  []*segment // oldest first, for the keeper

	spare  chan *segment // the next segment, ready for use
	wake   chan struct{}
	stop   context.CancelFunc
	keeper sync.WaitGroup
}

// place is where one entry's data lies.
type place struct {
	segment   *segment
	offset    int64
	term      uint64
	size, sum uint32
	kind      pb.EntryType
}

// Open reads the log in a directory, or starts an empty one.
func Open(opts Options) (*Log, error) {
	if err := makeDir(opts.FS, opts.Dir); err != nil {
		return nil, err
	}
	lock, err := opts.FS.Lock(opts.FS.PathJoin(opts.Dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("%s is in use by another process: %w", opts.Dir, err)
	}
	ctx, stop := context.WithCancel(context.Background())
	l := &Log{opts: opts, lock: lock, spare: make(chan *segment, 1), wake: make(chan struct{}, 1), stop: stop}
	if err := l.replay(); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	next := l.current().number + 1
	l.keeper.Go(func() { l.keep(ctx, next) })
	return l, nil
}

// Close releases the directory. No other call may be in progress.
func (l *Log) Close() error {
	l.stop()
	l.keeper.Wait()
	open := slices.Concat(l.segments, l.retired)
	if len(l.spare) > 0 {
		open = append(open, <-l.spare)
	}
	var err error
	for _, s := range open {
		err = errors.Join(err, s.file.Close())
	}
	return errors.Join(err, l.lock.Close())
}

func (l *Log) current() *segment { return l.segments[len(l.segments)-1] }

// Write makes w durable. After an error the log must not be used: a failed sync may have dropped pages that a later
// one would call clean.
func (l *Log) Write(w consensus.Write) error {
	if l.offset >= l.opts.SegmentBytes {
		l.rotate()
	}
	s := l.current()
	l.sequence++
	record, c, err := encodeRecord(l.buffer[:0], s.salt, l.sequence, w)
	if err != nil {
		return err
	}
	if _, err := s.file.WriteAt(record, l.offset); err != nil {
		return err
	}
	if err := s.file.SyncData(); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.index(s, l.offset, c)
	l.retire()
	l.offset += int64(len(record))
	if cap(record) <= maxBuffer {
		l.buffer = record
	}
	return nil
}

// rotate moves to the spare segment. If that is not ready, the current one grows rather than delay a commit.
func (l *Log) rotate() {
	select {
	case s := <-l.spare:
		l.mu.Lock()
		l.segments = append(l.segments, s)
		l.mu.Unlock()
		l.offset = blockSize
	default:
	}
	l.wakeKeeper()
}

// index notes a record at offset in s.
func (l *Log) index(s *segment, offset int64, c change) {
	l.state = c.State
	if c.Reset {
		l.places = nil
		for _, old := range l.segments {
			old.highest = 0
		}
	}
	if len(c.places) > 0 {
		if c.First < l.first || c.First > l.first+uint64(len(l.places)) || len(l.places) == 0 {
			l.first, l.places = c.First, nil
		}
		l.places = l.places[:c.First-l.first]
		for _, p := range c.places {
			p.segment, p.offset = s, offset+p.offset
			l.places = append(l.places, p)
		}
		s.highest = max(s.highest, c.First+uint64(len(c.places))-1)
	}
	if base := l.state.Base.Index; l.first <= base {
		l.places = l.places[min(base+1-l.first, uint64(len(l.places))):]
		l.first = base + 1
	}
}

// retire passes on the leading segments that hold nothing above the base.
func (l *Log) retire() {
	for len(l.segments) > 1 && l.segments[0].highest <= l.state.Base.Index {
		l.retired, l.segments = append(l.retired, l.segments[0]), l.segments[1:]
		l.wakeKeeper()
	}
}

// State implements consensus.Disk.
func (l *Log) State() consensus.State {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state
}

// LastIndex implements consensus.Disk.
func (l *Log) LastIndex() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state.Base.Index + uint64(len(l.places))
}

// Term implements consensus.Disk.
func (l *Log) Term(index uint64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.places[index-l.first].term
}

// Entries implements consensus.Disk.
func (l *Log) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entries(lo, hi, maxBytes)
}

func (l *Log) entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	var entries []*pb.Entry
	var size uint64
	for index := lo; index < hi && len(entries) < maxRead; index++ {
		p := l.places[index-l.first]
		if size += uint64(p.size); size > maxBytes && index > lo {
			break
		}
		data := make([]byte, p.size)
		if n, err := p.segment.file.ReadAt(data, p.offset); n < len(data) {
			return nil, fmt.Errorf("read entry %d: %w", index, err)
		}
		if crc32.Checksum(data, castagnoli) != p.sum {
			return nil, fmt.Errorf("%w: entry %d in %s fails its checksum", ErrCorrupt, index, segmentName(p.segment.number))
		}
		entries = append(entries, &pb.Entry{Index: new(index), Term: new(p.term), Type: p.kind.Enum(), Data: data})
	}
	return entries, nil
}

// Horizon returns the highest index that can be dropped while about this many bytes of log remain.
func (l *Log) Horizon(bytes int64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := len(l.segments) - 2 - int(bytes/l.opts.SegmentBytes)
	if i < 0 {
		return 0
	}
	return l.segments[i].highest
}
