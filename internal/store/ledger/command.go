package ledger

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

//go:generate go tool msgp -io=false -tests=false -o command.gen.go
//msgp:replace common.Address with:packedAddress
//msgp:vartuple LastRead Shrink Archived Holdups Waited Spell Rehearsed Wake Woken Command Op KeyMove Submission Grant Stall Ruling SourceFault Privacy
//msgp:ignore Outcome Change Followed

// Command is one log entry. Even one without operations moves time on.
type Command struct {
	// Time is when the leader proposed the command, to within Margin.
	Time   order.Time
	Ops    []Op
	Margin order.Margin

	// format is that of the entry from which the command was decoded, or zero.
	format uint8
}

// Op is one operation: at most one of its fields is set. An empty one does nothing, and serves as
// the barrier for a read.
type Op struct {
	Submit      []Submission
	Cancel      []string
	Configure   *wire.Configure
	Journal     *wire.Journal
	Observation *wire.Observation
	AddLanes    []order.LaneID
	Grant       *Grant
	Rulings     []Ruling
	// HaltAll pauses every chain, for this reason.
	HaltAll string
	Recover *wire.Recover
	// Cede leaves keys to other shards, for good.
	Cede []wire.KeyPlace
	// CancelRefusal, if set, is Cancel's answer for a key that is not saved, since barring it takes room.
	CancelRefusal wire.Status
	// Term begins a leader's commands, and is its term's ID.
	Term uint64
	// Raise raises the shard's version to this.
	Raise uint8
	// Restarted means that every store may have restarted since the last command.
	Restarted bool
	// Window sets a chain's window, from version 4.
	Window *wire.ChainWindow
	// RestartedIn is the Raft term of Restarted. Outlived is a term since which one store has run
	// all along, which takes back the Restarted of any later one. Both count from version 4.
	RestartedIn, Outlived uint64
	// Delivered starts a webhook or moves it on, from version 4.
	Delivered *wire.Delivery
	// By is the name of the token behind Submit or Cancel. It counts from version 4.
	By string
	// Stall counts from version 4.
	Stall *Stall
	// AfterRule counts from version 5.
	AfterRule *AfterRule
	// Generation, if set, is the only one in which Submit counts. It counts from version 5.
	Generation *uint64
	// Cover counts from version 5.
	Cover *wire.Cover
	// VouchedRestart is a chain for whose restart the witnesses vouch. It counts from version 5.
	VouchedRestart uint64
	// Overtaking are signed orders that have waited too long for an undone prerequisite. It counts from version 5.
	Overtaking []order.ID
	// SourceFault counts from version 5.
	SourceFault *SourceFault
	// MarkSecret goes with a Raise to version 6.
	MarkSecret *order.MarkSecret
	// LookUp is a key that is about to be read, and that a lost history may have run. It counts from version 6.
	LookUp string
	// KeyMove counts from version 6.
	KeyMove *KeyMove
	// HasBackup means that the lanes of AddLanes are to wait for it. It counts from version 6.
	HasBackup bool
	// Stuck are carriers whose members are to go on without them. It counts from version 6.
	Stuck []order.ID
	// Privacy counts from version 6.
	Privacy *Privacy
	// FenceRestart counts from version 7.
	FenceRestart []wire.LaneWindow
	// FencePassed is a chain on which a lane is through that fence.
	FencePassed uint64
	// Oversized are carriers that are to get no-ops, since their chain may take only smaller ones. It counts from version 8.
	Oversized []order.ID
	// Watch, which is in the name of By, and Resolved count from version 8.
	Watch    *wire.WatchChange
	Resolved *wire.Resolved
	// Wake counts from version 8.
	Wake *Wake
	// Suspend and Lift, which are in the name of By, and Rehearsed count from version 8.
	Suspend   *order.Suspension
	Lift      *wire.Lift
	Rehearsed []Rehearsed
	// Holdups goes with any other operation, or stands alone for orders that have left the queue already. It counts from version 8.
	Holdups *Holdups
	// Shrink counts from version 8.
	Shrink *Shrink

	// proven may hold a proof for each transaction of Journal. It is not in the log.
	proven []proof
}

// Holdups are what the leader knows of the waits that an operation may end, for orders' stories.
type Holdups struct {
	// Orders are queued ones, in the operation's order. Any other has waited only to be checked and signed.
	Orders []Waited
	// Spells are those of the operation's chain.
	Spells []Spell
	// None of that chain's triggers was read from UnreadFrom to UnreadTo, and the operation fires or wakes stops at their first reading since.
	UnreadFrom, UnreadTo order.Time
	// LastRead goes with an observation that has not ended a time without readings. It counts from version 9.
	LastRead LastRead
}

