package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/store/replica/wal"
)

const (
	chorePeriod  = 250 * time.Millisecond
	noticePeriod = 5 * time.Second // between repeats of a warning
)

var errStopped = errors.New("this store node has stopped")

// Node is one running replica.
type Node struct {
	cfg     Config
	machine Machine
	log     *wal.Log
	kept    *wal.Kept
	metrics *metrics

	ctx     context.Context // ends when the node stops
	stop    context.CancelCauseFunc
	workers sync.WaitGroup

	wakeWriter, wakeApplier, wakeFetcher chan struct{}
	receiving                            sync.Mutex // held while this node fetches, or a snapshot comes in
	replacing                            *semaphore.Weighted
	// progress rises with each thing that is fetched. damagedThrough is how far the kept log was found unreadable.
	progress, damagedThrough atomic.Uint64
	copyLeft                 atomic.Int64 // bytes

	mu     sync.Mutex
	core   *consensus.Core
	view   consensus.View
	peers  map[consensus.ID]*peer
	pins   map[consensus.ID]*pin
	advice advice // the last from a leader, which may be this node
	doing  string // what fetchLoop does, for an operator
}

// Open reads the log in cfg.Dir. An empty directory is a lost disk. Run must be called, and releases the directory.
func Open(cfg Config, m Machine) (*Node, error) {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return nil, err
	}
	n := &Node{
		cfg: cfg, machine: m, replacing: semaphore.NewWeighted(1), peers: map[consensus.ID]*peer{}, pins: map[consensus.ID]*pin{},
		wakeWriter: make(chan struct{}, 1), wakeApplier: make(chan struct{}, 1), wakeFetcher: make(chan struct{}, 1),
	}
	if n.log, err = cfg.openLog(); err != nil {
		return nil, err
	}
	n.core, err = consensus.New(consensus.Config{
		Name: cfg.Name, Seed: rand.Uint64(), CacheBytes: int(min(cacheBytes, cfg.RetainBytes/4)), HeartbeatTicks: ticksPerHeartbeat,
		ElectionTicks: int(cfg.ElectionTimeout / cfg.tick()), StallTicks: int(cfg.stallTimeout() / cfg.tick()),
		AbsenceTicks: int(cfg.absence / cfg.tick()),
	}, n.log, m.Durable())
	if err != nil {
		return nil, errors.Join(withRemedy(err), n.log.Close())
	}
	if err = errors.Join(cfg.clearCatchUpDir(), n.loadPins()); err == nil {
		n.kept, err = wal.OpenKept(n.log, cfg.catchUpPath(keptDir))
	}
	if err != nil {
		return nil, errors.Join(err, n.log.Close())
	}
	n.view = n.core.View()
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.metrics = newMetrics(n)
	return n, nil
}

// Run serves until the node fails, or until ctx ends and leadership has been handed over; then it returns nil. Peers'
// connections must stay open until it returns. By then the machine follows, and is not called again.
func (n *Node) Run(ctx context.Context) error {
	leading := false
	n.workers.Go(n.tickLoop)
	n.workers.Go(n.writeLoop)
	n.workers.Go(func() { leading = n.applyLoop() })
	n.workers.Go(n.choreLoop)
	n.workers.Go(n.retainLoop)
	n.workers.Go(n.fetchLoop)
	select {
	case <-ctx.Done():
		n.retire()
	case <-n.ctx.Done():
	}
	n.mu.Lock()
	n.stop(errStopped) // Under the mutex, so that no worker starts after this.
	n.mu.Unlock()
	n.workers.Wait()
	if leading {
		n.machine.Follow()
	}
	err := n.log.Close()
	if cause := context.Cause(n.ctx); !errors.Is(cause, errStopped) {
		return errors.Join(cause, err)
	}
	return err
}

// retire waits, briefly, until another node leads. This one's vote may be needed.
func (n *Node) retire() {
	self := consensus.IDOf(n.cfg.Name)
	wait := false
	n.with(func(c *consensus.Core) {
		wait = c.View().Leader == self && len(c.Roster().Seats) > 1
		c.Retire()
	})
	ctx, cancel := context.WithTimeout(context.Background(), 2*n.cfg.ElectionTimeout)
	defer cancel()
	_ = n.await(ctx, func(c *consensus.Core) bool { // Failing that, the others hold an election.
		leader := c.View().Leader
		return !wait || leader != 0 && leader != self
	})
}

