// Package replica keeps one shard's replicated log and feeds it to a state machine. It knows nothing about orders.
//
// It is the shell around package consensus, which makes every decision, and package wal, which is the disk. One mutex
// guards the core. Whoever has news (a connection's reader, a proposer, the ticker) takes it, steps the core and queues
// the results, so that an entry changes goroutine only to reach a socket, the disk or the machine. The mutex is never
// held across a sync, a socket write or a call of the machine.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/store/replica/wal"
)

type (
	// Entry is one committed position of the log.
	Entry = consensus.Entry
	// Machine is the replicated state machine.
	Machine = consensus.Machine
	// Member is a store node.
	Member = consensus.Member
	// Position is a place in the log.
	Position = consensus.Position
	// Status is a node's view of its shard.
	Status = consensus.Status
)

// MaxEntryBytes is the largest proposal.
const MaxEntryBytes = consensus.MaxEntryBytes

// The first and last values of Status.Gate.
const (
	GateWaiting = consensus.GateWaiting
	GateOpen    = consensus.GateOpen
)

var (
	// ErrNotLeader means that this node does not lead in the given term, and did nothing.
	ErrNotLeader = consensus.ErrNotLeader
	// ErrCompacted means that the log no longer holds an entry.
	ErrCompacted = consensus.ErrCompacted
	// ErrRemoved is what Run returns on a node that has been replaced.
	ErrRemoved = consensus.ErrRemoved
	// ErrSuperseded is what Run returns once another process has passed the gate under this node's name.
	ErrSuperseded = consensus.ErrSuperseded
	// ErrBootstrapped means that Bootstrap found a log already.
	ErrBootstrapped = errors.New("this store node already has a log")
)

const (
	ticksPerHeartbeat = 4
	cacheBytes        = 32 << 20
	maxSegmentBytes   = 16 << 20
	// peerRetention multiplies RetainBytes while a live follower needs the entries, and a peer cannot fetch.
	peerRetention = 64
)

// Config describes one node of one shard. Zero means the default.
type Config struct {
	Name string
	// Dir is for this package alone, on the same file system as the machine's files.
	Dir     string
	Cluster string
	// Shard is this node's, of the cluster's Shards. Peers must agree on both.
	Shard, Shards int
	// Members are the founding voters for Bootstrap. For Open they are whom to dial, and an address here wins over a
	// replicated one.
	Members []Member
	Dial    func(context.Context, Member) (*link.Conn, error)
	// OnNote is given what a peer passed to SendNote, and may keep it. It is called from several goroutines, with no lock
	// held. That peer's other messages wait until it returns.
	OnNote func(from string, note []byte)
	// Witnessed returns the newest commit that nodes outside the shard remember, and whether enough have been heard. It is called
	// with no lock held, and only while the gate waits.
	Witnessed func() (commit Position, heard bool)

	Heartbeat       time.Duration // default 40 ms
	ElectionTimeout time.Duration // default 250 ms: the silence after which followers replace a leader
	RetainBytes     int64         // default 256 MiB: the log that a leader itself sends to a follower that was away
	// StateBytes is the size of a copy of the machine's state. It is called with no lock held.
	StateBytes func() int64
	// Verify is given each file of a checkpoint while that is sent, and does not return if it is damaged.
	Verify func(path string)
	// ReserveBytes of the disk stay free of what is kept for other stores.
	ReserveBytes int64

	Logger  *slog.Logger
	Metrics prometheus.Registerer

	absence    time.Duration    // how long the gate waits for the last of five voters, and a fetch for its source; tests shorten it
	fs         vfs.FS           // under the log; tests make it fail
	sendRate   int              // tests lower it
	pushesOnly bool             // tests make a node behave as a build of version 7
	reached    func(step) error // tests make a step of catching up fail
}

func (cfg Config) withDefaults() (Config, error) {
	cfg.Heartbeat = cmp.Or(cfg.Heartbeat, 40*time.Millisecond)
	cfg.ElectionTimeout = cmp.Or(cfg.ElectionTimeout, 250*time.Millisecond)
	cfg.RetainBytes = cmp.Or(cfg.RetainBytes, 256<<20)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	cfg.absence = cmp.Or(cfg.absence, 30*time.Second)
	cfg.fs, cfg.sendRate = cmp.Or(cfg.fs, defaultFS), cmp.Or(cfg.sendRate, sendRate)
	if cfg.Verify == nil {
		cfg.Verify = func(string) {}
	}
	if cfg.StateBytes == nil {
		cfg.StateBytes = func() int64 { return 0 }
	}
	switch {
	case cfg.Name == "" || cfg.Dir == "":
		return cfg, errors.New("a store node needs a name and a directory")
	case cfg.Heartbeat < time.Millisecond || cfg.ElectionTimeout < 3*cfg.Heartbeat:
		return cfg, fmt.Errorf("the heartbeat (%s) must be at least 1ms, and the election timeout (%s) at least three times that",
			cfg.Heartbeat, cfg.ElectionTimeout)
	}
	return cfg, nil
}

