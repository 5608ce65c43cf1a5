package consensus

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Core is one replica. It is not safe for concurrent use.
type Core struct {
	cfg  Config
	id   ID
	rand *rand.Rand
	now  int // ticks since the start
	err  error

	log    *raftLog
	raft   *raft.RawNode // nil while the gate is shut
	role   raft.StateType
	leader ID
	peers  map[ID]*peer
	outbox []Message

	founded bool // as in Status

	offered    *Restore // set while Raft is given a snapshot
	unanswered bool     // set while Raft is given what a source sent, of which the leader is not told

	conflict conflict
	obstacle error // keeps the gate shut for as long as this process runs

	identity identity
	gate     gate
	election election
	backoff  backoff
	reign    reign
	writes   writes
	machine  machine
}

// conflict is a member that has lately said that it holds commits which the shard has lost.
type conflict struct {
	with  ID
	until int
}

type peer struct {
	heardAt    int
	relayedAt  int // when it was last heard through another node
	answeredAt int // when it last replied to this node as its leader
	// probe lets one empty append through. Raft finds lost messages that way.
	probe      bool
	unanswered uint64 // the nonce of an Ask that has had no binding report

	batched bool // it is not among the prompt followers
	batch   *pb.Message
}

// New starts a replica behind its gate. applied is the machine's Durable index, which may be ahead of the disk.
func New(cfg Config, disk Disk, applied uint64) (*Core, error) {
	l, err := loadLog(disk)
	if err != nil {
		return nil, err
	}
	if applied < l.Base.Index {
		return nil, fmt.Errorf("the state stops at index %d, but the log starts after %d", applied, l.Base.Index)
	}
	c := &Core{cfg: cfg, id: IDOf(cfg.Name), log: l, peers: map[ID]*peer{}}
	c.rand = rand.New(rand.NewPCG(cfg.Seed, c.id)) //nolint:gosec // A simulation must be able to repeat it.
	c.machine.applied = applied
	c.writes.durable, c.writes.saved = l.end(), l.Incarnations
	c.identity, c.gate.roster = newIdentity(l.Incarnations.of(c.id), cfg.Seed), l.Roster
	c.shutGate()
	return c, nil
}

// startRaft makes a follower from the log in memory.
func (c *Core) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        c.id,
		HeartbeatTick:             1,
		ElectionTick:              2 * c.longestTimeout() / c.cfg.HeartbeatTicks, // It is fixed, so tickLeader acts first.
		Storage:                   c.log,
		Applied:                   c.log.Commit,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxBacklogBytes,
		MaxInflightMsgs:           maxInflight,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		c.fail(err)
		return
	}
	c.raft = node
	c.setRole(raft.StateFollower, raft.None)
}

func (c *Core) fail(err error) { c.err = cmp.Or(c.err, err) }

// Err is the reason that the node must stop, if there is one.
func (c *Core) Err() error { return cmp.Or(c.err, c.log.err) }

// Outbox takes the messages to send. The slice is valid until the next call on c.
func (c *Core) Outbox() []Message {
	out := c.outbox
	c.outbox = c.outbox[:0]
	return out
}

func (c *Core) send(m Message) {
	m.From = c.id
	m.Header = Header{Generation: c.Roster().Generation, Sender: c.identity.self, Receiver: c.log.Incarnations.of(m.To)}
	m.Boot = cmp.Or(m.Boot, m.Receiver.Boot)
	if via := m.via; via != 0 {
		m.via = 0
		c.send(Message{To: via, Relayed: &m})
		return
	}
	c.outbox = append(c.outbox, m)
}

// reply answers the very process that sent m.
func (c *Core) reply(m Message, r *Report) {
	c.send(Message{To: m.From, Boot: m.Sender.Boot, via: m.via, Report: r})
}

// Tick advances time. The owner leaves out time spent descheduled, which says nothing about the leader.
func (c *Core) Tick() {
	c.now++
	c.machine.limit = c.log.Commit
	c.tickBackoff()
	switch {
	case c.raft == nil:
		c.tickGate()
	case c.role == raft.StateLeader:
		c.tickLeader()
	default:
		c.tickFollower()
	}
	c.advance()
}

// Receive takes a message from a peer.
func (c *Core) Receive(m Message) {
	admitted := c.admit(m)
	if m.Generation == c.Roster().Generation {
		if m.Report != nil && m.Report.Roster.removed(c.id) {
			c.fail(ErrRemoved)
		}
		if m.Ask != nil && m.Ask.Conflict && !c.log.Roster.removed(m.From) {
			c.conflict = conflict{with: m.From, until: c.now + c.timeout()}
		}
	}
	c.advance()
	if !admitted {
		return
	}
	if m.via == 0 {
		c.peer(m.From).heardAt = c.now
	} else {
		c.peer(m.From).relayedAt = c.now
	}
	switch {
	case m.Relayed != nil:
		c.onRelayed(m.From, *m.Relayed)
	case m.Report != nil:
		c.onReport(m.Sender, m.Report)
	case len(c.log.Roster.Removed) > 0 && c.log.Roster.removed(m.From):
		c.correct(m)
	case m.Ask != nil:
		c.onAsk(m)
	case m.Backoff != nil:
		c.backOff(m.Backoff.Doublings)
	case m.Raft != nil && c.raft != nil && m.Raft.GetFrom() == m.From:
		c.step(m.Raft)
	}
	c.advance()
	if m.via == 0 {
		c.hearDeposed(m.From)
	}
}

