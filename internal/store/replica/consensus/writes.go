package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// writes tracks the one write in flight, and gathers everything since into the next.
type writes struct {
	dirty bool // a new commit index alone does not set it, and rides with the next write
	reset bool
	held  []*pb.Message // replies that wait for the next write

	busy      bool
	startedAt int
	end       Position      // of the log, once the write in flight is done
	replies   []*pb.Message // that wait for it
	saving    Incarnations

	durable Position
	saved   Incarnations
	took    int // ticks, of the last write that finished
}

// hold sends a vote or an acknowledgement once everything before it is durable.
func (c *Core) hold(m *pb.Message) {
	switch w := &c.writes; {
	case w.dirty:
		w.held = append(w.held, m)
	case w.busy:
		w.replies = append(w.replies, m)
	default:
		c.deliver(m)
	}
}

// overloaded reports whether a stalled disk or a lost quorum has used up the memory set aside for it.
func (c *Core) overloaded() bool {
	return c.log.bytes > c.cfg.CacheBytes+maxBacklogBytes && c.log.written < c.log.last ||
		len(c.writes.held)+len(c.writes.replies) > maxHeld
}

// HasWrite reports whether NextWrite would return one.
func (c *Core) HasWrite() bool {
	// The log may drop its past only after the machine has durably taken the snapshot that replaces it.
	return c.writes.dirty && !c.writes.busy && c.machine.restore == nil
}

// NextWrite returns what to make durable. There is no other until Wrote.
func (c *Core) NextWrite() (Write, bool) {
	if !c.HasWrite() {
		return Write{}, false
	}
	w := &c.writes
	out := Write{State: c.log.State, Reset: w.reset, Entries: slices.Clone(c.log.after(c.log.queued))}
	c.log.queued = c.log.last
	*w = writes{
		busy: true, startedAt: c.now, end: c.log.end(), replies: w.held, saving: c.log.Incarnations,
		durable: w.durable, saved: w.saved, took: w.took,
	}
	return out, true
}

// Wrote says that the last write is durable.
func (c *Core) Wrote() {
	w := &c.writes
	replies := w.replies
	w.busy, w.replies, w.durable, w.took = false, nil, w.end, c.now-w.startedAt
	w.saved, c.log.written = w.saving, c.log.queued
	c.checkFloor()
	c.reportAgain()
	for _, m := range replies {
		c.deliver(m)
	}
	c.advance()
}

// Compact drops the start of the log. durable is the machine's Durable index. Entries above keep stay in any case, and
// those above keepForPeers stay while a live follower still needs them.
func (c *Core) Compact(durable, keep, keepForPeers uint64) {
	index := min(durable, keep, c.machine.applied, c.log.Commit, c.log.written)
	if c.role == raft.StateLeader {
		c.raft.WithProgress(func(id ID, _ raft.ProgressType, p tracker.Progress) {
			if c.live(id) {
				index = min(index, max(p.Match, keepForPeers))
			}
		})
	}
	if index > c.log.Base.Index {
		c.log.Base = c.log.at(index)
		c.writes.dirty = true
	}
}
