package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/trace"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The store is the replica's state machine, and the dispatcher's host.
var (
	_ replica.Machine = (*store)(nil)
	_ dispatch.Host   = (*store)(nil)
)

// lead gives the dispatcher an event, if this node leads.
func (s *store) lead(event func(now dispatch.Clock)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leadLocked(event)
}

func (s *store) leadLocked(event func(now dispatch.Clock)) {
	if s.leader != nil {
		event(s.clock())
		s.step()
	}
}

// step needs the lock. It reads the clock anew, since an entry must not be dated before a message that it holds.
func (s *store) step() {
	if s.leader == nil {
		return
	}
	now := s.clock()
	if next := s.leader.Step(now); next != s.wakeAt {
		s.wakeAt = next
		s.timer.Reset(next - now.Monotonic)
	}
	if trace.On() {
		trace.Holdups(s.leader.Holdups())
	}
}

// warmUp notes that a command of a term is being applied.
func (s *store) warmUp(term uint64) {
	if s.warmFrom.Load() == 0 {
		if status := s.replica.Status(); status.Leader == "" || status.Term != term {
			return
		}
		s.warmFrom.Store(term)
	}
	s.warmTo.Store(term)
}

func (s *store) Apply(entries []replica.Entry) error {
	if s.proposer == nil {
		return s.applyDecoded(entries)
	}
	for _, entry := range entries {
		var command *ledger.Command
		if len(entry.Data) > 0 {
			if entry.Term != s.term {
				return errors.New("a leader was given another term's command")
			}
			command = <-s.proposer.proposed
		}
		s.apply(entry, command)
	}
	return nil
}

func (s *store) apply(entry replica.Entry, command *ledger.Command) {
	if command != nil {
		s.warmUp(entry.Term)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var outcomes []ledger.Outcome
	var changes []ledger.Change
	before, leading := s.ledger.Version(), s.leader != nil && command != nil
	if leading {
		outcomes, changes = applyBeside(s.ledger, s.leader, entry.Index, command, s.clock)
	} else {
		s.ledger.Apply(entry.Index, command)
	}
	if s.ledger.Version() > before {
		s.dropOutdated()
	}
	if !leading {
		if s.leader != nil { // The entry may have changed the members, and the next leader may be a new one.
			s.announce()
		}
		return
	}
	s.leadLocked(func(now dispatch.Clock) {
		if s.metrics.count(changes); trace.On() {
			traceChanges(changes)
		}
		s.leader.Applied(outcomes, changes, now)
		s.readInbox() // What came meanwhile joins the next entry.
	})
}

func (s *store) Lead(term uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.node.Log.Info("leading", "shard", s.shard, "term", term)
	s.proposer = startProposer(s.replica, term)
	s.leader, s.term, s.wakeAt = dispatch.New(s.dispatchConfig(), s.ledger, s, term, s.clock()), term, 0
	s.leader.Dispute(s.disputed)
	s.readReports(true)
	for p := range s.peers {
		s.leader.Connect(p, p.Peer)
	}
	s.announce()
	s.step()
}

func (s *store) Follow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.node.Log.Info("no longer leading", "shard", s.shard, "term", s.term)
	s.proposer.stop()
	s.leader, s.proposer, s.term = nil, nil, 0
	s.announce()
}

func (s *store) Durable() uint64 { return s.saver.durable.Load() }

func (s *store) Restore(dir string, index uint64) error {
	s.saver.mu.Lock()
	defer s.saver.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.disk.log.opens(dir); err != nil {
		return fmt.Errorf("%w; this node's own state is unharmed, so start it again", err)
	}
	if err := errors.Join(stageState(s.node.DataDir, dir), s.disk.close()); err != nil {
		return err
	}
	if err := s.load(); err != nil {
		return err
	}
	s.dropOutdated()
	if s.ledger.Applied() != index {
		return errors.New("the snapshot holds the state of another log index")
	}
	return nil
}

func (s *store) Propose(command *ledger.Command) {
	s.proposer.queue <- proposal{command, s.ledger.Prove(command)}
}

func (s *store) Stores() (views []wire.StoreView) {
	for _, m := range s.replica.Status().Members {
		views = append(views, wire.StoreView{Member: wire.Member(m.Member), Healthy: m.Live, Match: m.Match, Learner: !m.Voter})
	}
	return views
}

func (s *store) voters() []string { return votersOf(s.replica.Status()) }

func (s *store) DiskFull() bool { return s.saver.free.Load() < s.node.Cluster.Tuning.MinFreeDisk }

func (s *store) Waited(wait time.Duration) { s.metrics.wait.Observe(wait.Seconds()) }
