package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft knows a voter only by its name. Two processes of one name would be one voter in two majorities, so every message
// names the incarnations at both ends, and a node hears only the latest that it knows. A new incarnation passes its gate
// once so many voters have stored it that any majority with an earlier one includes one of them.
const (
	// entryBarrier is an entry that holds its leader's Incarnations. A node adopts them as it appends it.
	entryBarrier pb.EntryType = 64
	// rivalPatience is how many election timeouts a process that has served leaves for its successor to pass the gate.
	rivalPatience = 10
)

// identity is which process of its name this is.
type identity struct {
	self   Incarnation
	served bool // it has passed a gate
	outbid bool // it has taken a higher number

	rival    Incarnation // the latest other process of that name
	outbidAt int
}

// newIdentity follows the last incarnation that passed the gate on this disk.
func newIdentity(last Incarnation, seed uint64) identity {
	return identity{self: Incarnation{ID: last.ID, Number: last.Number + 1, Boot: seed >> 1}}
}

func (i *identity) superseded() bool { return i.self.compare(i.rival) < 0 }

// Boot tells this process from the others of its name.
func (c *Core) Boot() uint64 { return c.identity.self.Boot }

// BootOf returns the Boot of the one process of a peer that counts.
func (c *Core) BootOf(id ID) uint64 { return c.log.Incarnations.of(id).Boot }

func (c *Core) current(i Incarnation) bool { return c.log.Incarnations.of(i.ID).is(i) }

// learn takes note of incarnations. The next advance acts on them.
func (c *Core) learn(all ...Incarnation) {
	for _, i := range all {
		if i.ID == c.id {
			c.learnRival(i)
		} else {
			c.store(i)
		}
	}
}

func (c *Core) store(i Incarnation) {
	known := c.log.Incarnations.of(i.ID)
	if merged := known.merge(i); merged != known {
		c.log.Incarnations, c.writes.dirty = c.log.Incarnations.with(merged), true
		c.election.leaderReplaced = c.election.leaderReplaced || i.ID == c.leader && i.ID != c.id && !merged.is(known)
	}
}

func (c *Core) learnRival(i Incarnation) {
	me := &c.identity
	if i.compare(me.self) <= 0 {
		return
	}
	if !me.superseded() {
		// The newcomer goes first. The waits keep two living processes from outbidding each other for ever.
		switch me.outbidAt = c.now; {
		case me.served:
			me.outbidAt += rivalPatience * c.cfg.ElectionTicks
		case me.outbid:
			me.outbidAt += c.cfg.ElectionTicks + c.rand.IntN(c.cfg.ElectionTicks)
		}
	}
	me.rival = me.rival.merge(i)
}

// giveWay deals with a later process of this node's name.
func (c *Core) giveWay() {
	me := &c.identity
	if c.raft != nil {
		c.shutGate()
	}
	switch rival := me.rival; {
	case rival.Standing == Passed && me.served:
		// Had the rival passed first, this process would have learnt of it at its own gate.
		c.fail(ErrSuperseded)
	case rival.Floor != Position{} && rival.Floor.Less(c.log.committed()):
		c.obstacle = ErrConflict
	case rival.absent() && c.writeStalled():
		// It could not report, and outbidding its stand-in would only make the others wait again.
	case c.obstacle == nil && (rival.Standing != Starting || c.now >= me.outbidAt):
		me.self, me.outbid = Incarnation{ID: c.id, Number: rival.Number + 1, Boot: me.self.Boot}, true
		c.shutGate()
		c.askAll()
	}
}

// pass records that this incarnation has passed its gate, and tells the others, who can then stop an earlier one.
func (c *Core) pass() {
	c.identity.served, c.identity.self.Standing = true, Passed
	c.store(c.identity.self)
	for _, s := range c.log.Roster.Seats {
		if id := IDOf(s.Name); id != c.id {
			c.send(Message{To: id, Report: c.report(0)})
		}
	}
}

// admit learns what m says of generations and incarnations, and reports whether its sender counts.
func (c *Core) admit(m Message) bool {
	c.peer(m.From) // A waiting gate asks every peer.
	if m.Generation > c.Roster().Generation && !c.adoptGeneration(m) {
		return false
	}
	if m.Generation != 0 && m.Generation != c.Roster().Generation {
		c.correct(m)
		return false
	}
	switch c.learn(m.Sender); {
	case m.Generation != c.Roster().Generation:
	case c.current(m.Sender):
		c.learn(m.Receiver)
		if m.Ask != nil {
			c.learn(m.Ask.Incarnations...)
		} else if m.Report != nil {
			c.learn(m.Report.Incarnations...)
		}
	case m.Receiver.Standing != Passed:
		// Two nodes that ignore each other must both find out. But one that is shut out stops no process: it may come from a
		// history that the others have lost.
		c.learn(m.Receiver)
	}
	if !c.current(m.Sender) || m.Ask == nil && (!m.Receiver.is(c.identity.self) || c.identity.superseded()) {
		c.correct(m)
		return false
	}
	return true
}

// correct tells the process that sent m what this node knows.
func (c *Core) correct(m Message) {
	if m.Report == nil {
		c.reply(m, c.report(0))
	}
}

// adoptGeneration takes a message from a later generation. Only a node without a history of its own can join it.
func (c *Core) adoptGeneration(m Message) bool {
	if c.log.Roster.Generation != 0 {
		c.Outdate()
		return false
	}
	if m.Report == nil {
		c.ask(m.From)
		return false
	}
	if c.gate.roster.Generation != 0 {
		c.log.Incarnations, c.identity.rival = nil, Incarnation{}
		c.shutGate()
	}
	c.gate.roster = m.Report.Roster
	return true
}

// Outdate says that a peer belongs to a later generation. This process then serves no more.
func (c *Core) Outdate() {
	if !errors.Is(c.obstacle, ErrOutdated) {
		c.obstacle = ErrOutdated
		c.shutGate()
	}
}

// Untried reports whether this node knows of no process that has passed a gate, as after a restore.
func (c *Core) Untried() bool {
	return !slices.ContainsFunc(c.log.Incarnations, func(i Incarnation) bool { return i.Standing != Starting })
}

// proposeBarrier appends an entry that names every incarnation. It fails while the leader hands over.
func (c *Core) proposeBarrier() error {
	data, err := json.Marshal(c.log.Incarnations)
	if err != nil {
		return err
	}
	entry := &pb.Entry{Type: entryBarrier.Enum(), Data: data}
	return c.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(c.id), Entries: []*pb.Entry{entry}})
}

func (c *Core) learnFromBarriers(entries []*pb.Entry) {
	for _, e := range entries {
		if e.GetType() != entryBarrier {
			continue
		}
		var all Incarnations
		if err := json.Unmarshal(e.GetData(), &all); err != nil {
			c.fail(fmt.Errorf("the barrier at index %d is unreadable: %w", e.GetIndex(), err))
		}
		c.learn(all...)
	}
}

// shutOutReplaced acts on what learn has noted, which must wait until Raft has nothing left to say.
func (c *Core) shutOutReplaced() {
	replaced := c.election.leaderReplaced
	c.election.leaderReplaced = false
	switch {
	case c.identity.superseded():
		c.giveWay()
	case replaced && c.leader != raft.None && c.leader != c.id:
		c.loseLeader()
		c.advance()
	}
}