// LastRead is when a chain's triggers were last read, and at which block.
type LastRead struct {
	At    order.Time
	Block uint64
}

// Waited is what an order has met in the queue.
type Waited struct {
	Order        order.ID
	Waits        order.Waits
	FailedChecks uint32
}

// Spell is a time in which something held up a lane's signed slots.
type Spell struct {
	Signer   common.Address
	Cause    order.Cause
	From, To order.Time
}

// Shrink names orders that an archive holds. Those that are still as it has them shrink, if they ended at least Keep ago.
type Shrink struct {
	Keep   time.Duration
	Orders []Archived
}

// Archived is one version of an ended order. See ArchivedAs.
type Archived struct {
	Order order.ID
	Sum   uint64
}

// Rehearsed is what a sift found of a suspended order.
type Rehearsed struct {
	Order           order.ID
	Revision, Block uint64
	Passed          bool
}

// AfterRule sets a chain's AfterIncluded.
type AfterRule struct {
	ChainID  uint64
	Included bool
}

// Privacy sets a chain's Private.
type Privacy struct {
	ChainID uint64
	Private bool
}

// SourceFault begins a chain's warning of a failing source, or ends it if Detail is empty.
type SourceFault struct {
	ChainID uint64
	Detail  string
}

// Submission is an order to save.
type Submission struct {
	Spec *order.Spec
	// Refusal, if set, is the answer should the order not be saved already.
	Refusal wire.Status
	// Confined means that the order's token may not use the oco set that it names. It counts from version 5.
	Confined bool
	// ByTeam means that the order's token has a prefix. It counts from version 5.
	ByTeam bool
	// TeamsTag means that some token with a prefix may use the order's oco set, and does not cover its key. It counts from version 5.
	TeamsTag bool
}

// Grant gives a lane to an executor, or the following of a whole chain if the signer is zero.
type Grant struct {
	Lane order.LaneID
	// Holder is empty to leave it with nobody.
	Holder string
}

// KeyMove changes the standing of a lane's key.
type KeyMove struct {
	Lane order.LaneID
	To   order.KeyStanding
}

// Stall is a holder's count of how long its lane has been skipped.
type Stall struct {
	Lane  order.LaneID
	Count wire.Stall
}

// Ruling is a failed check of a queued order, which ends it or sends it back to rest. One without a
// reason only records why the order is delayed.
type Ruling struct {
	Order    order.ID
	Revision uint64
	Block    uint64
	Failure  order.Failure
	// TriggerFalse means that it is the trigger that no longer holds, as after a brief move in price.
	TriggerFalse bool
	// Doom goes with a delay. It counts from version 5.
	Doom *order.Doom
	// RefusedSince goes with a delay too. It counts from version 8.
	RefusedSince order.Time
}

// Wake queues blocked stops, for checks at Block or later. If they are Unfired, they rest on their triggers instead.
type Wake struct {
	Orders  []Woken
	Block   uint64
	Unfired bool
}

// Woken is one of those.
type Woken struct {
	Order    order.ID
	Revision uint64
}

// Outcome is what came of one Op.
type Outcome struct {
	// Results answers Submit and Cancel.
	Results []wire.Result
	// Missing means that Configure named no lane or chain of this shard.
	Missing bool
	// Committed is how many transactions of a Journal were committed, and Refusal why no more were, or why a watch or a suspension was not changed.
	Committed int
	// Shrunk is how many orders Shrink has shrunk.
	Shrunk  int
	Refusal error
	// Member is the place of the member for which a carrier was refused, if it was for one.
	Member *int
	// Followed answers an Observation that had the current epoch.
	Followed *Followed
	// Recovery answers Recover.
	Recovery *wire.Recovery
}

// Followed tells a chain's follower how to go on.
type Followed struct {
	Next    uint64
	Explain []common.Hash
	// Stopped means that one of the blocks could not be followed.
	Stopped bool
	// Compared means that every lane has been compared with the chain's nonces.
	Compared bool
	// Overflowed means that its readings may fire more stops than one operation could.
	Overflowed bool
}

// Change is one order's replacement. Old is nil for a new order.
type Change struct {
	Old, New *order.Order
}
