package consensus

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// entryOverhead is roughly what a cached entry costs besides its data.
const entryOverhead = 160

// raftLog is the log as Raft sees it. It runs ahead of the disk, so that a leader can apply what its followers have
// made durable without waiting for its own fsync. Only replies wait for the disk.
type raftLog struct {
	State
	disk Disk
	err  error // the first failed read

	last  uint64
	terms []Position  // where each term's entries start; may reach below the base
	cache []*pb.Entry // a suffix that holds every entry not yet both written and committed
	bytes int         // in cache

	queued  uint64 // entries up to here have been handed to the disk
	written uint64 // and up to here it has finished
}

func loadLog(disk Disk) (*raftLog, error) {
	l := &raftLog{State: disk.State(), disk: disk, last: disk.LastIndex()}
	l.queued, l.written = l.last, l.last
	l.terms = []Position{l.Base}
	for i := l.Base.Index + 1; i <= l.last; i++ {
		l.noteTerm(Position{disk.Term(i), i})
	}
	for next := l.Commit + 1; next <= l.last; next = l.Commit + 1 + uint64(len(l.cache)) {
		entries, err := disk.Entries(next, l.last+1, maxTaskBytes)
		if err != nil {
			return nil, err
		}
		l.cache = append(l.cache, entries...)
	}
	l.bytes = cost(l.cache)
	return l, nil
}

func cost(entries []*pb.Entry) (n int) {
	for _, e := range entries {
		n += len(e.GetData()) + entryOverhead
	}
	return n
}

func (l *raftLog) noteTerm(p Position) {
	if l.terms[len(l.terms)-1].Term != p.Term {
		l.terms = append(l.terms, p)
	}
}

// at returns the position of index, with term 0 if it is unknown.
func (l *raftLog) at(index uint64) Position {
	i := sort.Search(len(l.terms), func(i int) bool { return l.terms[i].Index > index })
	if i == 0 || index > l.last {
		return Position{Index: index}
	}
	return Position{l.terms[i-1].Term, index}
}

func (l *raftLog) end() Position { return l.at(l.last) }

func (l *raftLog) committed() Position { return l.at(l.Commit) }

func (l *raftLog) firstCached() uint64 { return l.last + 1 - uint64(len(l.cache)) }

// after returns the cached entries above index.
func (l *raftLog) after(index uint64) []*pb.Entry { return l.cache[index+1-l.firstCached():] }

func (l *raftLog) append(entries []*pb.Entry) {
	if keep := entries[0].GetIndex() - 1; keep < l.last {
		lost := l.after(keep)
		l.bytes -= cost(lost)
		// Clipping makes append copy: a write or a message may still hold the old slice.
		l.cache = slices.Clip(l.cache[:len(l.cache)-len(lost)])
		l.terms = slices.DeleteFunc(l.terms, func(p Position) bool { return p.Index > keep })
		l.queued, l.written = min(l.queued, keep), min(l.written, keep)
	}
	for _, e := range entries {
		l.noteTerm(Position{e.GetTerm(), e.GetIndex()})
	}
	l.cache = append(l.cache, entries...)
	l.bytes += cost(entries)
	l.last = entries[len(entries)-1].GetIndex()
}

// reset empties the log, to start again after a snapshot.
func (l *raftLog) reset(base Position) {
	l.Base, l.Commit, l.terms = base, base.Index, []Position{base}
	l.last, l.queued, l.written = base.Index, base.Index, base.Index
	l.cache, l.bytes = nil, 0
}

// evict shrinks the cache towards limit.
func (l *raftLog) evict(limit int) {
	for l.bytes > limit && l.firstCached() <= min(l.written, l.Commit) {
		l.bytes -= cost(l.cache[:1])
		l.cache[0] = nil // every slice that leaves the log is a copy
		l.cache = l.cache[1:]
	}
}

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(l.State.Term), Vote: new(l.Vote), Commit: new(l.Commit)}, l.Roster.confState(), nil
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if lo <= l.Base.Index {
		return nil, raft.ErrCompacted
	}
	if lo >= l.firstCached() {
		return prefix(l.after(lo - 1)[:hi-lo], maxBytes), nil
	}
	entries, err := l.disk.Entries(lo, min(hi, l.firstCached()), maxBytes)
	if err != nil {
		// Raft panics on any other error. The owner finds this one in Core.Err.
		l.err = err
		return nil, raft.ErrCompacted
	}
	return entries, nil
}

// prefix copies the leading entries whose data fits in maxBytes, and at least one.
func prefix(entries []*pb.Entry, maxBytes uint64) []*pb.Entry {
	var size uint64
	for i, e := range entries {
		if size += uint64(len(e.GetData())); size > maxBytes && i > 0 {
			return slices.Clone(entries[:i])
		}
	}
	return slices.Clone(entries)
}

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.Base.Index:
		return 0, raft.ErrCompacted
	case index > l.last:
		return 0, raft.ErrUnavailable
	}
	return l.at(index).Term, nil
}

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.last, nil }

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.Base.Index + 1, nil }

// Snapshot implements raft.Storage. The result only marks a follower as waiting: the owner takes the real snapshot.
func (l *raftLog) Snapshot() (*pb.Snapshot, error) {
	if l.err != nil {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return Snapshot{At: l.Base, Roster: l.Roster}.proto(), nil
}
