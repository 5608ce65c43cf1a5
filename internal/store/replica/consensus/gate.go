package consensus

import (
	"errors"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// floorPatience is how many election timeouts a leaderless node stays below its floor before it asks for another:
// the floor's only holder may have been rolled back too.
const floorPatience = 5

// Ask is a starting node's request for a floor.
type Ask struct {
	Nonce        uint64
	Incarnations Incarnations
	// Commit is the last entry that the asker knows to be committed. Conflict says that the others lack it.
	Commit   Position
	Conflict bool
}

// Report answers an Ask. With no Nonce, it only passes on the sender's roster and incarnations.
type Report struct {
	Nonce  uint64
	Term   uint64
	Roster Roster
	// Joining names the voters of rosters that the log holds but does not know to be committed.
	Joining []string
	// Last is the end of the sender's log, written or not. In a grant it is the barrier.
	Last  Position
	Floor Position // the sender's own, until its disk gets there

	Incarnations Incarnations
	// Binding says that the Incarnations are durable, and that the sender will take part.
	Binding bool

	Leading bool
	// Granted says that the sender, a leader, has committed a barrier since the Ask and without the asker.
	Granted  bool
	Match    Position // the leader's record of what the asker has acknowledged
	Conflict bool     // the leader's log lacks the Ask's Commit
}

// gate keeps a node that may have forgotten its votes and entries from acting on that ignorance.
type gate struct {
	nonce   uint64
	since   int
	reports map[ID]report
	roster  Roster // the newest heard of
}

type report struct {
	*Report
	from Incarnation
}

// barrier is an entry that a leader proposed for one Ask.
type barrier struct {
	asker ID
	ask   *Ask
	at    Position
	since int
	owed  bool
}

func (c *Core) shutGate() {
	roster := c.Roster()
	c.raft, c.writes.held, c.writes.replies = nil, nil, nil
	c.setRole(raft.StateFollower, raft.None)
	c.gate = gate{nonce: c.rand.Uint64() | 1, since: c.now, reports: map[ID]report{}, roster: roster}
}

func (c *Core) ask(id ID) { c.send(Message{To: id, Ask: c.question()}) }

func (c *Core) question() *Ask {
	return &Ask{Nonce: c.gate.nonce, Incarnations: c.log.Incarnations, Commit: c.log.committed(), Conflict: errors.Is(c.obstacle, ErrConflict)}
}

func (c *Core) askAll() {
	// An empty disk names no members, so whoever has connected is asked too.
	ids := slices.Collect(maps.Keys(c.peers))
	for _, s := range c.gate.roster.Seats {
		ids = append(ids, IDOf(s.Name))
	}
	for _, name := range c.electorate() {
		ids = append(ids, IDOf(name))
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if id != c.id {
			c.ask(id)
		}
	}
}

func (c *Core) tickGate() {
	c.poll()
	if c.raft != nil || c.now%c.cfg.HeartbeatTicks != 0 {
		return
	}
	if c.cfg.AbsenceTicks > 0 && c.now-c.gate.since >= c.cfg.AbsenceTicks {
		_, _ = c.leaveOutMissing(Absent, Position{}) // With too few reports, the wait goes on.
	}
	c.askAll()
	c.askAround()
}

func (c *Core) report(nonce uint64) *Report {
	return &Report{
		Nonce: nonce, Term: c.log.State.Term, Roster: c.Roster(), Joining: c.joining(), Last: c.log.end(), Floor: c.log.Floor,
		Incarnations: c.log.Incarnations, Binding: c.binding(), Leading: c.role == raft.StateLeader,
	}
}

func (c *Core) onAsk(m Message) {
	r := c.report(m.Ask.Nonce)
	c.reply(m, r)
	if !r.Binding {
		c.peer(m.From).unanswered = m.Ask.Nonce
	}
	if c.role != raft.StateLeader || m.Ask.Conflict {
		return
	}
	if _, member := c.progress(m.From); !member {
		return
	}
	barriers := c.reign.barriers
	if i := slices.IndexFunc(barriers, func(b barrier) bool { return b.asker == m.From && b.ask.Nonce == m.Ask.Nonce }); i >= 0 {
		barriers[i].owed = true
		return
	}
	if c.proposeBarrier() != nil {
		return // The asker will ask the next leader.
	}
	c.advance()
	c.reign.barriers = slices.DeleteFunc(barriers, func(b barrier) bool { return b.asker == m.From })
	c.reign.barriers = append(c.reign.barriers, barrier{asker: m.From, ask: m.Ask, at: c.log.end(), since: c.now, owed: true})
}

// reportAgain answers the Asks that came before their incarnations were durable. It only saves time.
func (c *Core) reportAgain() {
	for _, i := range c.log.Incarnations {
		if p := c.peers[i.ID]; p != nil && p.unanswered != 0 && c.binding() {
			c.send(Message{To: i.ID, Report: c.report(p.unanswered)})
			p.unanswered = 0
		}
	}
}

func (c *Core) binding() bool {
	return c.obstacle == nil && !slices.ContainsFunc(c.log.Incarnations, func(i Incarnation) bool {
		return i.ID != c.id && !c.writes.saved.of(i.ID).is(i)
	})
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
		r := c.report(b.ask.Nonce)
		r.Granted, r.Last, r.Match = true, b.at, c.log.at(p.Match)
		// Whatever was committed before the Ask comes before the barrier. The term of a dropped entry may be unknown.
		theirs := b.ask.Commit
		ours := c.log.at(theirs.Index)
		r.Conflict = theirs.Index >= b.at.Index || ours.Term != 0 && ours != theirs
		c.send(Message{To: b.asker, Report: r})
	}
}