// with calls f on the core and queues the results. It reports false, and does nothing, once the node has stopped.
func (n *Node) with(f func(*consensus.Core)) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ctx.Err() != nil {
		return false
	}
	f(n.core)
	if err := n.core.Err(); err != nil {
		// These name their own remedies, and after the last this disk is the one to keep.
		if !errors.Is(err, ErrRemoved) && !errors.Is(err, ErrSuperseded) && !errors.Is(err, consensus.ErrLostCommits) {
			err = withRemedy(err)
		}
		n.stop(err)
		return true
	}
	for _, m := range n.core.Outbox() {
		n.send(m)
	}
	if n.core.HasWrite() {
		wake(n.wakeWriter)
	}
	if n.core.HasTask() {
		wake(n.wakeApplier)
	}
	if view := n.core.View(); view != n.view {
		n.viewChanged(view)
	}
	return true
}

// await calls done on the core once a tick, until it reports true.
func (n *Node) await(ctx context.Context, done func(*consensus.Core) bool) error {
	for finished := false; ; {
		if !n.with(func(c *consensus.Core) { finished = done(c) }) {
			return errStopped
		}
		if finished {
			return nil
		}
		select {
		case <-time.After(n.cfg.tick()):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// sleep waits for c, and reports false if the node stops first.
func sleep[T any](n *Node, c <-chan T) bool {
	select {
	case <-c:
		return true
	case <-n.ctx.Done():
		return false
	}
}

// tickLoop makes up for missed ticks, but for no more than a heartbeat's worth at each wake-up. So a busy node keeps
// time, while one that was descheduled reads its sockets several times before it can blame its leader.
func (n *Node) tickLoop() {
	period := n.cfg.tick()
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for counted := time.Now().Add(-period / 2); sleep(n, ticker.C); {
		due := int(time.Since(counted) / period)
		counted = counted.Add(time.Duration(due) * period)
		for range min(due, ticksPerHeartbeat) {
			n.with((*consensus.Core).Tick)
		}
	}
}

func (n *Node) writeLoop() {
	for sleep(n, n.wakeWriter) {
		var w consensus.Write
		var ok bool
		n.with(func(c *consensus.Core) { w, ok = c.NextWrite() })
		for ok {
			began := time.Now()
			if err := n.log.Write(w); err != nil {
				n.stop(withRemedy(fmt.Errorf("write the log: %w", err)))
				return
			}
			n.metrics.syncSeconds.Observe(time.Since(began).Seconds())
			ok = false
			n.with(func(c *consensus.Core) {
				c.Wrote()
				w, ok = c.NextWrite()
			})
		}
	}
}

// applyLoop returns whether it left the machine leading.
func (n *Node) applyLoop() (leading bool) {
	for sleep(n, n.wakeApplier) {
		var t consensus.Task
		var ok bool
		n.with(func(c *consensus.Core) { t, ok = c.NextTask() })
		for ok {
			if err := n.run(t, leading); err != nil {
				if t.Restore != nil { // The next start must not take the same files for a copy.
					err = errors.Join(err, copyDir(n.cfg.catchUpPath(fetchedDir)).remove())
				}
				n.stop(err)
				return leading
			}
			leading, ok = leading && !t.Follow || t.Lead != 0, false
			n.with(func(c *consensus.Core) {
				c.TaskDone()
				t, ok = c.NextTask()
			})
		}
	}
	return leading
}

// run gives a leader's machine one entry at a time, and has each timed by itself. Those of a large cascade are small and slow, and
// another leader would be no quicker. A follower's machine gains by having many at once.
func (n *Node) run(t consensus.Task, leading bool) error {
	for ; leading && len(t.Entries) > 1; t.Entries = t.Entries[1:] {
		if err := (consensus.Task{Entries: t.Entries[:1]}).Run(n.machine); err != nil {
			return err
		}
		n.with((*consensus.Core).EntryDone)
	}
	return t.Run(n.machine)
}

// choreLoop dials new members, advises followers, and says what a waiting gate waits for.
func (n *Node) choreLoop() {
	chores, notices := time.NewTicker(chorePeriod), time.NewTicker(noticePeriod)
	defer chores.Stop()
	defer notices.Stop()
	for ok := true; ok; ok = sleep(n, chores.C) {
		n.with(func(*consensus.Core) {
			n.updateDialers()
			n.advise()
		})
		select {
		case <-notices.C:
			n.explainWait()
		default:
		}
	}
}

func (n *Node) explainWait() {
	switch s := n.Status(); {
	case s.Obstacle != nil:
		n.cfg.Logger.Error("the restart gate stays shut", "error", s.Obstacle)
	case s.Gate == GateWaiting:
		n.cfg.Logger.Warn("waiting for a leader, or for the voters, of a shard that lists this node",
			"members_known", len(s.Members), "not_heard_from", s.Awaited, "empty_or_behind", s.Behind)
	}
}

func (n *Node) viewChanged(view consensus.View) {
	old, log := n.view, n.cfg.Logger
	n.view = view
	if view.Gate != old.Gate {
		log.Info("restart gate", "state", view.Gate, "term", view.Term)
		for _, m := range n.core.Status().Members {
			if m.Absent && old.Gate == GateWaiting {
				log.Warn("going on without a voter, which is ignored until it has passed its own gate", "peer", m.Name)
			}
		}
	}
	if view.Resigning != "" && old.Resigning == "" {
		log.Warn("giving up leadership", "reason", view.Resigning, "term", view.Term)
	}
	if view.RosterIndex != old.RosterIndex {
		var voters, learners []string
		for _, s := range n.core.Roster().Seats {
			if s.Voter {
				voters = append(voters, s.Name)
			} else {
				learners = append(learners, s.Name)
			}
		}
		log.Info("members changed", "voters", voters, "learners", learners)
	}
	if view.Doublings > old.Doublings {
		log.Warn("a live leader was replaced, so timeouts lengthen; check this shard's CPUs, disks and network",
			"election_timeout", n.cfg.ElectionTimeout<<view.Doublings)
	} else if view.Doublings < old.Doublings {
		log.Info("timeouts are back to normal", "election_timeout", n.cfg.ElectionTimeout)
	}
	if view.Leader != 0 && (view.Leader != old.Leader || view.Term != old.Term) {
		log.Info("new leader", "leader", n.core.Status().Leader, "term", view.Term)
	}
}

// Propose appends a copy of data if this node still leads in term. It does not block, and keeps the order of calls.
// An error means that data was not proposed, that nothing more will be in that term, and that Follow is coming.
func (n *Node) Propose(term uint64, data []byte) error {
	err := ErrNotLeader
	n.with(func(c *consensus.Core) { err = c.Propose(term, data) })
	return err
}

// Yield hands leadership over, if this node has it, to the named voter or with "" to any. It reports whether it began to.
func (n *Node) Yield(to, why string) (began bool) {
	n.with(func(c *consensus.Core) { began = c.Yield(to, why) })
	return began
}

// Replace swaps the voter old for fresh, which must be running with an empty disk. With no old, it only adds. Call it
// on the leader. After ErrNotLeader or a timeout, the same call on the current leader goes on from where this stopped.
// Calls take turns.
func (n *Node) Replace(ctx context.Context, old string, fresh Member) (err error) {
	if err := n.replacing.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("another replacement is under way; repeat the request: %w", err)
	}
	defer n.replacing.Release(1)
	waitErr := n.await(ctx, func(c *consensus.Core) (done bool) {
		done, err = c.Replace(old, fresh)
		return done || err != nil
	})
	switch {
	case errors.Is(waitErr, errStopped):
		return ErrNotLeader
	case waitErr != nil:
		return fmt.Errorf("%s has not caught up yet; check that it runs, and repeat the request: %w", fresh.Name, waitErr)
	}
	return err
}

// Committed returns committed entries from an index on, as the machine gets them: at least one if there is any, and
// about maxBytes at most. It returns ErrCompacted if the log starts later.
func (n *Node) Committed(from uint64, maxBytes int) (entries []Entry, err error) {
	err = errStopped
	n.with(func(c *consensus.Core) { entries, err = c.Committed(from, uint64(maxBytes)) })
	return entries, err
}

// Status reports the node's view of its shard.
func (n *Node) Status() Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.core.Status()
}
