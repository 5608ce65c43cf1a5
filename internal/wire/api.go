package wire

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Request asks a shard's leader one thing: exactly one of its pointers or slices is set.
// Every answer but that to Attempts is linearizable.
type Request struct {
	ID uint64
	// Submit and Cancel are answered with one Result each, in order.
	Submit []Submission
	Cancel []string
	// Get is answered with Orders, which is empty for an unknown key.
	Get *Get
	// List and Slots are answered with Orders and More.
	List  *List
	Slots *Slots
	// Events is answered with Events and Cursor.
	Events *Events
	// Overview and Configure are answered with Overview.
	Overview  bool
	Configure *Configure
	Replace   *Replace
	// Attempts is answered with Hashes: those of every attempt in each lane's unmined slots below the one given.
	Attempts []order.Slot
	// Recover is answered with Recovery.
	Recover *Recover
	Upgrade *Upgrade
	Deliver *Delivery
	// By is the name of the client's token. With a read it only names whom the reply's size is counted against.
	By string
	// Find is answered with the Orders that has an attempt with this hash, unless that is its only one and was mined. It needs version 4.
	Find *common.Hash
	// Patience, unless zero, is for how long the sender waits for the reply.
	Patience time.Duration
	// Audience goes with Deliver. Builds of version 4 do not say it.
	Audience Audience
	// Generation, if set, is the only one in which Submit counts. It needs version 5.
	Generation *uint64
	// Watch and Subjects need version 8.
	Watch    *WatchChange
	Subjects *WatchQuery
	// Suspend and Lift need version 8 too. Stopped is answered with an Overview whose suspensions have their counts.
	Suspend *order.Suspension
	Lift    *Lift
	Stopped bool
	// Proposed, with Stopped, is a suspension that is not set. It is counted as the last of them.
	Proposed *order.Suspension
}

// Audience is what a webhook's table says of the keys that it gets.
type Audience uint8

// A table with an empty prefix has neither.
const (
	Prefixed Audience = iota + 1
	// Unstated means that the table has no prefix, which is also what a file that is cut short gives.
	Unstated
)

// Submission is an order to save.
type Submission struct {
	Spec *order.Spec
	// Refused means that a rule forbids the order. The key is still looked up, since an earlier
	// request may have saved it; only if it would make or change an order now is the answer Forbidden.
	Refused bool
	// Confined means that the order is refused, and that its token may not use the oco set that it names.
	Confined bool
	// ByTeam means that the order names an oco set, and that its token has a prefix.
	ByTeam bool
	// TeamsTag means that some token with a prefix may use the order's oco set, and does not cover its key.
	TeamsTag bool
	// Meaning, unless nil, is the order's by the executor's file. It is refused unless the leader finds the same.
	Meaning *Meaning
	// ShortOfOverhead is Refused for a key whose max_fee covers the guard's overhead, as it does if that is first accepted from version 8.
	ShortOfOverhead bool
}

// Meaning is the part of a spec that the configuration decides.
type Meaning struct {
	Guarded bool
	Updated *order.FeedSet
}

// IsOf reports whether a spec has this meaning.
func (m *Meaning) IsOf(spec *order.Spec) bool {
	return m.Guarded == spec.Guarded && m.Updated.Equal(spec.Updated)
}

// Get reads one order.
type Get struct {
	Key string
	// Wait, if set, holds the reply until the order reaches or passes that state or Timeout ends.
	Wait    order.State
	Timeout time.Duration
	// Reading asks for the last reading of a resting stop's trigger.
	Reading bool
}

// List reads open orders in key order, or those in a State that has ended, newest first. With More, the next page
// begins after the reply's Last, or for ended orders before its Cursor. A page with a State may be short, or empty.
// The Cursor of a page of open orders is the ID that the shard's next order will get. Builds of version 4 leave it zero.
type List struct {
	Prefix string
	// After is the last key of the previous page.
	After string
	Limit int
	// State and Reason, unless zero, choose among the orders. They need version 4.
	State  order.State
	Reason order.Reason
	// Before is above the ID of every ended order that is wanted.
	Before order.ID
	// Unbraced asks instead for the orders, in any state, whose keys are Prefix with braces around some part. Builds of version 4 ignore it.
	Unbraced bool
}

