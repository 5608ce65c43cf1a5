// Package store is the store process: one voter of one shard. It joins the replicated log
// (replica), the state machine (ledger) and, while it leads, the dispatcher (dispatch) to sockets,
// disks and clocks.
//
// One mutex guards the ledger and the dispatcher. Whoever has news takes it, and nothing that holds
// it waits for a peer or for a write to disk. Only the leader answers anyone.
package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/ops"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/tcp"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

const (
	// heartbeatsPerElection is how many of the leader's heartbeats a follower may miss.
	heartbeatsPerElection = 6
	// stopPatience bounds a stop, and leaves time to hand over. Opening the log and closing Pebble
	// both take longer as data grows, and leaving in the middle of either is only a crash.
	stopPatience = 2 * time.Second
)

type store struct {
	node    *config.Node
	shard   int
	began   time.Time
	replica *replica.Node
	metrics *metrics
	saver   saver
	inbox   inbox
	notes   notes
	paces   paces
	// warmFrom is the first term of which this process applied a command while its leader was alive, or zero. warmTo is the last.
	warmFrom, warmTo atomic.Uint64
	// turns counts the times that findHeir has had the lock.
	turns atomic.Uint64
	// locked means that it has not had it for stuckAfter.
	locked atomic.Bool
	// lastBackup is the backup's last request. It is nil if there is no backup.
	lastBackup atomic.Pointer[seenBackup]

	mu        meteredLock
	disk      *disk
	ledger    *ledger.Ledger
	peers     map[*peer]struct{}
	witnesses *witness.Panel
	commits   commitSigner
	// canvass is set while a `store open` waits for the witnesses.
	canvass *canvass
	// disputed means that the checksums do not show this store's state to be the right one.
	disputed bool
	// leader is set while this node leads, in term. timer steps it at wakeAt.
	leader   *dispatch.Leader
	term     uint64
	proposer *proposer
	timer    *time.Timer
	wakeAt   time.Duration
}

// Run serves until ctx ends and leadership has been handed over, or until the node fails. The
// process should then exit, since a slow disk may still be at work.
func Run(ctx context.Context, node *config.Node) error {
	ended := make(chan error, 1)
	go func() { ended <- run(ctx, node) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(stopPatience):
		node.Log.Info("stopping without waiting for the disk; the log holds everything")
		return nil
	}
}

func run(ctx context.Context, node *config.Node) error {
	self, cfg, err := replicaConfig(node)
	if err != nil {
		return err
	}
	release, err := claimDataDir(ctx, node.DataDir)
	if err != nil {
		return err
	}
	defer release()
	listener, err := tcp.Listen(ctx, self.Listen)
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }() // Serve has closed it, unless the start failed.
	s, err := open(node, self.Shard)
	if err != nil {
		return err
	}
	if err := os.RemoveAll(s.outgoing()); err != nil {
		return errors.Join(err, s.disk.close())
	}
	registry := ops.NewRegistry()
	s.metrics, cfg.Metrics, cfg.OnNote = newMetrics(s, registry), registry, s.receiveNote
	cfg.Verify = diskLog{node.Log}.verify
	cfg.Witnessed, cfg.StateBytes, cfg.ReserveBytes = s.witnessed, s.saver.size.Load, int64(node.Cluster.Tuning.MinFreeDisk)
	if s.replica, err = replica.Open(cfg, s); err != nil {
		return errors.Join(err, s.disk.close())
	}
	// Peers stay connected until the replica has handed over.
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	tasks, running := errgroup.WithContext(ctx)
	tasks.Go(func() error { defer end(); return s.replica.Run(running) })
	tasks.Go(func() error { return s.keepSaving(life) })
	tasks.Go(func() error { return s.keepConfigured(life) })
	tasks.Go(func() error { return s.keepComparing(life) })
	tasks.Go(func() error { s.keepReading(life); return nil })
	tasks.Go(func() error { s.keepAsking(life); return nil })
	tasks.Go(func() error { s.keepYielding(life); return nil })
	tasks.Go(func() error { s.watchRoster(life); return nil })
	tasks.Go(func() error { s.watchTurns(life); return nil })
	tasks.Go(func() error { watchLock(life, &s.turns, s.replica); return nil })
	tasks.Go(func() error { return ops.Serve(life, self.Ops, registry, s.ready) })
	tasks.Go(func() error {
		link.Serve(life, node.Log, listener, node.TLS, func(conn *link.Conn) { s.serve(life, conn) })
		return nil
	})
	return errors.Join(tasks.Wait(), s.disk.close())
}

