package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	maxRetryDoublings = 4 // of the wait after failed elections
	// maxApplyLag is how many entries a machine may be behind, and still make a leader that serves at once.
	maxApplyLag = 2048
	// unfitPatience is how many further election timeouts a slow node leaves for the others to elect one of themselves.
	unfitPatience = 2
)

// election times a follower. Raft's own timer draws from an unseeded source over a whole timeout, so followers never
// tick Raft: they forget the leader together, and then stand in turn.
type election struct {
	heardAt        int // when a leader last spoke
	lastLeader     ID
	standAt        int
	failures       int         // elections that this node has voted in since then
	floorsAsked    int         // times that it has gone back to the gate since then
	postponed      bool        // it has already waited for another's pre-vote
	yielded        bool        // it has dropped its pre-vote for a better one
	early          *pb.Message // a pre-vote that came while the leader still seemed alive
	retired        bool
	leaderReplaced bool // a later incarnation of the leader has just become known
}

func (c *Core) heardLeader(id ID) {
	if id == c.election.lastLeader && id != c.id {
		c.noteSilence(c.now - c.election.heardAt)
	}
	c.election = election{heardAt: c.now, lastLeader: id, retired: c.election.retired}
	c.election.standAt = c.now + c.cfg.ElectionTicks
}

// turn is how long this node lets the voters before it stand first. The order starts after the last leader.
func (c *Core) turn() int {
	from, ahead := c.election.lastLeader+1, 0
	for _, name := range c.log.Roster.voters() {
		if IDOf(name)-from < c.id-from {
			ahead++
		}
	}
	return ahead * max(1, c.cfg.HeartbeatTicks/2)
}

func (c *Core) tickFollower() {
	e := &c.election
	silence := c.now - e.heardAt
	switch {
	case c.leader != raft.None:
		if silence >= c.patience() {
			c.noteDeposed()
			c.loseLeader()
		}
	case c.belowFloor():
		// The wait grows, or on slow disks no election would finish before the term is raised again.
		if silence >= c.stretch(floorPatience*c.cfg.ElectionTicks, e.floorsAsked) {
			e.floorsAsked++
			c.shutGate()
		}
	case c.writes.busy:
		// Standing again now would abandon an election that only waits for this disk.
		e.standAt = max(e.standAt, c.now+1)
	case c.now >= e.standAt:
		c.stand()
	}
}

func (c *Core) forgetLeader() {
	_ = c.raft.ForgetLeader() // It cannot fail.
	c.advance()
}

func (c *Core) loseLeader() {
	c.forgetLeader()
	e := &c.election
	e.standAt = c.now + c.turn()
	if early := e.early; early != nil {
		e.early = nil
		c.step(early)
		c.advance()
	}
	if c.now >= e.standAt {
		c.stand()
	}
}

// unfit reports whether clients would wait on this node if it led.
func (c *Core) unfit() bool {
	return c.taskStalled() || c.writeStalled() || c.log.Commit > c.machine.applied+maxApplyLag
}

func (c *Core) stand() {
	e := &c.election
	if e.retired || c.belowFloor() || c.unfit() && c.now-e.heardAt < c.timeout()+unfitPatience*c.cfg.ElectionTicks {
		return
	}
	e.postponed, e.yielded = false, false
	c.waitForElection()
	_ = c.raft.Campaign() // It cannot fail.
}

// waitForElection gives an election time to finish. The wait grows while elections fail, as on slow disks they do.
func (c *Core) waitForElection() {
	wait := c.stretch(max(1, c.cfg.ElectionTicks/2), c.election.failures-1)
	// A vote waits for the write in flight, and then for its own.
	wait = max(wait, min(2*c.writes.took, c.longestTimeout()))
	c.election.standAt = c.now + wait + c.rand.IntN(wait)
}

// standAgain follows a reply from a later term. That is how a node with a lost disk ends a reign, and no other node
// would notice for a whole timeout.
func (c *Core) standAgain() {
	c.advance()
	c.stand()
}

// admitElection filters the messages of an election.
func (c *Core) admitElection(m *pb.Message) bool {
	theirs := Position{m.GetLogTerm(), m.GetIndex()}
	switch m.GetType() {
	case pb.MsgTimeoutNow:
		return !c.election.retired && !c.belowFloor() && !c.unfit()
	case pb.MsgPreVoteResp:
		return !c.election.yielded || m.GetReject()
	case pb.MsgVote:
		return !theirs.Less(c.log.Floor)
	case pb.MsgPreVote:
		if theirs.Less(c.log.Floor) {
			return false
		}
		c.onPreVote(m, theirs)
	default:
	}
	return true
}

func (c *Core) onPreVote(m *pb.Message, theirs Position) {
	if m.GetTerm() <= c.log.State.Term {
		return
	}
	ours := c.log.end()
	switch {
	case m.GetFrom() == c.leader:
		c.forgetLeader()
	case c.leader != raft.None:
		if early := c.election.early; early == nil || !theirs.Less(Position{early.GetLogTerm(), early.GetIndex()}) {
			c.election.early = m
		}
	case c.role == raft.StatePreCandidate && (ours.Less(theirs) || ours == theirs && m.GetFrom() < c.id):
		// Both pre-votes would pass, and the real vote would split.
		c.election.yielded = true
	}
}

// noteVote makes a node that grants a vote wait for the result.
func (c *Core) noteVote(m *pb.Message) {
	e := &c.election
	switch {
	case m.GetReject():
	case m.GetType() == pb.MsgVoteResp:
		e.failures++
		c.waitForElection()
	case m.GetType() == pb.MsgPreVoteResp && m.GetTo() != c.id && !e.postponed:
		// Only once, or a node that can speak but not hear would hold off every other.
		e.postponed = true
		e.standAt = max(e.standAt, c.now+c.timeout()/4+c.turn())
	}
}
