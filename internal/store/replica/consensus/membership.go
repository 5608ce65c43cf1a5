package consensus

import (
	"encoding/json"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

// promotionLag is how many entries a learner may be behind when it becomes a voter.
const promotionLag = 256

// Found returns a founding member's first write.
func Found(members []Member) Write {
	roster := Roster{Generation: 1}
	for _, m := range members {
		roster = roster.with(Seat{Member: m, Voter: true})
	}
	return Write{State: State{Roster: roster}}
}

// Refound returns the first write of a node whose machine was restored to at. It starts a new generation of these members,
// and commits data. The other members start with empty disks, and copy this node's state.
func Refound(members []Member, at Position, generation uint64, data []byte) Write {
	w := Found(members)
	s := &w.State
	s.Term, s.Commit, s.Base = at.Term+1, at.Index+1, at
	s.Roster.Generation, s.Roster.Index = generation, s.Commit
	w.Entries = []*pb.Entry{{Term: new(s.Term), Index: new(s.Commit), Data: data}}
	return w
}

// Recover returns the write that makes self the only voter of a new generation, commits everything on its disk, and
// then commits data. applied is the machine's Durable index. Whatever only other disks held is lost.
func Recover(disk Disk, self Member, applied, generation uint64, data []byte) (Write, error) {
	s, last := disk.State(), disk.LastIndex()
	switch {
	case s.Roster.Generation == 0, max(applied, last) == 0: // A roster comes with the gate, long before a copy is whole.
		return Write{}, errors.New("this node's disk is empty, or has only part of a copy: recover from the node with the newest data, " +
			"or run `kestrel restore` if none has any")
	case applied < s.Base.Index:
		return Write{}, fmt.Errorf("this node's state stops at index %d, but its log starts after %d: recover from another, or run `kestrel restore`", applied, s.Base.Index)
	}
	// The log is cut at the machine's index, so that new members copy the state that this node really has.
	var w Write
	switch {
	case applied > last:
		w.Reset, s.Base, last = true, Position{s.Term, applied}, applied
	case applied > s.Base.Index:
		s.Base = Position{disk.Term(applied), applied}
	}
	s.Term, s.Vote, s.Commit = s.Term+1, raft.None, last+1
	s.Floor = Position{} // The Incarnations stay, since barriers in the log name them, and new members will read those.
	s.Roster = Roster{
		Generation: max(generation, s.Roster.Generation+1),
		Index:      s.Commit,
		Seats:      []Seat{{Member: self, Voter: true}},
		Removed:    s.Roster.Removed,
	}
	w.State, w.Entries = s, []*pb.Entry{{Term: new(s.Term), Index: new(s.Commit), Data: data}}
	return w, nil
}

// Replace takes the next step in swapping the voter old for fresh, and is called until it is done: add fresh as a
// learner, let it catch up, make it a voter, remove old. Any later leader can go on from any step. With no old, it
// only adds. A leader that is asked to remove itself hands over first.
func (c *Core) Replace(old string, fresh Member) (done bool, err error) {
	if c.role != raft.StateLeader || c.reign.resigning != "" {
		return false, ErrNotLeader
	}
	if c.log.at(c.log.Commit).Term != c.reign.term || c.log.Commit < c.reign.rosterAt {
		return false, nil // The roster may be about to change.
	}
	roster := c.log.Roster
	if err := checkReplace(roster, old, fresh); err != nil {
		return false, err
	}
	defer c.advance()
	// Whoever asks, a replacement that has only its removal left is finished first, since the roster remembers just one.
	if leaving := roster.leaving(); leaving == c.cfg.Name {
		c.resign("it is being replaced")
		return false, ErrNotLeader
	} else if leaving != "" {
		return false, c.proposeRoster(pb.ConfChangeRemoveNode, leaving, roster.without(leaving))
	}
	for _, s := range roster.Seats {
		switch {
		case s.Voter || s.Name == fresh.Name:
		case c.live(IDOf(s.Name)):
			return false, fmt.Errorf("%q is still joining this shard: finish that replacement first, or stop that store to give it up", s.Name)
		default: // It has never voted, so its name may be tried again.
			next := roster
			next.Seats, next.Replacing = roster.otherSeats(s.Name), ""
			return false, c.proposeRoster(pb.ConfChangeRemoveNode, s.Name, next)
		}
	}
	seat, seated := roster.seat(fresh.Name)
	switch {
	case !seated, !seat.Voter && seat.Member != fresh:
		next := roster.with(Seat{Member: fresh})
		next.Replacing = old
		return false, c.proposeRoster(pb.ConfChangeAddLearnerNode, fresh.Name, next)
	case !seat.Voter:
		if !c.caughtUp(IDOf(fresh.Name)) {
			return false, nil
		}
		next := roster.with(Seat{Member: fresh, Voter: true})
		next.Replacing = old
		return false, c.proposeRoster(pb.ConfChangeAddNode, fresh.Name, next)
	}
	return true, nil
}

func checkReplace(r Roster, old string, fresh Member) error {
	seat, _ := r.seat(fresh.Name)
	oldSeat, _ := r.seat(old)
	switch {
	case fresh.Name == "" || fresh.Address == "":
		return errors.New("the new member needs a name and an address")
	case old == fresh.Name:
		return errors.New("the new member needs a new name; a node that only lost its disk rejoins by itself")
	case r.removed(IDOf(fresh.Name)):
		return fmt.Errorf("%q was removed from this shard, and a name is never used again", fresh.Name)
	case old == "", seat.Voter && r.removed(IDOf(old)):
		return nil
	case !oldSeat.Voter:
		return fmt.Errorf("%q is not a voter of this shard", old)
	case seat.Voter && r.Replacing != old:
		// Going on would only shrink the shard.
		return fmt.Errorf("%q is already a voter of this shard", fresh.Name)
	}
	return nil
}

func (c *Core) caughtUp(id ID) bool {
	p, _ := c.progress(id)
	return c.live(id) && p.State == tracker.StateReplicate && p.Match >= c.log.Roster.Index && p.Match+promotionLag >= c.log.Commit
}

// proposeRoster proposes one change. Its entry carries the whole resulting roster.
func (c *Core) proposeRoster(change pb.ConfChangeType, name string, next Roster) error {
	context, err := json.Marshal(next)
	if err != nil {
		return err
	}
	c.reign.rosterAt = c.log.last + 1
	return c.raft.ProposeConfChange(&pb.ConfChangeV2{
		Changes: []*pb.ConfChangeSingle{{Type: change.Enum(), NodeId: new(IDOf(name))}},
		Context: context,
	})
}

func (c *Core) decodeRoster(e *pb.Entry) (*pb.ConfChangeV2, Roster) {
	change, roster := &pb.ConfChangeV2{}, Roster{}
	if err := errors.Join(proto.Unmarshal(e.GetData(), change), json.Unmarshal(change.GetContext(), &roster)); err != nil {
		c.fail(fmt.Errorf("the membership entry at index %d is unreadable: %w", e.GetIndex(), err))
	}
	roster.Index = e.GetIndex()
	return change, roster
}

func (c *Core) commitRoster(e *pb.Entry) {
	change, roster := c.decodeRoster(e)
	if c.err != nil || !roster.newerThan(c.log.Roster) {
		return // The gate has already brought a later one.
	}
	c.raft.ApplyConfChange(change)
	c.log.Roster = roster
	c.writes.dirty = true
	if roster.removed(c.id) {
		c.fail(ErrRemoved)
	}
}

// joining names the voters of the rosters in the log's uncommitted tail.
func (c *Core) joining() []string {
	var names []string
	for _, e := range c.log.after(c.log.Commit) {
		if e.GetType() == pb.EntryConfChangeV2 {
			if _, roster := c.decodeRoster(e); roster.newerThan(c.log.Roster) {
				names = append(names, roster.voters()...)
			}
		}
	}
	return names
}