func open(node *config.Node, shard int) (s *store, err error) {
	s = &store{node: node, shard: shard, began: time.Now().Add(-time.Second), peers: map[*peer]struct{}{}, inbox: newInbox(), notes: newNotes(node.Name)}
	s.witnesses, s.commits.notary = s.newPanel(), notaryOf(node, shard)
	if node.Cluster.Backup.Target != "" {
		s.lastBackup.Store(&seenBackup{at: time.Now()})
	}
	s.saver.scans = make(chan scan, maxScans)
	s.saver.sound, s.saver.fail = context.WithCancelCause(context.Background())
	s.timer = time.NewTimer(time.Hour)
	return s, s.load()
}

// load opens the state on disk. Nothing else may be using the store.
func (s *store) load() error {
	opened, err := openDisk(s.node.DataDir, s.node.Log)
	if err != nil {
		return err
	}
	s.disk = opened
	state, err := ledger.Open(s.disk, s.shard, s.node.Cluster.Shards)
	if err == nil {
		s.ledger = state
		err = s.checkPlacement()
	}
	if err != nil {
		return errors.Join(err, s.disk.close())
	}
	s.saver.origin.Store(readOrigin(s.disk))
	s.saver.written = s.ledger.Applied()
	s.noteDurable()
	return nil
}

func (s *store) ready() error {
	switch status := s.replica.Status(); {
	case status.Gate != replica.GateOpen:
		return fmt.Errorf("the restart gate is not open: %s", status.Gate)
	case status.Leader == "":
		return errors.New("the shard has no leader")
	case s.replica.CatchingUp() != "":
		return errors.New("it is fetching what it has missed")
	case s.stuck():
		return errors.New("its state does not answer, as when a read of its disk hangs")
	}
	return nil
}

func replicaConfig(node *config.Node) (*config.Store, replica.Config, error) {
	cluster := node.Cluster
	self := cluster.Store(node.Name)
	if self == nil {
		return nil, replica.Config{}, fmt.Errorf("the configuration has no store named %q", node.Name)
	}
	cfg := replica.Config{
		Name: node.Name, Dir: filepath.Join(node.DataDir, "raft"), Cluster: cluster.ID, Shard: self.Shard, Shards: cluster.Shards, Logger: node.Log,
		ElectionTimeout: cluster.Tuning.ElectionTimeout, Heartbeat: cluster.Tuning.ElectionTimeout / heartbeatsPerElection,
		Dial: func(ctx context.Context, m replica.Member) (*link.Conn, error) {
			return link.Dial(ctx, node.TLS, m.Address, pki.Identity{Name: m.Name, Role: pki.Store})
		},
	}
	for _, other := range cluster.Stores {
		if other.Shard == self.Shard {
			cfg.Members = append(cfg.Members, replica.Member{Name: other.Name, Address: other.Address})
		}
	}
	return self, cfg, nil
}

func (s *store) dispatchConfig() dispatch.Config {
	cluster := s.node.Current()
	cfg := dispatch.Config{Name: s.node.Name, Shard: s.shard, Shards: cluster.Shards, Tuning: cluster.Tuning, Log: s.node.Log, Chains: map[uint64]chain.Profile{}}
	cfg.Policy, cfg.MarkSecret, cfg.NamedOnly = s.policy, s.node.MarkSecret, cluster.NamedOnly
	cfg.Strained = s.mu.strained
	cfg.Backup, cfg.Legacy = s.backupReach, s.notes.lastLegacy()
	cfg.Cold, cfg.Witnesses = s.warmFrom.Load() == 0, s.witnesses
	cfg.Founded = cfg.Cold && s.replica.Status().Founded
	for _, c := range cluster.Chains {
		cfg.Chains[c.ID] = c.Profile
		if chain.IsForDevelopment(c.ID) {
			cfg.Development = append(cfg.Development, c.ID)
		}
		for _, key := range cluster.Keys {
			if key.Shard == s.shard {
				cfg.Lanes = append(cfg.Lanes, order.LaneID{ChainID: c.ID, Signer: key.Address})
			}
		}
	}
	return cfg
}

// Bootstrap writes a founding voter's first disk.
func Bootstrap(node *config.Node) error {
	_, cfg, err := replicaConfig(node)
	if err != nil {
		return err
	}
	release, err := claimDataDir(context.Background(), node.DataDir)
	if err != nil {
		return err
	}
	defer release()
	return replica.Bootstrap(cfg)
}