func (cfg Config) freeBytes() (int64, error) {
	usage, err := cfg.fs.GetDiskUsage(cfg.Dir)
	return int64(usage.AvailBytes), err
}

func (cfg Config) tick() time.Duration { return cfg.Heartbeat / ticksPerHeartbeat }

// stallTimeout is how long a leader's sync or Apply may take.
func (cfg Config) stallTimeout() time.Duration { return cfg.ElectionTimeout * 5 / 2 }

func (cfg Config) member(name string) (Member, bool) {
	i := slices.IndexFunc(cfg.Members, func(m Member) bool { return m.Name == name })
	if i < 0 {
		return Member{}, false
	}
	return cfg.Members[i], true
}

func (cfg Config) identity() wal.Identity {
	return wal.Identity{Cluster: cfg.Cluster, Shard: cfg.Shard, Name: cfg.Name}
}

func (cfg Config) openLog() (*wal.Log, error) {
	log, err := wal.Open(wal.Options{
		FS: cfg.fs, Dir: filepath.Join(cfg.Dir, "log"), Identity: cfg.identity(),
		SegmentBytes: min(maxSegmentBytes, max(cfg.RetainBytes/4, 1)),
	})
	if errors.Is(err, wal.ErrCorrupt) || errors.Is(err, syscall.ENOSPC) {
		err = withRemedy(err)
	}
	return log, err
}

// withRemedy says what to do about a disk that is full, or that cannot be relied on.
func withRemedy(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w; make room on the disk and start this node again", err)
	}
	return fmt.Errorf("%w; check the disk, then empty this node's data directory and start it again, and it will copy the data from the others", err)
}

// rewrite makes one write to a stopped node's log.
func rewrite(cfg Config, decide func(log *wal.Log, self Member) (consensus.Write, error)) (err error) {
	if cfg, err = cfg.withDefaults(); err != nil {
		return err
	}
	self, ok := cfg.member(cfg.Name)
	if !ok {
		return fmt.Errorf("%q is not among the members of shard %d", cfg.Name, cfg.Shard)
	}
	log, err := cfg.openLog()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	w, err := decide(log, self)
	if err != nil {
		return err
	}
	// What was kept for catching up belongs to the history before this write.
	if err := os.RemoveAll(cfg.catchUpPath()); err != nil {
		return err
	}
	return log.Write(w)
}

// Bootstrap writes a founding member's first disk. Every founder must be given the same members. The machine starts at
// index 0.
func Bootstrap(cfg Config) error { return found(cfg, consensus.Found(cfg.Members)) }

// found makes the first write to an empty log.
func found(cfg Config, first consensus.Write) error {
	return rewrite(cfg, func(log *wal.Log, _ Member) (consensus.Write, error) {
		if log.State().Roster.Generation != 0 {
			return consensus.Write{}, fmt.Errorf("%w in %s", ErrBootstrapped, cfg.Dir)
		}
		return first, nil
	})
}

// ForceRecover makes this stopped node the shard's only voter, and appends data as a committed entry, which the machine
// applies before it next leads. durable is the machine's Durable index.
//
// It is unsafe: entries that only other nodes held are lost. Those nodes are refused until their disks are emptied and
// Replace adds them again. It refuses while one of them runs. approve has the last word, and is told how far this node reaches.
func ForceRecover(cfg Config, durable uint64, data []byte, approve func(generation, index uint64) error) error {
	return rewrite(cfg, func(log *wal.Log, self Member) (consensus.Write, error) {
		w, err := consensus.Recover(log, self, durable, generationAfter(0), data)
		if err != nil {
			return w, err
		}
		others := slices.DeleteFunc(slices.Clone(cfg.Members), func(m Member) bool { return m == self })
		if running := cfg.running(context.Background(), others); len(running) > 0 {
			return consensus.Write{}, fmt.Errorf("other stores of this shard are running: %s. "+
				"If a majority of the voters still has its disks, start them all, and run `kestrel store open` if they wait: that loses nothing. "+
				"Otherwise stop them, and recover from the one with the newest data", strings.Join(running, ", "))
		}
		return w, approve(log.State().Roster.Generation, max(durable, log.LastIndex()))
	})
}

// Restore writes the first log of a node whose machine was restored to at. It starts a generation above after, in which
// every member votes, and appends data as a committed entry. The other members must start on empty directories.
func Restore(cfg Config, at Position, after uint64, data []byte) (generation uint64, err error) {
	generation = generationAfter(after)
	return generation, found(cfg, consensus.Refound(cfg.Members, at, generation, data))
}

// generationAfter uses the time, which keeps apart two nodes that were each recovered.
func generationAfter(previous uint64) uint64 { return max(previous+1, uint64(time.Now().UnixMilli())) }
