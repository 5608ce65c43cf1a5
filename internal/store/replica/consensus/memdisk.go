package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// MemDisk is a Disk in memory, for simulations. The zero value is an empty disk, and a copy is a backup.
type MemDisk struct {
	state   State
	entries []*pb.Entry // from state.Base on
}

// Write stores w.
func (d *MemDisk) Write(w Write) {
	kept := d.entries
	if w.Reset {
		kept = nil
	} else if len(w.Entries) > 0 {
		kept = kept[:w.Entries[0].GetIndex()-1-d.state.Base.Index]
	}
	all := slices.Concat(kept, w.Entries)
	for len(all) > 0 && all[0].GetIndex() <= w.State.Base.Index {
		all = all[1:]
	}
	d.state, d.entries = w.State, all
}

// State implements Disk.
func (d *MemDisk) State() State { return d.state }

// LastIndex implements Disk.
func (d *MemDisk) LastIndex() uint64 { return d.state.Base.Index + uint64(len(d.entries)) }

// Term implements Disk.
func (d *MemDisk) Term(index uint64) uint64 { return d.entries[index-1-d.state.Base.Index].GetTerm() }

// Entries implements Disk.
func (d *MemDisk) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	first := d.state.Base.Index + 1
	return prefix(d.entries[lo-first:hi-first], maxBytes), nil
}