// Incomplete is the Detail of the answer to a List that may lack orders, since the shard recovers or a replay has yet to bring them back. Builds of version 4 do not say it.
const Incomplete = "incomplete"

// Slots reads the orders of a lane's journal in nonce order.
type Slots struct {
	From  order.Slot
	Limit int
}

// Events reads a shard's changes of state. They are numbered from 1 without gaps.
type Events struct {
	// After is the number of the last event seen, or Latest or Oldest.
	After uint64
	Limit int
	// Timeout is how long to wait while there is nothing after After.
	Timeout time.Duration
}

// Special values of Events.After.
const (
	Latest = ^uint64(0)
	Oldest = Latest - 1
)

// Configure changes a lane's settings, or an order.WholeChain's. Setting a mode
// other than Paused also clears a halt. Nil and zero fields are left alone.
type Configure struct {
	Lane        order.LaneID
	Mode        order.Mode
	CallCeiling *uint64
	NoopCeiling *uint64
	By          string
	// Version is that of the settings which the change was judged against. If they have another by now,
	// the change is dropped. Entries of formats 1 and 2 have none.
	Version *uint64
	// AcceptNonce, unless zero, lets a lane whose key has been used start at that nonce. It counts from version 8.
	AcceptNonce order.Nonce
}

// Replace swaps a dead voter for a new one. Only an operator's certificate may ask.
type Replace struct {
	Old   string
	Fresh Member
}

// Reply answers the Request with the same ID.
type Reply struct {
	ID      uint64
	Problem Problem
	Detail  string
	Results []Result
	Orders  []order.Redacted
	More    bool
	Events  []order.Event
	// Cursor is the number of the last of Events, or where the stream stands if there are none.
	Cursor   uint64
	Overview *Overview
	Hashes   []common.Hash
	Recovery *Recovery
	// Place goes with the answer to a Get of a queued order.
	Place *Place
	// Last is the last key that a List looked at, if that is not the last of Orders.
	Last string
	// For is the request's By. It stays with the store.
	For string `msg:"-"`
	// Generation is the shard's, in the answer to a List. Orders' IDs are used again in the next.
	Generation uint64
	Subjects   []SubjectView
	// Reading answers a Get that asks for it.
	Reading *LastReading
}

// Problem is why a whole request has no answer.
type Problem uint8

// The problems. Only Indeterminate may have changed anything.
const (
	NotLeader Problem = iota + 1
	Indeterminate
	Busy
	NotFound
	// Gone means that the events after the cursor have been deleted, or that the position of Suspend has passed, and Cursor is the present one.
	Gone
	Denied
)

// Result is what became of one submission or cancellation.
type Result struct {
	Status Status
	// Order is the saved order, if there is one.
	Order order.Redacted
}

// Status is a Result's verdict.
type Status uint8

// The statuses of a submission, then those of a cancellation.
const (
	Saved Status = iota + 1
	AlreadySaved
	// Conflict means that the key has other content at this revision, or was cancelled in advance.
	Conflict
	StaleRevision
	TooLate
	Forbidden
	AlreadyExpired
	WrongShard
	// Overloaded and DiskFull saved nothing, and may pass.
	Overloaded
	DiskFull

	NeverExecutes
	MayExecute
	Executed

	// Recovering refuses a key that may have run in a history that the store has lost. It saved nothing, and will pass.
	Recovering
	// SetTaken refuses an order that would put a confined token's orders in one oco set with a key outside its prefix.
	SetTaken
	// TriggersFull is Overloaded for want of room for a distinct trigger call. It is from version 6.
	TriggersFull
	// Firing refuses a revision of a stop that has fired, and waits for its check. It saved nothing, and may pass. It is from version 7.
	Firing
)

