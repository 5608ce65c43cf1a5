package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
)

// floorPatience is how many election timeouts a leaderless node stays below its floor before it asks for another:
// the floor's only holder may have been rolled back too.
const floorPatience = 5

// Ask is a starting node's request for a floor.
type Ask struct{ Nonce uint64 }

// Report answers an Ask.
type Report struct {
	Nonce  uint64
	Term   uint64
	Roster Roster
	// Joining names the voters of rosters that the log holds but does not know to be committed.
	Joining []string
	// Last is the end of the sender's log, written or not. In a grant it is the barrier.
	Last Position

	Leading bool
	// Granted says that the sender, a leader, has committed a barrier since the Ask and without the asker.
	Granted bool
	Match   Position // the leader's record of what the asker has acknowledged
}

// gate keeps a node that may have forgotten its votes and entries from acting on that ignorance.
type gate struct {
	nonce   uint64
	reports map[ID]*Report
	roster  Roster // the newest heard of
	// floor is at or above anything that this node may have helped to commit. It is zero once the disk has reached it.
	floor Position
}

// barrier is an entry that a leader proposed for one Ask.
type barrier struct {
	asker ID
	nonce uint64
	at    Position
	owed  bool
}

func (c *Core) shutGate() {
	c.raft = nil
	c.setRole(raft.StateFollower, raft.None)
	c.gate = gate{nonce: c.rand.Uint64(), reports: map[ID]*Report{}, roster: c.log.Roster, floor: c.gate.floor}
}

func (c *Core) ask(id ID) { c.send(Message{To: id, Ask: &Ask{Nonce: c.gate.nonce}}) }

func (c *Core) tickGate() {
	if c.poll(); c.raft != nil || c.now%c.cfg.HeartbeatTicks != 0 {
		return
	}
	// An empty disk names no members, so whoever has connected is asked too.
	ids := slices.Collect(maps.Keys(c.peers))
	for _, s := range c.gate.roster.Seats {
		ids = append(ids, IDOf(s.Name))
	}
	for _, name := range c.awaited() {
		ids = append(ids, IDOf(name))
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if id != c.id {
			c.ask(id)
		}
	}
}

func (c *Core) report(nonce uint64) *Report {
	return &Report{
		Nonce: nonce, Term: c.log.State.Term, Roster: c.log.Roster, Joining: c.joining(), Last: c.log.end(),
		Leading: c.role == raft.StateLeader,
	}
}

func (c *Core) onAsk(from ID, ask *Ask) {
	c.send(Message{To: from, Report: c.report(ask.Nonce)})
	if c.role != raft.StateLeader {
		return
	}
	if _, member := c.progress(from); !member {
		return
	}
	barriers := c.reign.barriers
	if i := slices.IndexFunc(barriers, func(b barrier) bool { return b.asker == from && b.nonce == ask.Nonce }); i >= 0 {
		barriers[i].owed = true
		return
	}
	if c.raft.Propose(nil) != nil {
		return // It is handing over. The asker will ask the next leader.
	}
	c.advance()
	c.reign.barriers = slices.DeleteFunc(barriers, func(b barrier) bool { return b.asker == from })
	c.reign.barriers = append(c.reign.barriers, barrier{asker: from, nonce: ask.Nonce, at: c.log.end(), owed: true})
}

// grantFloors answers the Asks whose barriers have committed.
func (c *Core) grantFloors() {
	for i := range c.reign.barriers {
		b := &c.reign.barriers[i]
		if !b.owed || b.at.Index > c.log.Commit {
			continue
		}
		b.owed = false
		p, _ := c.progress(b.asker)
		r := c.report(b.nonce)
		r.Granted, r.Last, r.Match = true, b.at, c.log.at(p.Match)
		c.send(Message{To: b.asker, Report: r})
	}
}

func (c *Core) onReport(from ID, r *Report) {
	if r.Roster.removed(c.id) {
		c.fail(ErrRemoved)
		return
	}
	if c.raft != nil || r.Nonce != c.gate.nonce {
		return
	}
	c.gate.reports[from] = r
	if r.Roster.newerThan(c.gate.roster) {
		c.gate.roster = r.Roster
	}
	if !r.Granted || r.Roster.Generation != c.gate.roster.Generation {
		c.poll()
		return
	}
	term := r.Term
	if r.Match.Index > c.log.Commit && (r.Match.Term == 0 || c.log.at(r.Match.Index) != r.Match) {
		// The leader believes that this disk holds more than it does, and only an election makes it forget.
		term++
	}
	c.openGate(term, r.Last)
}

// awaited names the voters that have yet to report, as followers or from behind their own gates.
func (c *Core) awaited() []string {
	names := append(c.gate.roster.voters(), c.joining()...)
	for _, r := range c.gate.reports {
		names = append(names, r.Joining...)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		r := c.gate.reports[IDOf(name)]
		return name == c.cfg.Name || c.gate.roster.removed(IDOf(name)) || r != nil && !r.Leading
	})
}

// poll opens the gate without a leader. A majority would not do: the one intact copy of a commit may be on any voter.
func (c *Core) poll() {
	if len(c.awaited()) > 0 {
		return
	}
	term, floor := c.log.State.Term, c.log.end()
	for _, r := range c.gate.reports {
		term = max(term, r.Term)
		if floor.Less(r.Last) {
			floor = r.Last
		}
	}
	if c.openGate(term+1, floor); c.raft != nil {
		c.election.standAt = c.now + 1 + c.turn()
	}
}

func (c *Core) openGate(term uint64, floor Position) {
	if _, member := c.gate.roster.seat(c.cfg.Name); !member {
		return
	}
	if term > c.log.State.Term {
		c.log.State.Term, c.log.Vote = term, raft.None
	}
	c.log.Roster = c.gate.roster
	c.writes.dirty = true
	c.gate = gate{floor: floor}
	c.checkFloor()
	c.election.heardAt = c.now
	c.election.standAt = c.now + c.cfg.ElectionTicks + c.turn()
	c.startRaft()
}

func (c *Core) checkFloor() {
	if !c.writes.durable.Less(c.gate.floor) {
		c.gate.floor = Position{}
	}
}

func (c *Core) belowFloor() bool { return c.gate.floor != Position{} }
