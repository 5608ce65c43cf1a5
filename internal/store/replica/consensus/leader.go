package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// leadAllowance stretches the stall limit for Machine.Lead, which may have much to load.
const leadAllowance = 10

// reign is a leader's state for one term.
type reign struct {
	term      uint64 // zero unless this node leads
	since     int
	barriers  []barrier
	announced bool   // it has proposed its first barrier
	rosterAt  uint64 // the index of the last roster proposed

	resigning string // why it takes no more proposals
	resignBy  int
	chosen    ID // the only voter that it will hand over to, if any
}

func (c *Core) setRole(role raft.StateType, leader ID) {
	if c.reign.term != 0 {
		c.reign = reign{}
		c.heardLeader(c.id)
	}
	c.role, c.leader = role, leader
	if role == raft.StateLeader {
		c.reign = reign{term: c.log.State.Term, since: c.now}
		// A leader's log holds every commit. Going on would give the applied indexes to other entries.
		if c.machine.applied >= c.log.end().Index {
			c.fail(ErrLostCommits)
		}
	}
}

func (c *Core) progress(id ID) (found tracker.Progress, ok bool) {
	c.raft.WithProgress(func(other ID, _ raft.ProgressType, p tracker.Progress) {
		if other == id {
			found, ok = p, true
		}
	})
	return found, ok
}

func (c *Core) leads(term uint64) bool { return term != 0 && c.reign.term == term }

// Propose appends a copy of data. After an error nothing more is accepted in that term, so the entries that commit
// are always a prefix of those proposed.
func (c *Core) Propose(term uint64, data []byte) error {
	if !c.leads(term) || c.reign.resigning != "" {
		return ErrNotLeader
	}
	var err error
	switch {
	case len(data) > MaxEntryBytes:
		err = fmt.Errorf("an entry of %d bytes exceeds the limit of %d", len(data), MaxEntryBytes)
	case c.log.bytes > c.cfg.CacheBytes+maxBacklogBytes:
		err = fmt.Errorf("more than %d MiB of entries wait for a disk", maxBacklogBytes>>20)
	default:
		err = c.raft.Propose(data)
	}
	if err != nil {
		c.resign(err.Error())
	}
	c.advance()
	return err
}

// Retire hands leadership over, if this node has it, and never stands again. It still votes.
func (c *Core) Retire() {
	c.election.retired = true
	if c.role == raft.StateLeader {
		c.resign("it is shutting down")
		c.advance()
	}
}

// Yield hands leadership over, if this node has it, to the named voter or with "" to any. It reports whether
// it began to, which takes that voter to be live.
func (c *Core) Yield(to, why string) bool {
	if c.role != raft.StateLeader || c.reign.resigning != "" {
		return false
	}
	if to != "" {
		c.reign.chosen = IDOf(to)
	}
	if heir, _ := c.heir(); heir == raft.None {
		c.reign.chosen = raft.None
		return false
	}
	c.resign(why)
	c.advance()
	return true
}

func (c *Core) writeTook(ticks int) bool { return c.writes.busy && c.now-c.writes.startedAt >= ticks }

func (c *Core) taskTook(ticks int) bool {
	if c.machine.task.Lead != 0 {
		ticks *= leadAllowance
	}
	return c.machine.busy && c.now-c.machine.startedAt >= ticks
}

func (c *Core) writeStalled() bool { return c.writeTook(c.cfg.StallTicks << c.backoff.doublings) }

func (c *Core) taskStalled() bool { return c.taskTook(c.cfg.StallTicks << c.backoff.doublings) }

// noteAnswer counts only replies in this reign. A peer that asks for a floor or a vote is alive, but follows nobody.
func (c *Core) noteAnswer(m *pb.Message) {
	if c.leads(m.GetTerm()) {
		c.peer(m.GetFrom()).answeredAt = c.now
	}
}

// answeredWithin reports whether a majority has followed this leader so recently.
func (c *Core) answeredWithin(ticks int) bool {
	voters, answered := 0, 0
	c.raft.WithProgress(func(id ID, _ raft.ProgressType, p tracker.Progress) {
		if p.IsLearner {
			return
		}
		voters++
		if id == c.id || c.now-max(c.peer(id).answeredAt, c.reign.since) < ticks {
			answered++
		}
	})
	return answered > voters/2
}

func (c *Core) tickLeader() {
	c.tickBatches()
	if (c.now-c.reign.since)%c.cfg.HeartbeatTicks == 0 {
		c.raft.Tick()
		c.advance()
		if c.role != raft.StateLeader {
			return
		}
	}
	switch {
	case !c.answeredWithin(c.timeout() * 3 / 2): // An answer travels twice as far as a heartbeat.
		c.noteDeposed()
		c.urgeElection()
		c.stepDown()
	case c.blocksGate():
		c.stepDown()
	case c.reign.resigning != "":
		c.handOver()
	case c.election.retired:
		c.Retire()
	case c.taskStalled():
		if heir, _ := c.heir(); heir != raft.None {
			c.noteDeposed()
			c.resign("its state machine has stalled")
		}
	case c.writeStalled():
		// When every disk is as slow, an election would only add to the wait.
		if _, match := c.heir(); match > c.log.written {
			c.noteDeposed()
			c.resign("its disk has stalled")
		}
	}
}

// urgeElection has the follower with the longest known log stand at once. They may all still hear a leader that cannot hear them.
func (c *Core) urgeElection() {
	var heir ID
	var match uint64
	c.raft.WithProgress(func(id ID, _ raft.ProgressType, p tracker.Progress) {
		if id != c.id && !p.IsLearner && p.Match > match {
			heir, match = id, p.Match
		}
	})
	if heir != raft.None {
		c.deliver(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(c.id), To: new(heir), Term: new(c.reign.term)})
	}
}

// stepDown makes Raft afresh from the log in memory, since it has no call for this.
func (c *Core) stepDown() {
	c.advance()
	c.startRaft()
}

// heir picks the live voter with the longest log.
func (c *Core) heir() (heir ID, match uint64) {
	c.raft.WithProgress(func(id ID, _ raft.ProgressType, p tracker.Progress) {
		better := p.Match > match || p.Match == match && (heir == raft.None || c.peer(id).heardAt > c.peer(heir).heardAt)
		if id != c.id && !p.IsLearner && c.live(id) && better && (c.reign.chosen == raft.None || c.reign.chosen == id) {
			heir, match = id, p.Match
		}
	})
	return heir, match
}

func (c *Core) resign(why string) {
	if c.reign.resigning == "" {
		c.reign.resigning, c.reign.resignBy = why, c.now+c.timeout()
		c.handOver()
	}
}

// handOver lets what was proposed commit, so that its callers get answers, and then passes leadership on.
func (c *Core) handOver() {
	heir, match := c.heir()
	settled := c.log.Commit == c.log.last
	switch {
	case c.now >= c.reign.resignBy, settled && heir == raft.None:
		c.stepDown()
	case settled && match == c.log.last:
		c.raft.TransferLeader(heir)
	}
}
