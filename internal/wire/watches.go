package wire

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:vartuple Watching Watched Due Resolved Answer WatchChange WatchQuery WatchView SubjectView

// A chain's follower also works its watches, beside following and under the same epoch.
//
// The follower reads logs, and resolves the subjects that they name and those that the leader lists as due. It keeps no list of subjects.
// The leader lists all the rest: a fired run, the end of a try, a changed answer whose block is reorged or final, the end of a pause, and
// the slow round. The ledger turns answers into runs.

// The bounds on a follower's reports.
const (
	// MaxAnswers and MaxResolvedBytes bound one Resolved. A single answer may be larger.
	MaxAnswers       = 1000
	MaxResolvedBytes = 1 << 20
	// MaxUntaken is how many may be sent before Watching.Taken covers them.
	MaxUntaken = 4
)

// Watching goes from the leader to a chain's follower: soon after the lease, whenever it has news, and several times a second while
// the chain has a watch. It may come before the ChainState that grants its epoch, and is then dropped.
type Watching struct {
	ChainID uint64
	Epoch   order.Epoch
	// Stamp is the leader's monotonic clock.
	Stamp time.Duration
	// Watches are all that the chain has now. Work on any other watch, or on another generation, is to stop.
	Watches []Watched
	// Taken is the Number of the last Resolved that has been dealt with.
	Taken uint64
	// Link names the stream of reports. An epoch may outlast a leader or a connection, and with those some reports may be lost.
	// The follower then begins again at each watch's Next, since its own cursor may rest on them.
	Link time.Duration
}

// Watched is one watch, as its follower needs it.
type Watched struct {
	Watch *order.Watch
	// Generation changes with the definition, and at the reorg of a final block. The follower then begins again at Next.
	Generation uint64
	// Next is the saved cursor: the first block whose logs may name a subject that the ledger lacks.
	Next uint64
	// Due adds to the subjects that are to be resolved. The leader bounds those that are unanswered, and lists them again after a while.
	Due []Due
}

// Due asks for a subject's answer.
type Due struct {
	Subject order.Subject
	// MinBlock is the oldest block whose answer is of use.
	MinBlock uint64
	// Urgent means that a trade waits for it, so it goes before old logs and the slow round.
	Urgent bool
	// Traded means that a run has just been mined. That is news as a log is, and need not hold up the runs that are yet to be signed.
	Traded bool
}

// Resolved is a follower's report on one watch. The leader takes those of an epoch in order, and keeps out of the log what changes nothing.
type Resolved struct {
	ChainID uint64
	Epoch   order.Epoch
	// Number counts the reports of the Link from 1, over all of the chain's watches.
	Number     uint64
	Watch      string
	Generation uint64
	// Stamp is that of the newest Watching which had come before At was taken for the current head. The answers' age counts from it.
	Stamp time.Duration
	// At is the block at which two endpoints agree on all Answers. It is zero if there are none.
	At      order.BlockRef
	Answers []Answer
	// Next, unless zero, moves the cursor. Every block below it is final, two endpoints have given its logs, and each subject of this shard
	// that they name has an answer in this report or an earlier one.
	Next uint64
	// ReadTo is the newest block up to which all logs have been read and answered, final or not. It only shows the lag.
	ReadTo uint64
	// Trouble is why logs or answers cannot be had just now, or "". It is only shown.
	Trouble string
	// Link is the Watching's. A report of another is dropped.
	Link time.Duration
}

// AnswerKind is what a resolver said of a subject. Endpoints that fail or disagree give no Answer, and are asked again.
type AnswerKind uint8

// The kinds of answer.
const (
	// OwesNothing has no order.
	OwesNothing AnswerKind = iota + 1
	// OwesOrder has a Version and a Spec.
	OwesOrder
	// OwesInvalid has a Version, and a Detail that says why its order is refused. Only api.VetAnswers makes one.
	// It has a Spec if the order is well formed, so that another cluster file could allow it.
	OwesInvalid
	// OwesUnknown has a Detail: the resolver reverted, ran out of gas, or returned what cannot be decoded.
	OwesUnknown
)

// Answer is a resolver's word on one subject.
type Answer struct {
	Subject order.Subject
	Kind    AnswerKind
	Version common.Hash
	// Spec is first only what the resolver gave. The follower passes each report through api.VetAnswers, which makes it a run's.
	Spec   *order.Spec
	Detail string
	// Meaning is as in a Submission. api.VetAnswers sets it.
	Meaning *Meaning
	// NoRoom means that the shard cannot take a new order now, and Terms is the digest of Kind, Version, Intent and a valid Spec. The leader sets both.
	NoRoom bool
	Terms  common.Hash
	// Intent, unless zero, is the resolver's digest of the terms that do not move by themselves. The leader binds it to that resolver.
	Intent common.Hash
}

// WatchChange is an operator's command. It is answered with Overview, or with NotFound, or is Denied with the cause.
type WatchChange struct {
	Name string
	// To is the new definition, or nil to remove the watch.
	To *order.Watch
	// Replaces means that the watch must exist. Otherwise it must not, unless it is the same already.
	Replaces bool
	// At, unless nil, is the only Overview.WatchesAt at which it changes anything. So a copy that was delayed undoes no later change.
	At *uint64
}

// WatchQuery reads a watch's subjects. It is answered with Subjects and More, and the newest runs of one Subject in Orders.
type WatchQuery struct {
	Name string
	// Subject, unless empty, is the only one wanted.
	Subject order.Subject
	// State, unless zero, chooses among those that follow After. A page with a State may be short, and goes on after the reply's Last.
	State order.SubjectState
	After order.Subject
	Limit int
	// Change asks instead what the shard would make of the answers in Suppose, which have been vetted. It is refused as the change would be.
	Change  *WatchChange
	Suppose []Answer
}

// WatchView is one watch, in one shard.
type WatchView struct {
	Watch   *order.Watch
	Changed order.Change
	// Removing means that it has been removed, and that some of its runs have yet to be cancelled.
	Removing bool
	// Next is as in Watched. ReadTo and Trouble are as in the last Resolved, and Lag is how many blocks the chain's cursor is past ReadTo.
	Next, ReadTo, Lag uint64
	Trouble           string
	// Subjects counts them, by order.SubjectState. Dropped counts those for which the shard's table had no room.
	Subjects []int
	Dropped  uint64
	// Runs counts those that are open and unmined.
	Runs int
	// Bad is some subject that is Invalid, Unresolved or Traded, or nil.
	Bad *SubjectView
}

// SubjectView is one subject of a watch.
type SubjectView struct {
	Subject order.Subject
	State   order.SubjectState
	Version common.Hash
	// Detail gives the cause of its state, if it needs one.
	Detail string
	// Block is the one since which its answer has been the same.
	Block uint64
	// Until is when a subject that is Cooling gets its next run.
	Until order.Time
	// Runs is the number of its last run, and Run the key of the open one that has its version, or else of that last one.
	Runs uint64
	Run  string
	// TradesAgain means that State is only supposed, and that a subject which has traded and is owed nothing more would get a run.
	TradesAgain bool
}

// ForAnswer means that a watch's run waits for its resolver to owe it, in an answer that is fresh.
const ForAnswer Obstacle = "answer"

// The warnings of watches.
const (
	// WatchBehind means that a watch's logs or answers cannot be had.
	WatchBehind WarningKind = "watch_behind"
	// WatchUnarmed means that some of a watch's subjects are Invalid, Unresolved, Crowded or Traded.
	WatchUnarmed WarningKind = "watch_unarmed"
)
