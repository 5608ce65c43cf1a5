// Package replica keeps one shard's replicated log and feeds it to a state machine. It knows nothing about orders.
package replica

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/link"
)

// Entry is one committed position of the log. Data is empty for Raft's and this package's own entries.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// Machine is the replicated state machine. Apply, Lead, Follow and Restore are called from one goroutine, in order.
type Machine interface {
	Apply(entries []Entry) error
	Lead(term uint64)
	Follow()
	Durable() uint64
	Checkpoint(dir string) (index uint64, err error)
	Restore(dir string, index uint64) error
}

// Member is a store node. The name is its certificate's.
type Member struct{ Name, Address string }

// Config describes one node of one shard.
type Config struct {
	Name    string
	Dir     string
	Cluster string
	Shard   int
	Members []Member
	Dial    func(context.Context, Member) (*link.Conn, error)

	Heartbeat, ElectionTimeout time.Duration // zero means the default

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Status is a node's view of its shard.
type Status struct {
	Name    string
	Leader  string // empty when none is known
	Term    uint64
	Gate    string // "waiting", "catching_up" or "open"
	Commit  uint64
	Applied uint64
	Members []MemberStatus
}

// MemberStatus describes one member. Only the leader knows Match.
type MemberStatus struct {
	Member
	Voter bool
	Match uint64
	Live  bool
}

// ErrNotLeader means that this node does not lead in the given term, and did nothing.
var ErrNotLeader = errors.New("this store node is not the leader")

var errUnwritten = errors.New("replica: not written yet")

// Node is one running replica.
type Node struct{}

// Bootstrap writes a founding member's first disk. The machine starts at index 0, and is first given index 1.
func Bootstrap(Config) error { return errUnwritten }

// ForceRecover makes this stopped node the only voter, and appends data as a committed entry.
func ForceRecover(_ Config, _ []byte) error { return errUnwritten }

// Open reads the log in cfg.Dir.
func Open(Config, Machine) (*Node, error) { return nil, errUnwritten }

// Run serves until ctx ends or the node fails.
func (*Node) Run(context.Context) error { return errUnwritten }

// Accept serves a peer's connection until it closes.
func (*Node) Accept(*link.Conn) {}

// Propose appends data if this node still leads in term. It keeps data.
func (*Node) Propose(_ uint64, _ []byte) error { return errUnwritten }

// ReadIndex calls done(true) once everything committed before the call is applied.
func (*Node) ReadIndex(_ uint64, _ func(ok bool)) {}

// Replace swaps the voter old for fresh. Call it on the leader.
func (*Node) Replace(_ context.Context, _ string, _ Member) error { return errUnwritten }

// Status reports the node's view.
func (*Node) Status() Status { return Status{} }
