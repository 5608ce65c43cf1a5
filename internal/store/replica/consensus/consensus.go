// Package consensus is one replica's protocol: etcd's Raft, the restart gate in front of it, and election timing.
//
// A Core has no goroutines, sockets, files or clocks, and the same calls give the same results. Its owner feeds it
// ticks and messages, and after every call drains three queues:
//
//	Outbox     messages, which may be lost, repeated or reordered
//	NextWrite  what to make durable, atomically; answer with Wrote
//	NextTask   work for the state machine; answer with TaskDone
//
// Invariants, while at most f of 2f+1 voters have an old or empty disk, or are left out of a poll, at once:
//   - A term has at most one leader, and a committed entry is never lost or changed.
//   - No vote or acknowledgement leaves before everything that it promises is durable.
//   - No disk is trusted at start. A node is silent until it has a floor, and votes for no log below that floor.
//   - A voter is one process. Once another has passed the gate under its name, no majority includes the first.
//   - A node without a roster never founds a cluster.
package consensus

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Bounds on a node's memory and on the work of one step.
const (
	// MaxEntryBytes is the largest proposal.
	MaxEntryBytes = 8 << 20

	maxMessageBytes  = 512 << 10 // entries in one append; a larger entry travels alone
	maxInflightBytes = 4 << 20   // sent to one follower and not acknowledged
	maxInflight      = 1024
	maxTaskBytes     = 1 << 20   // entries in one call of Apply
	maxBacklogBytes  = 128 << 20 // entries that are not yet both written and committed
	maxHeld          = 1 << 14   // replies that wait for the disk
)

var (
	// ErrNotLeader means that this node does not lead in the given term, and did nothing.
	ErrNotLeader = errors.New("this store node is not the leader")
	// ErrCompacted means that the log no longer holds an entry.
	ErrCompacted = errors.New("the log no longer reaches back that far")
	// ErrRemoved stops a node that has been replaced.
	ErrRemoved = errors.New("this store node was replaced, and its name cannot rejoin the shard")
	// ErrSuperseded stops a process whose name another has taken.
	ErrSuperseded = errors.New("another process has joined the shard under this store's name, so this one has stopped; " +
		"run each name in one place only, since starting this one again would stop the other")
	// ErrConflict keeps out a node that holds commits which the shard has lost.
	ErrConflict = errors.New("this store holds committed entries that the other stores have lost, so the shard halts while it runs; " +
		"stop it, move its data directory aside and keep it, and start it on an empty one")
	// ErrOutdated keeps out a node of an earlier generation.
	ErrOutdated = errors.New("the shard was restored or force-recovered without this store: " +
		"stop it, empty its data directory and add it again")
	// ErrLostCommits stops a node whose state shows that too many disks have lost synced writes.
	ErrLostCommits = errors.New("this store has applied entries that no voter's log holds, so the disks have lost synced writes; " +
		"keep its data directory, and see `kestrel store force-recover`")
)

// Config holds a Core's settings. Times are counts of Tick calls.
type Config struct {
	Name string
	// Seed must differ at every start. It tells this process, and its questions, from any other's.
	Seed uint64

	HeartbeatTicks int
	ElectionTicks  int // the silence after which followers give up on a leader, before any back-off
	StallTicks     int // how long a leader's write or task may take
	AbsenceTicks   int // how long a gate waits for the last of five voters; 0 is for ever
	CacheBytes     int // written entries kept in memory
}

// Position is a place in the log.
type Position struct{ Term, Index uint64 }

// Less orders positions as an election orders logs.
func (p Position) Less(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

func later(p, q Position) Position {
	if p.Less(q) {
		return q
	}
	return p
}

// State is everything durable besides the entries. The zero State is an empty disk.
type State struct {
	Term, Vote, Commit uint64
	Base               Position // the entry before the first that is kept
	Roster             Roster   // the newest known to be committed
	// Floor is at or above anything that this node may have helped to commit. It is zero once the disk has reached it.
	Floor Position `json:",omitzero"`
	// Incarnations has, for this node itself, the last that passed the gate.
	Incarnations Incarnations `json:",omitempty"`
}

// Write is one atomic, durable change of the disk.
type Write struct {
	State   State       // entries up to State.Base may be dropped
	Reset   bool        // drop every entry first
	Entries []*pb.Entry // consecutive; they replace everything from the first one's index on
}

// Disk reads back what earlier Writes stored.
type Disk interface {
	State() State
	LastIndex() uint64
	// Term takes an index above the base.
	Term(index uint64) uint64
	// Entries returns a prefix of [lo, hi): at least one entry, and no more once their data exceeds maxBytes.
	Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error)
}

// Header is what the sender of a message takes to be true.
type Header struct {
	Generation       uint64
	Sender, Receiver Incarnation
}

// Message passes between two nodes. One of its last six fields is set.
type Message struct {
	From, To ID
	// Boot is for the sender's owner. If several processes of To are connected, it picks the one to send to.
	Boot uint64
	Header
	// via is the node that passed it on, if one did.
	via ID

	Raft    *pb.Message
	Ask     *Ask
	Report  *Report
	Backoff *Backoff
	// Relayed is an Ask or a Report between two nodes that do not reach each other.
	Relayed *Message `json:",omitempty"`
	// NeedsSnapshot is for the sender's owner, who has To fetch what it lacks, or sends it the machine's state: see DescribeSnapshot.
	NeedsSnapshot bool
}

// Entry is one committed position of the log. Data is empty for Raft's and this package's own entries, and must not
// be changed.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// Machine is the replicated state machine. It starts at index 0 and is given every later index once.
// Apply, Lead, Follow and Restore are called from one goroutine, in order.
type Machine interface {
	// Apply takes consecutive committed entries. An error stops the node.
	Apply(entries []Entry) error
	// Lead says that this node leads, and has applied everything from earlier terms.
	Lead(term uint64)
	// Follow says that it no longer leads. It comes before any entry of a later term.
	Follow()
	// Durable is the index that the machine would restart from. Any goroutine may call it.
	Durable() uint64
	// Checkpoint creates dir with a flat set of files that hold the state at index. Any goroutine may call it.
	Checkpoint(dir string) (index uint64, err error)
	// Restore atomically and durably replaces the state with such a directory, which it renames.
	Restore(dir string, index uint64) error
}
