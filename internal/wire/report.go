package wire

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:vartuple Report Warning Legacy Note ClockReading

// ReportPeriod is how often a node repeats its Report.
const ReportPeriod = time.Second

// Report is what a node says of itself. Executors and signers send one to each shard's leader when
// they connect and every ReportPeriod. Stores send theirs to each other, in a Note.
type Report struct {
	// Wall is the node's own clock.
	Wall     order.Time
	Warnings []Warning
	Config   *Configuration
	// Version is the newest of the node's build. Checksum is a store's.
	Version  uint8
	Checksum Checksum
	Handicap Handicap
	// A store's process has applied the commands of live leaders from the term WarmFrom to WarmTo.
	WarmFrom, WarmTo uint64
	// Stuck means that a store's state hangs, though its log may keep up.
	Stuck bool
	// Executors and Signers name those that are connected to a store, in order.
	Executors, Signers []string
	// Legacy is zero unless a store leads.
	Legacy Legacy
}

// Legacy is the warnings that the leader of a term has raised itself, for the next leader.
type Legacy struct {
	Term     uint64
	Warnings []Warning
}

// Keep replaces it with another, unless that is of an earlier term.
func (l *Legacy) Keep(other Legacy) {
	if other.Term >= l.Term {
		*l = other
	}
}

// Handicap is what would keep a store from serving if it led. A greater one is worse.
type Handicap uint8

// The handicaps.
const (
	NoHandicap Handicap = iota
	// LowDisk refuses new orders.
	LowDisk
	// Unreached means that no executor, or no signer, is connected.
	Unreached
)

// Warning is a fault that an operator should mend, though it gives no wrong answer.
type Warning struct {
	Kind WarningKind
	// Node and ChainID say where the fault is. Either may be left out.
	Node    string
	ChainID uint64
	// Detail is a sentence for people. It holds no secret.
	Detail string
	// Signer is the address that lacks rights.
	Signer common.Address
}

// Alike ignores details, which may change while a fault lasts.
func (w *Warning) Alike(other Warning) bool {
	return other.Kind == w.Kind && other.Node == w.Node && other.ChainID == w.ChainID && other.Signer == w.Signer
}

// WarningKind names a kind of fault in the API, metrics and alerts.
type WarningKind string

// The warnings about time.
const (
	// ClockWrong means that a node's clock is far from the time that the stores agree on.
	ClockWrong WarningKind = "clock_wrong"
	// ClocksDisagree means that no majority of a shard's voters agrees on the time.
	ClocksDisagree WarningKind = "clocks_disagree"
)

// AwaitingWitness means that a shard has restarted, and has heard no witness that could remember its past.
const AwaitingWitness WarningKind = "awaiting_witness"

// Note is what the stores of a shard tell each other outside the log.
type Note struct {
	Report *Report
	// AskedAt, unless zero, asks for a ClockReading. It is on the sender's monotonic clock.
	AskedAt time.Duration
	Clock   *ClockReading
}

// Interval returns the bounds on the true time when the stamp was made.
func (s Stamp) Interval() order.Interval { return order.Interval{Earliest: s.Wall, Latest: s.Latest} }

// ClockReading answers a Note.
type ClockReading struct {
	AskedAt time.Duration
	Wall    order.Time
}

// BeforeAnyTerm is the WarmFrom of a process that has run since its shard's log was empty. The first leader's term is higher.
const BeforeAnyTerm = 1
