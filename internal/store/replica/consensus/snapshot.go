package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Snapshot describes a copy of the machine's state.
type Snapshot struct {
	Term   uint64 // the sender's
	At     Position
	Roster Roster
	// Incarnations are the sender's, and stand in for the barriers that the snapshot replaces.
	Incarnations Incarnations
}

// Restore is a received snapshot and the directory that holds it.
type Restore struct {
	Snapshot
	Dir string
}

func (s Snapshot) proto() *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Index: new(s.At.Index), Term: new(s.At.Term), ConfState: s.Roster.confState(),
	}}
}

// DescribeSnapshot labels a checkpoint taken for a message with NeedsSnapshot. The owner carries both to the peer's
// ReceiveSnapshot, waits until the peer is no longer Restoring, and calls SnapshotSent, as it does after any failure.
func (c *Core) DescribeSnapshot(index uint64) (Snapshot, error) {
	if c.role != raft.StateLeader {
		return Snapshot{}, ErrNotLeader
	}
	// After a restart the machine may be ahead of the commit index, which cannot move until a follower
	// has this snapshot. What the machine applied was committed, and a leader's log holds all of that.
	if index < max(c.log.Base.Index, c.log.Roster.Index) || index > max(c.log.Commit, c.machine.applied) {
		return Snapshot{}, fmt.Errorf("the log has no record of the members at index %d", index)
	}
	return Snapshot{Term: c.reign.term, At: c.log.at(index), Roster: c.rosterThrough(index), Incarnations: c.log.Incarnations}, nil
}

// rosterThrough returns the newest committed roster, given that the log is committed up to index.
func (c *Core) rosterThrough(index uint64) Roster {
	roster := c.log.Roster
	for _, e := range c.log.after(c.log.Commit) {
		if e.GetIndex() <= index && e.GetType() == pb.EntryConfChangeV2 {
			if _, later := c.decodeRoster(e); later.newerThan(roster) {
				roster = later
			}
		}
	}
	return roster
}

// SnapshotSent ends a transfer.
func (c *Core) SnapshotSent(to ID, ok bool) {
	if c.role != raft.StateLeader {
		return
	}
	status := raft.SnapshotFailure
	if ok {
		status = raft.SnapshotFinish
	}
	c.raft.ReportSnapshot(to, status)
	c.advance()
}

// Restoring reports whether a received snapshot has yet to replace the machine's state.
func (c *Core) Restoring() bool { return c.machine.restore != nil }

// WantsSnapshot reports whether s is worth receiving.
func (c *Core) WantsSnapshot(s Snapshot) bool {
	return c.raft != nil && !c.Restoring() && s.Term >= c.log.State.Term && s.Roster.Generation == c.log.Roster.Generation
}

// ReceiveSnapshot takes a snapshot whose files are durable in r.Dir. If the node is Restoring afterwards, a Task will
// pass the directory to the machine.
func (c *Core) ReceiveSnapshot(from ID, r Restore) {
	if !c.WantsSnapshot(r.Snapshot) {
		return
	}
	c.learn(r.Incarnations...)
	c.advance()
	if c.raft == nil || !c.current(r.Incarnations.of(from)) || !r.Incarnations.of(c.id).is(c.identity.self) {
		return
	}
	c.heardLeader(from)
	c.offered = &r
	_ = c.raft.Step(&pb.Message{ // It cannot fail.
		Type: pb.MsgSnap.Enum(), From: new(from), To: new(c.id), Term: new(r.Term), Snapshot: r.proto(),
	})
	c.advance()
	c.offered = nil
}

// installSnapshot runs when Raft has accepted the offered snapshot.
func (c *Core) installSnapshot() {
	r := c.offered
	c.log.reset(r.At)
	c.log.Roster = r.Roster
	c.writes.dirty, c.writes.reset = true, true
	// A crash between the machine's restore and the log's reset leaves the machine ahead, and it must not go back.
	if r.At.Index > c.machine.applied {
		c.machine.restore = r
	}
}
