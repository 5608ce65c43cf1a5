package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A commit needs only a quorum, so a leader sends each entry at once to its prompt followers, and to the rest once a
// tick. Those then wake, sync and reply once for many entries.
//
// spareFollowers are prompt beyond what a quorum needs, so that one slow follower delays nothing.
const spareFollowers = 1

// sendAppend sends m, or adds it to a follower's batch.
func (c *Core) sendAppend(m *pb.Message) {
	p := c.peer(m.GetTo())
	if b := p.batch; b != nil && b.GetTerm() == m.GetTerm() && b.GetIndex()+uint64(len(b.GetEntries())) == m.GetIndex() {
		b.Entries, b.Commit = append(b.Entries, m.GetEntries()...), m.Commit
	} else {
		c.flush(p)
		p.batch = m
	}
	if !p.batched || len(m.GetEntries()) == 0 || cost(p.batch.GetEntries()) >= maxMessageBytes {
		c.flush(p)
	}
}

func (c *Core) flush(p *peer) {
	if p.batch != nil {
		c.deliver(p.batch)
		p.batch = nil
	}
}

// tickBatches sends the batches, and makes the followers with the longest logs the prompt ones.
func (c *Core) tickBatches() {
	type follower struct {
		*peer
		match uint64
	}
	var followers []follower
	c.raft.WithProgress(func(id ID, _ raft.ProgressType, pr tracker.Progress) {
		p := c.peer(id)
		c.flush(p)
		p.batched = false
		if id != c.id && !pr.IsLearner && pr.State == tracker.StateReplicate {
			followers = append(followers, follower{p, pr.Match})
		}
	})
	slices.SortStableFunc(followers, func(a, b follower) int { return cmp.Compare(b.match, a.match) })
	prompt := len(c.log.Roster.voters())/2 + spareFollowers
	for _, f := range followers[min(prompt, len(followers)):] {
		f.batched = true
	}
}
