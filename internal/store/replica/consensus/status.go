package consensus

import (
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// The states of the restart gate.
const (
	GateWaiting    = "waiting"     // silent, for want of a floor
	GateCatchingUp = "catching_up" // following, and voting only for logs at or above the floor
	GateOpen       = "open"
)

// Status is a node's view of its shard.
type Status struct {
	Name    string
	Leader  string // empty when none is known
	Term    uint64
	Gate    string
	Awaited []string // the voters that a waiting gate needs to hear from, unless a leader answers
	Behind  []string // the voters that it has heard from, but whose disks are empty or below their floors
	First   uint64   // the log's oldest index
	Commit  uint64
	Applied uint64
	Members []MemberStatus
	Removed []string // the names that were replaced
	// Generation names the history that this node holds. It is 0 on an empty disk, until a peer has answered.
	Generation uint64
	// Obstacle says why the gate will not open: ErrConflict or ErrOutdated.
	Obstacle error
	// Conflict names a running member that holds commits which the shard has lost. The leader must halt the shard.
	Conflict string
	// Founded says that this process passed its gate while no log had an entry. So it has run through all of the shard's history.
	Founded bool
}

// MemberStatus describes one member. Only a leader knows Match and Stranded, and a follower hears only from its leader.
type MemberStatus struct {
	Member
	Voter bool
	Match uint64
	Live  bool
	// Stranded says that the leader's log no longer holds what it lacks.
	Stranded bool
	// Absent says that a gate has done without it, and that it is ignored until it has passed its own.
	Absent bool
}

// View is the part of a node's state that seldom changes. It is cheap to take and to compare.
type View struct {
	Term        uint64
	Leader      ID
	Gate        string
	Generation  uint64
	RosterIndex uint64
	Doublings   int    // of the timeouts
	Resigning   string // the reason, while a leader hands over
}

// View returns the current View.
func (c *Core) View() View {
	v := View{
		Term: c.log.State.Term, Leader: c.leader, Gate: GateOpen, Generation: c.log.Roster.Generation,
		RosterIndex: c.log.Roster.Index, Doublings: c.backoff.doublings, Resigning: c.reign.resigning,
	}
	if c.raft == nil {
		v.Gate = GateWaiting
	} else if c.belowFloor() {
		v.Gate = GateCatchingUp
	}
	return v
}

// Roster returns the newest committed roster that this node has heard of.
func (c *Core) Roster() Roster {
	if c.raft == nil {
		return c.gate.roster
	}
	return c.log.Roster
}

// Status reports the node's view.
func (c *Core) Status() Status {
	s := Status{
		Name: c.cfg.Name, Term: c.log.State.Term, Gate: c.View().Gate, Generation: c.Roster().Generation,
		First: c.log.Base.Index + 1, Commit: c.log.Commit, Applied: c.machine.applied, Obstacle: c.obstacle, Removed: c.Roster().Removed,
		Founded: c.founded,
	}
	if c.raft == nil {
		census := c.census()
		s.Awaited, s.Behind = census.missing, census.behind
	}
	for _, seat := range c.Roster().Seats {
		id := IDOf(seat.Name)
		m := MemberStatus{Member: seat.Member, Voter: seat.Voter, Live: id == c.id || c.peers[id] != nil && c.live(id)}
		m.Absent = c.log.Incarnations.of(id).absent()
		if id == c.conflict.with && c.now < c.conflict.until {
			s.Conflict = seat.Name
		}
		if id == c.leader {
			s.Leader = seat.Name
		}
		if c.role == raft.StateLeader {
			p, _ := c.progress(id)
			m.Match, m.Stranded = p.Match, p.State == tracker.StateSnapshot
		}
		s.Members = append(s.Members, m)
	}
	slices.SortFunc(s.Members, func(a, b MemberStatus) int { return strings.Compare(a.Name, b.Name) })
	return s
}
