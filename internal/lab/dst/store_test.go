package dst

import (
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const raftTick = 10 * time.Millisecond

// disk holds a ledger's checkpoints, the last of them taken at log index applied.
type disk struct {
	*memdisk.Disk
	applied uint64
}

func (d disk) clone() disk {
	if d.Disk == nil {
		return disk{Disk: new(memdisk.Disk)}
	}
	return disk{d.Clone(), d.applied}
}

// storage is what survives a crash. A copy is a backup.
type storage struct {
	log     consensus.MemDisk
	flushed disk
}

// storeHost is a voter's machine.
type storeHost struct {
	*host
	storage
	backups []storage
	// damagedUntil is not zero while the disk is old or empty. It is the index that the node must
	// reach, with its gate open, before another disk may be damaged in its place.
	damagedUntil uint64
	stalledUntil time.Duration
	full         bool
	running      *store
}

// store stands in for packages store and replica around the production consensus core, ledger and
// dispatcher.
type store struct {
	*process
	machine          *storeHost
	core             *consensus.Core
	warmFrom, warmTo uint64
	voters           map[consensus.ID]*end
	writing          *consensus.Write
	sending          map[consensus.ID]bool

	disk   disk
	ledger *ledger.Ledger
	// waiters wait for the next checkpoint, which is taken once saving is over.
	waiters []func()
	saving  bool

	peers     []*end
	leader    *dispatch.Leader
	config    dispatch.Config
	term      uint64
	alarm     alarm
	witnesses *witness.Panel
	notes
}

func (h *storeHost) bootStore(p *process) {
	w := h.w
	s := &store{process: p, machine: h, voters: map[consensus.ID]*end{}, sending: map[consensus.ID]bool{}}
	s.alarm = alarm{owner: p, ring: func() { s.lead(func(dispatch.Clock) {}) }}
	h.running, p.accept, p.died = s, s.join, s.crash
	s.witnesses = w.newPanel()
	s.load()
	var err error
	s.core, err = consensus.New(consensus.Config{
		Name: h.Name, Seed: w.rand.Uint64(), HeartbeatTicks: 4, ElectionTicks: 20, StallTicks: 62, CacheBytes: 4000,
		AbsenceTicks: w.absenceTicks(),
	}, &h.log, s.Durable())
	must.Succeed(err)
	for _, other := range w.stores[slices.Index(w.stores, h)+1:] {
		p.maintain(other.host, s.joinVoter)
	}
	p.watchConnections()
	s.startNotes()
	p.every(raftTick, func() { s.with((*consensus.Core).Tick) })
	p.every(w.savePeriod/2+w.upTo(w.savePeriod), func() { s.save(s.compact) })
}

func (s *store) crash() {
	if s.writing != nil && s.w.chance(0.5) {
		s.machine.log.Write(*s.writing)
	}
}

func (s *store) load() {
	s.disk = s.machine.flushed.clone()
	s.ledger = s.w.openLedger(s.disk)
}

func (s *store) diskDelay() time.Duration {
	return max(s.machine.stalledUntil-s.w.now, 0) + 100*time.Microsecond + s.w.upTo(s.w.rates.diskLatency)
}

// with calls the core, and then does its owner's duties.
func (s *store) with(call func(*consensus.Core)) {
	if s.dead {
		return
	}
	if call(s.core); s.superseded() {
		return
	}
	must.Succeed(s.core.Err())
	for _, m := range s.core.Outbox() {
		if m.NeedsSnapshot {
			s.sendSnapshot(m.To)
		} else if voter := s.voters[m.To]; voter != nil {
			voter.post(m)
		}
	}
	if write, ok := s.core.NextWrite(); ok {
		s.write(write)
	}
	if task, ok := s.core.NextTask(); ok {
		s.work(task)
	}
}

func (s *store) write(write consensus.Write) {
	s.writing = &write
	s.after(s.diskDelay(), func() {
		s.machine.log.Write(write)
		s.writing = nil
		s.with((*consensus.Core).Wrote)
		if h := s.machine; h.log.State().Commit >= h.damagedUntil && s.core.View().Gate == consensus.GateOpen {
			h.damagedUntil = 0
		}
	})
}

func (s *store) work(task consensus.Task) {
	s.after(s.w.upTo(200*time.Microsecond), func() {
		must.Succeed(task.Run(s))
		s.with((*consensus.Core).TaskDone)
	})
}

func (s *store) joinVoter(e *end) {
	id := consensus.IDOf(e.other.owner.Name)
	if former := s.voters[id]; former != nil {
		former.close()
	}
	s.voters[id] = e
	e.receive = func(packet any) {
		if note, ok := packet.(*wire.Note); ok {
			s.receiveNote(e, note)
			return
		}
		s.with(func(c *consensus.Core) {
			if snapshot, ok := packet.(consensus.Restore); ok {
				c.ReceiveSnapshot(id, snapshot)
			} else {
				c.Receive(packet.(consensus.Message))
			}
		})
	}
	e.lost = func() {
		delete(s.voters, id)
		s.with(func(c *consensus.Core) { c.Disconnected(id) })
	}
	s.with(func(c *consensus.Core) { c.Connected(id) })
}

func (s *store) sendSnapshot(to consensus.ID) {
	if s.sending[to] {
		return
	}
	s.sending[to] = true
	s.save(func() {
		s.flush()
		snapshot, err := s.core.DescribeSnapshot(s.Durable())
		sent := err == nil && s.voters[to] != nil
		if sent {
			dir := strconv.Itoa(len(s.w.snapshots))
			s.w.snapshots[dir] = s.machine.flushed
			s.voters[to].post(consensus.Restore{Snapshot: snapshot, Dir: dir})
		}
		s.after(100*time.Millisecond, func() {
			s.sending[to] = false
			s.with(func(c *consensus.Core) { c.SnapshotSent(to, sent) })
		})
	})
}

// save calls then once the disk shows a checkpoint taken from now on. The ledger goes on while it
// is written, and again before it is told so.
func (s *store) save(then ...func()) {
	if s.waiters = append(s.waiters, then...); s.saving || len(s.waiters) == 0 {
		return
	}
	waiters, state, checkpoint := s.waiters, s.ledger, s.ledger.Checkpoint()
	s.waiters, s.saving = nil, true
	s.after(s.diskDelay()+s.w.upTo(min(s.w.savePeriod/4, time.Second)), func() {
		if state == s.ledger {
			checkpoint.Write(s.disk.Table())
			s.disk.applied = checkpoint.Applied
		}
		s.after(s.w.upTo(10*time.Millisecond), func() {
			state.Saved(checkpoint)
			for _, waiter := range waiters {
				waiter()
			}
			s.saving = false
			s.save()
		})
	})
}

func (s *store) flush() { s.machine.flushed = s.disk.clone() }

func (s *store) compact() {
	if s.w.chance(0.7) {
		s.flush()
	}
	keep := s.ledger.Applied() - min(s.ledger.Applied(), s.w.rand.Uint64N(100))
	s.with(func(c *consensus.Core) { c.Compact(s.Durable(), keep, keep/2) })
	s.machine.backups = append(s.machine.backups, s.machine.storage)
}

func (s *store) join(e *end) {
	who := e.other.owner.Identity
	if who.Role == pki.Store {
		s.joinVoter(e)
		return
	}
	s.peers = append(s.peers, e)
	e.receive = func(packet any) { s.receive(e, packet.(*frame).message()) }
	e.lost = func() {
		s.peers = slices.DeleteFunc(s.peers, func(other *end) bool { return other == e })
		s.lead(func(now dispatch.Clock) { s.leader.Disconnect(e, now) })
	}
	s.lead(func(dispatch.Clock) { s.welcome(e) })
}

func (s *store) welcome(e *end) {
	s.leader.Connect(e, e.other.owner.Identity)
	e.Send(&wire.Message{Leader: &wire.Leader{Term: s.term}})
}

func (s *store) receive(from *end, m *wire.Message) {
	if m.Commit != nil {
		s.hear(from, m.Commit, s.witnesses)
		return
	}
	handle := func() {
		if m.Journal != nil {
			s.w.checker.arrived(m.Journal)
		}
		if m.Observation != nil {
			s.w.checker.heard(s, m.Observation)
		}
		if !s.lead(func(now dispatch.Clock) { s.leader.Receive(from, m, now) }) && m.Request != nil {
			from.Send(&wire.Message{Reply: &wire.Reply{ID: m.Request.ID, Problem: wire.NotLeader}})
		}
	}
	if m.Journal != nil {
		s.reach(beforePropose, func() {
			if !from.closed {
				handle()
			}
		})
	} else {
		handle()
	}
}

// lead gives the dispatcher an event, and reports whether this node leads.
func (s *store) lead(event func(dispatch.Clock)) bool {
	if s.leader == nil {
		return false
	}
	now, leader, before := s.clock(), s.leader, s.leader.Shuffled()
	event(now)
	s.alarm.set(max(leader.Step(now)-now.Monotonic, s.w.stepTime))
	s.w.auditStep(leader.Shuffled() - before)
	return true
}

func (s *store) Apply(entries []consensus.Entry) error {
	for _, entry := range entries {
		var steps []func(dispatch.Clock)
		var command *ledger.Command
		command, outcomes, changes := s.w.checker.apply(s.Name, s.ledger, entry, func(outcomes []ledger.Outcome, changes []ledger.Change) {
			if entry.Index%2 == 0 { // A store has a large entry absorbed in steps, and a small one at once.
				steps = append(steps, func(now dispatch.Clock) { s.leader.Absorb(withoutFounders(command, outcomes), changes, now) })
			}
		})
		if command != nil {
			if s.warmTo = entry.Term; s.warmFrom == 0 {
				if status := s.core.Status(); status.Leader != "" && status.Term == entry.Term {
					s.warmFrom = entry.Term
				}
			}
			s.lead(func(now dispatch.Clock) {
				s.w.checker.hindrances.leaderApplied(entry.Index, s.w.wall())
				for _, step := range steps {
					step(now)
				}
				s.leader.Applied(withoutFounders(command, outcomes), changes, now)
			})
		}
	}
	return nil
}

func (s *store) Lead(term uint64) {
	w := s.w
	w.logf("%s leads term %d", s.Name, term)
	w.counts["terms"]++
	cfg := dispatch.Config{Name: s.Name, Cold: s.warmFrom == 0, Witnesses: s.witnesses, Shard: w.shard, Shards: len(w.shards), Lanes: w.lanes, Tuning: w.tuning, Chains: map[uint64]chain.Profile{}}
	// Simulated work takes no time, so a quarter of the seeds have spells in which the leader is short of it.
	cfg.Strained = func() bool { return w.strained || w.seed%4 == 3 && w.now%(6*time.Second) >= 2*time.Second }
	for _, c := range w.chains {
		cfg.Chains[c.ID] = c.Profile
		if c.Window >= 5000 { // As the simulator's preset has.
			cfg.Development = append(cfg.Development, c.ID)
		}
	}
	cfg.MarkSecret, cfg.Founded = &clusterSecret, s.core.Status().Founded
	cfg.NamedOnly, cfg.Legacy, cfg.Limits = w.namedOnly, s.legacy, w.limits
	if w.policy.HasGuard() || w.treasury != nil {
		cfg.Policy = func(chainID uint64) *policy.Rules { return s.rules(chainID, &w.policy) }
	}
	s.configure(&cfg)
	s.leader, s.config, s.term = dispatch.New(cfg, s.ledger, s, term, s.clock()), cfg, term
	w.auditStep(s.leader.Shuffled())
	s.lead(func(now dispatch.Clock) {
		s.readReports(now)
		for _, e := range s.peers {
			s.welcome(e)
		}
	})
}

func (s *store) Follow() {
	s.leader, s.term = nil, 0
	for _, e := range s.peers {
		e.Send(&wire.Message{Leader: &wire.Leader{}})
	}
}

func (s *store) Durable() uint64 { return s.machine.flushed.applied }

func (s *store) Checkpoint(string) (uint64, error) { return s.Durable(), nil }

func (s *store) Restore(dir string, index uint64) error {
	s.w.counts["snapshots restored"]++
	s.machine.flushed = s.w.snapshots[dir]
	s.load()
	require(s.ledger.Applied() == index, "a snapshot of index %d holds the state at %d", index, s.ledger.Applied())
	return nil
}

func (s *store) Propose(command *ledger.Command) {
	for i := range command.Ops {
		if op := &command.Ops[i]; op.Raise != 0 && s.w.foundedAt != 0 {
			op.Raise = s.w.foundedAt
		}
		s.w.keepNewKeyOut(command.Ops[i].Observation)
	}
	s.w.acceptGenesisNonces(command)
	s.w.checker.proposed(command)
	s.w.auditEntry(command)
	s.with(func(c *consensus.Core) { _ = c.Propose(s.term, ledger.Encode(command)) }) // After an error, Follow ends the term.
	if slices.ContainsFunc(command.Ops, func(op ledger.Op) bool { return op.Journal != nil }) {
		s.reach(afterPropose, func() {})
	}
	if n := len(command.Ops); n > 0 {
		if seen := command.Ops[n-1].Observation; seen != nil && len(seen.Blocks) > 0 && seen.Blocks[0].More {
			s.reach(betweenParts, func() {})
		}
	}
}

func (s *store) Scan(peer dispatch.Peer, request *wire.Request) {
	s.after(0, func() { s.save(func() { peer.Send(&wire.Message{Reply: ledger.Scan(s.disk, request)}) }) })
}

func (s *store) Stores() (views []wire.StoreView) {
	for _, m := range s.core.Status().Members {
		views = append(views, wire.StoreView{Member: wire.Member(m.Member), Healthy: m.Live, Match: m.Match, Learner: !m.Voter})
	}
	return views
}

func (s *store) DiskFull() bool       { return s.machine.full }
func (s *store) Waited(time.Duration) {}
