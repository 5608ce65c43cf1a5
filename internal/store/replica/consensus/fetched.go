package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A follower that the leader's log no longer reaches fetches what it lacks from any peer, its source: runs of committed
// entries, after a copy of the state if no peer has them all. An election changes none of that, since it is all committed.
//
// The follower gives these to Raft as if its leader had sent them. The leader could have: whatever a source knew to be committed
// in some term is in the log of every leader from that term on. See journal/catching-up.md.

// ErrNotYet means that the node cannot take what was fetched just now, and may later.
var ErrNotYet = errors.New("this node has no leader, or is busy with what it fetched before")

// Voucher is a source's word that what it has read is committed.
type Voucher struct {
	Source           Incarnation
	Generation, Term uint64
}

// Run is consecutive committed entries, and the position before them.
type Run struct {
	After   Position
	Entries []*pb.Entry
}

// End is the position of the run's last entry.
func (r Run) End() Position {
	if len(r.Entries) == 0 {
		return r.After
	}
	last := r.Entries[len(r.Entries)-1]
	return Position{last.GetTerm(), last.GetIndex()}
}

// Vouch covers what was read before the call. It reports false until this node has itself caught up.
func (c *Core) Vouch() (Voucher, bool) {
	return Voucher{Source: c.identity.self, Generation: c.log.Roster.Generation, Term: c.log.State.Term}, c.raft != nil && !c.belowFloor()
}

// DescribeCopy labels a checkpoint for TakeCopy. Its roster may be of a later index, as one from a gate may be.
func (c *Core) DescribeCopy(index uint64) (Snapshot, error) {
	at := c.log.at(index)
	if _, open := c.Vouch(); !open || at.Term == 0 || index > c.log.Commit && c.role != raft.StateLeader {
		return Snapshot{}, fmt.Errorf("this node's log does not show that index %d is committed", index)
	}
	return Snapshot{Term: c.log.State.Term, At: at, Roster: c.rosterThrough(index), Incarnations: c.log.Incarnations}, nil
}

func (c *Core) following() bool {
	return c.raft != nil && c.role == raft.StateFollower && c.leader != raft.None && !c.Restoring()
}

func (c *Core) believe(v Voucher) error {
	switch {
	case !c.following(), v.Term > c.log.State.Term:
		return ErrNotYet
	case v.Generation != c.log.Roster.Generation, !c.current(v.Source):
		// A process that is shut out may hold a history that the shard has lost.
		return errors.New("the source is not the process that counts under its name")
	}
	return nil
}

// TakeRun appends and commits what the log lacks of r. It takes none while the disk or the machine is far behind.
func (c *Core) TakeRun(v Voucher, r Run) error {
	if err := c.believe(v); err != nil {
		return err
	}
	have := c.log.committed()
	switch {
	case r.End().Index <= have.Index:
		return nil
	case r.After.Index > have.Index:
		return fmt.Errorf("the run starts after index %d, and this node has only %d", r.After.Index, have.Index)
	case have.Index > c.machine.applied+maxApplyLag, cost(c.log.after(c.log.written)) > maxInflightBytes:
		return ErrNotYet
	}
	known := have.Index - r.After.Index
	if theirs := (Run{r.After, r.Entries[:known]}).End(); theirs != have {
		return fmt.Errorf("the source's entry %d is of term %d, and this node's of %d", have.Index, theirs.Term, have.Term)
	}
	c.stepUnanswered(&pb.Message{
		Type: pb.MsgApp.Enum(), Index: new(have.Index), LogTerm: new(have.Term), Entries: r.Entries[known:], Commit: new(r.End().Index),
	})
	return nil
}

// TakeCopy takes a copy whose files are durable in r.Dir. If the node is Restoring afterwards, a Task will pass the directory to the machine.
func (c *Core) TakeCopy(v Voucher, r Restore) error {
	if err := c.believe(v); err != nil {
		return err
	}
	c.learn(r.Incarnations...)
	c.advance()
	if err := c.believe(v); err != nil {
		return err
	}
	if c.log.Roster.newerThan(r.Roster) {
		r.Roster = c.log.Roster // The members may have changed while it was being copied.
	}
	c.offered = &r
	c.stepUnanswered(&pb.Message{Type: pb.MsgSnap.Enum(), Snapshot: r.proto()})
	c.offered = nil
	return nil
}

// Rejoin tells the leader how far this node has come, so that the leader goes on from there.
func (c *Core) Rejoin() {
	if have := c.log.committed(); c.following() {
		c.stepAsFromLeader(&pb.Message{Type: pb.MsgApp.Enum(), Index: new(have.Index), LogTerm: new(have.Term)})
	}
}

// stepUnanswered keeps the leader from sending what the source is about to.
func (c *Core) stepUnanswered(m *pb.Message) {
	c.unanswered = true
	c.stepAsFromLeader(m)
	c.unanswered = false
}

func (c *Core) stepAsFromLeader(m *pb.Message) {
	m.From, m.To, m.Term = new(c.leader), new(c.id), new(c.log.State.Term)
	_ = c.raft.Step(m) // It cannot fail.
	c.advance()
}