// Accepted reports whether a submission is saved as it was sent.
func (s Status) Accepted() bool { return s == Saved || s == AlreadySaved }

// Overview is a shard as its leader sees it.
type Overview struct {
	Shard     int
	Leader    string
	Term      uint64
	Applied   uint64
	Now       order.Time
	Stores    []StoreView
	Executors []string
	Signers   []string
	Chains    []ChainView
	Lanes     []LaneView
	// Counts holds how many orders are in each state, indexed by order.State.
	Counts []uint64
	// History covers the last minutes of this leader's term, oldest first.
	History []Second
	// Warnings are the leader's own, and those that nodes report to it.
	Warnings []Warning
	Versions Versions
	// Recovering means that the shard has gone back in time and has not resumed.
	Recovering bool
	// BackedUp is how far the witnesses are told that the backup reaches. Builds of version 6 leave it out.
	BackedUp LogPlace
	// Watches is sorted by name.
	Watches []WatchView
	// WatchesAt changes with each change of a definition.
	WatchesAt   uint64
	Suspensions []SuspensionView
}

// StoreView is one voter.
type StoreView struct {
	Member  Member
	Healthy bool
	// Match is the last log index that the voter is known to hold.
	Match uint64
	// Learner means that it is being added, and does not vote yet.
	Learner bool
}

// ChainView is one chain.
type ChainView struct {
	Chain  order.Chain
	Health Health
	Queued int
	Queue  QueueView
	// Retired means that all its lanes are.
	Retired bool
	// Quotas has each RPC endpoint that executors report on.
	Quotas []QuotaView
	// TriggerAge is that of the oldest reading of a resting trigger.
	TriggerAge time.Duration
	// Blocked counts the stops that have fired and cannot run.
	Blocked []BlockedView
}

// LaneView is one lane.
type LaneView struct {
	Lane   order.Lane
	Health Health
	Detail string
	// Blocking is the order at the lane's first unmined nonce, and BlockedFor how long it has
	// been the first.
	Blocking   string
	BlockedFor time.Duration
	// Retired means that its key or its chain has left the configuration, with no slot open and no halt.
	Retired bool
	// Lasts is how long its balance lasts at its present pace, or zero if nothing is being spent.
	Lasts time.Duration
	// Treasury is set if its key is one.
	Treasury *TreasuryView
	// UsedNonce is its key's agreed nonce, until it starts.
	UsedNonce order.Nonce
}

// Second counts what happened in one second. The waits run from due to journaled.
type Second struct {
	At        order.Time
	Accepted  int
	Sent      int
	Confirmed int
	Failed    int
	WaitP50   time.Duration
	WaitP99   time.Duration
}

// Health is Healthy, or why a lane or chain takes no new orders.
type Health string

// The causes.
const (
	Healthy Health = "healthy"
	// NoHolder means that no live executor can take the lease.
	NoHolder Health = "no_holder"
	// Starting means that the first nonce is not set, as latest and pending do not agree yet.
	Starting Health = "starting"
	// UsedKey means that the key has been used outside the journal, and that an operator has yet to accept its nonce.
	UsedKey Health = "used_key"
	// Reconciling means that the journal is being compared with the chain.
	Reconciling      Health = "reconciling"
	ChainUnreachable Health = "chain_unreachable"
	NoSigner         Health = "no_signer"
	Unfunded         Health = "unfunded"
	Stuck            Health = "stuck"
	// SlowChecks means that checks keep exceeding max_check_age.
	SlowChecks Health = "slow_checks"
	// FeesTooHigh means that the base fee and the tip together are above the ceiling.
	FeesTooHigh Health = "fees_too_high"
	// GuardUnverified means that the guard's code is wrong, or that the address is not its keeper. The lane still takes plain orders.
	GuardUnverified Health = "guard_unverified"
	// NotFollowed means that executors know of blocks that the chain's follower does not report.
	NotFollowed Health = "not_followed"
	Halted      Health = "halted"
	Paused      Health = "paused"
	Draining    Health = "draining"
)