func (c *Core) step(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		if m.GetTerm() >= c.log.State.Term {
			c.heardLeader(m.GetFrom())
		}
		if c.overloaded() {
			return
		}
	case pb.MsgHeartbeatResp:
		c.noteAnswer(m)
		c.peer(m.GetFrom()).probe = true
	case pb.MsgAppResp:
		c.noteAnswer(m)
		if m.GetReject() {
			c.peer(m.GetFrom()).probe = true
		}
		if c.role == raft.StateLeader && m.GetTerm() > c.log.State.Term {
			defer c.standAgain()
		}
	case pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgTimeoutNow:
		if !c.admitElection(m) {
			return
		}
		// Voters below their floor keep raising the term, so a later try would be out of date too.
		if c.role != raft.StateFollower && m.GetReject() && m.GetTerm() > c.log.State.Term {
			defer c.standAgain()
		}
	default:
		return // Peers send nothing else; snapshots have their own way in.
	}
	_ = c.raft.Step(m) // It fails only for a reply from a node outside the roster.
}

func (c *Core) peer(id ID) *peer {
	p := c.peers[id]
	if p == nil {
		p = &peer{heardAt: -c.longestTimeout(), relayedAt: -c.longestTimeout()}
		c.peers[id] = p
	}
	return p
}

func (c *Core) live(id ID) bool { return c.now-c.peer(id).heardAt < c.timeout() }

// Connected says that a connection to a peer has opened. It only saves time.
func (c *Core) Connected(id ID) {
	if c.raft == nil {
		c.ask(id)
	} else {
		c.send(Message{To: id, Report: c.report(0)})
	}
}

// Disconnected says that a peer's connection has closed, as it does when the peer is killed. It only saves time.
func (c *Core) Disconnected(id ID) {
	c.peer(id).heardAt = c.now - c.longestTimeout()
	switch {
	case c.role == raft.StateLeader:
		c.raft.ReportUnreachable(id)
	case id == c.leader:
		c.loseLeader()
	}
	c.advance()
}

// advance carries out everything that Raft has decided.
func (c *Core) advance() {
	for c.raft != nil && c.raft.HasReady() {
		rd := c.raft.Ready()
		c.record(rd)
		for _, m := range rd.Messages {
			c.route(m)
		}
		// Members that took no part in a poll learn its incarnations from the log.
		if c.role == raft.StateLeader && !c.reign.announced {
			c.reign.announced = c.proposeBarrier() == nil
		}
	}
	c.shutOutReplaced()
	if c.role == raft.StateLeader {
		c.machine.limit = c.log.Commit
		c.grantFloors()
	}
	c.log.evict(c.cfg.CacheBytes)
}

// record brings the log in memory up to date with Raft.
func (c *Core) record(rd raft.Ready) {
	if hs := rd.HardState; hs != nil && (hs.GetTerm() != c.log.State.Term || hs.GetVote() != c.log.Vote) {
		c.log.State.Term, c.log.Vote = hs.GetTerm(), hs.GetVote()
		c.writes.dirty = true
	}
	if !raft.IsEmptySnap(rd.Snapshot) {
		c.installSnapshot()
	}
	if len(rd.Entries) > 0 {
		c.log.append(rd.Entries)
		c.learnFromBarriers(rd.Entries)
		c.writes.dirty = true
	}
	if rd.SoftState != nil {
		c.setRole(rd.RaftState, rd.Lead)
	}
	for _, e := range rd.CommittedEntries {
		c.log.Commit = e.GetIndex()
		if e.GetType() == pb.EntryConfChangeV2 {
			c.commitRoster(e)
		}
	}
}

func (c *Core) route(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgStorageAppend, pb.MsgStorageApply:
		for _, reply := range m.GetResponses() {
			if raft.IsLocalMsgTarget(reply.GetFrom()) {
				c.deliver(reply)
			} else if !c.unanswered || reply.GetType() != pb.MsgAppResp {
				c.noteVote(reply)
				c.hold(reply)
			}
		}
	case pb.MsgSnap:
		c.send(Message{To: m.GetTo(), NeedsSnapshot: true})
	case pb.MsgApp:
		// Raft announces every commit with an empty append, which doubles the messages. The next entry or heartbeat
		// carries the same news.
		if p := c.peer(m.GetTo()); len(m.GetEntries()) > 0 || p.probe {
			p.probe = false
			c.sendAppend(m)
		}
	default:
		c.deliver(m)
	}
}

func (c *Core) deliver(m *pb.Message) {
	switch {
	case c.raft == nil:
	case m.GetTo() == c.id:
		_ = c.raft.Step(m) // It fails only once this node has left the roster.
	default:
		c.send(Message{To: m.GetTo(), Raft: m})
	}
}