// blocksGate reports whether a barrier waits for a stranded voter, which may in turn wait for the asker, its source. With every voter
// live, the asker could poll them instead, were there no leader.
func (c *Core) blocksGate() bool {
	if !slices.ContainsFunc(c.reign.barriers, func(b barrier) bool { return b.at.Index > c.log.Commit && c.now-b.since > 2*c.timeout() }) {
		return false
	}
	allLive, stranded := true, false
	c.raft.WithProgress(func(id ID, _ raft.ProgressType, p tracker.Progress) {
		if id != c.id && !p.IsLearner {
			allLive, stranded = allLive && c.live(id), stranded || p.State == tracker.StateSnapshot
		}
	})
	return allLive && stranded
}

func (c *Core) onReport(from Incarnation, r *Report) {
	if c.raft != nil || r.Nonce != c.gate.nonce {
		return
	}
	if r.Binding || r.Leading {
		c.gate.reports[from.ID] = report{r, from}
	}
	// A disk that has never passed a gate may have been founded by mistake, and with other members.
	if r.Roster.newerThan(c.gate.roster) || c.log.State.Term == 0 && r.Term > 0 && !c.gate.roster.newerThan(r.Roster) {
		c.gate.roster = r.Roster
	}
	switch {
	case r.Conflict:
		c.obstacle = ErrConflict
	case !r.Granted:
		c.poll()
	case !c.mayOpen():
	case r.Match.Index > c.log.Commit && (r.Match.Term == 0 || c.log.at(r.Match.Index) != r.Match):
		// The leader believes that this disk holds more than it does, and only an election makes it forget.
		c.openGate(r.Term+1, r.Last)
	default:
		c.openGate(r.Term, r.Last)
	}
}

func (c *Core) mayOpen() bool {
	_, member := c.gate.roster.seat(c.cfg.Name)
	return member && c.obstacle == nil && !c.identity.superseded()
}

func (c *Core) openGate(term uint64, floor Position) {
	if term > c.log.State.Term {
		c.log.State.Term, c.log.Vote = term, raft.None
	}
	c.log.Roster, c.log.Floor = c.gate.roster, floor
	c.founded = floor.Index == 0 && c.log.end().Index == 0
	c.writes.dirty = true
	c.gate = gate{}
	c.checkFloor()
	c.election.heardAt = c.now
	c.election.standAt = c.now + c.cfg.ElectionTicks + c.turn()
	c.startRaft()
	c.pass()
}

func (c *Core) checkFloor() {
	if !c.writes.durable.Less(c.log.Floor) {
		c.log.Floor = Position{}
	}
}

func (c *Core) belowFloor() bool { return c.log.Floor != Position{} }
