// Package order defines what every role agrees on: orders, their attempts, and the lanes and
// chains that carry them.
//
// These types are the store's disk format. A field is only ever added at the end of its struct,
// and a constant never changes its value.
//
// A Spec and an Order are immutable once shared. The ledger changes an order by replacing it, so
// any goroutine may read one that it was given.
package order

import (
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
)

//go:generate go tool msgp -io=false -tests=false -unexported -o types.gen.go
//msgp:replace common.Address with:packedAddress
//msgp:replace common.Hash with:packedHash
//msgp:replace uint256.Int with:packedAmount
//msgp:vartuple Amends Adoption Spec Condition Order Attempt Inclusion Failure LastCheck Lane Chain Ceilings Change Event Margin
//msgp:vartuple Debt LaneID Slot BlockRef Fees Call Probe Feed Doom Predecessor Try Name
//msgp:vartuple Ticket Tickets Manifest Member Seat Record Forgotten Supply Update FeedSet Terms Overhead Refused Told Shrunk
//msgp:replace Content with:packedContent
//msgp:replace contracts.Outcome with:uint8

type (
	packedAddress [20]byte
	packedHash    [32]byte
	packedAmount  [4]uint64
	packedContent [8]byte
)

type (
	// ID numbers a shard's orders by arrival, from 1.
	ID uint64
	// Nonce is a signer's sequence number on one chain.
	Nonce uint64
	// Epoch numbers the grants of a lease. A write that carries an earlier one is refused.
	Epoch uint64
	// Time is Unix microseconds on the stores' agreed clock. Zero means none.
	Time int64
)

// Margin says how far the true time may lie from a reading. The zero Margin trusts it exactly.
type Margin struct {
	Before, After time.Duration
	// Disputed means that no majority of the voters' clocks agree, so the reading is only a guess.
	Disputed bool
}

// Call is what a transaction does.
type Call struct {
	To    common.Address
	Value uint256.Int
	Data  []byte
}

// Spec is an order as its client wrote it. A zero field was left out.
type Spec struct {
	Key           string
	ChainID       uint64
	Call          Call
	GasLimit      uint64
	MaxFee        uint256.Int
	Preconditions []Condition
	Trigger       *Condition
	MinBlock      uint64
	SkipSimulate  bool
	Exclusive     bool
	OCO           string
	Revision      uint64
	NotBefore     Time
	ExpiresAt     Time
	Priority      Priority
	// Rearm is how many further tries may follow no-ops. Order.Rearms applies its default.
	Rearm uint8
	// Signer, if set, is the only address that may send the order.
	Signer *common.Address
	// Append, if set, names bytes that are fetched just before the check, and follow Call.Data.
	Append *Feed
	// After is the key of an order with the same tag, which must have succeeded first.
	After string
	// Once gives the order a single try. It, NoRearm and RetryReverts count from version 6.
	Once bool
	// NoRearm means that the client wrote a Rearm of zero, and did not leave it out.
	NoRearm bool
	// RetryReverts is how many further tries may follow calls that revert on chain. Spec.Retries applies its default.
	RetryReverts uint8
	// Postconditions undo the call unless they all hold after it. Only a guard checks them, from version 6.
	Postconditions []Condition
	// Guarded means that its route was the guard when it was accepted, which decides what its conditions mean. The leader sets it, from version 6.
	Guarded bool
	// Updated, unless nil, has those of a Guarded order's feeds that had an update call then. It never runs without one for each.
	Updated *FeedSet
	// RetriesByDefault means that a stop without Once left RetryReverts out. The ledger clears it for a key from before version 8, whose default is none.
	RetriesByDefault bool
	// CountsOverhead means that under the guard, MaxFee also covers an Overhead. The ledger sets it with any MaxFee, unless the key is from before version 8.
	CountsOverhead bool
}

// FeedSet is some of an order's feeds.
type FeedSet struct {
	// Has is in the order of Spec.Feeds.
	Has []bool
}

// Feed names bytes that a source serves afresh each time, such as a signed price.
type Feed struct {
	// Source is a name in the configuration. ID tells that source what is wanted.
	Source, ID string
}

// Priority says which orders go first when a chain is full.
type Priority uint8

// The priorities. Normal is zero, so an order that spells it out equals one that does not.
const (
	Normal Priority = iota
	Urgent
	Low
	// Priorities is how many there are.
	Priorities = 3
)

// Probe names one 32-byte word of an eth_call's result.
type Probe struct {
	To   common.Address
	Data []byte
	Word uint32
	// Append, if set, names bytes that are fetched for each read, and follow Data.
	Append *Feed
	// ViewGas, unless zero, makes it a view: a STATICCALL from the lens, with this allowance of gas.
	ViewGas uint32
}

// Condition compares a probe's word with Value, which is in two's complement when Signed.
// Signed is always false for Eq and Ne, where it makes no difference.
type Condition struct {
	Probe  Probe
	Op     Op
	Signed bool
	Value  uint256.Int
	// Enforced is the client's word that the call reverts whenever this is false, so no carrier holds it. No postcondition has it. It counts from version 8.
	Enforced bool
}

// Op is a comparison.
type Op uint8

// The comparisons.
const (
	Eq Op = iota + 1
	Ne
	Lt
	Lte
	Gt
	Gte
)

// State is how far an order has come. Later states are greater.
type State uint8

// The states. Confirmed and Failed never change.
const (
	Waiting State = iota + 1
	Queued
	Sent
	Included
	Confirmed
	Failed
)

// Reason says why an order failed.
type Reason string

// Undecided is no reason to fail: nothing is known against the order, and it is tried again later.
// A Failure with this reason only explains a delay.
const Undecided Reason = ""

// The reasons.
const (
	PreconditionFailed Reason = "precondition_failed"
	SimulationReverted Reason = "simulation_reverted"
	Reverted           Reason = "reverted"
	Expired            Reason = "expired"
	Cancelled          Reason = "cancelled"
	Superseded         Reason = "superseded"
	FeeLimit           Reason = "fee_limit"
	Unincludable       Reason = "unincludable"
	Policy             Reason = "policy"
	NonceTaken         Reason = "nonce_taken"
	Fenced             Reason = "fenced"
	DependencyFailed   Reason = "dependency_failed"
	// Delayed is for a try that was given up with nothing known against its call. It does not count against Rearms. It is used from version 7.
	Delayed Reason = "delayed"
	// Undone is for an order whose end a final block's reorg took back, and whose nonce was then used for nothing. It is used from version 8.
	Undone Reason = "undone"
)

// Reasons lists them.
var Reasons = []Reason{PreconditionFailed, SimulationReverted, Reverted, Expired, Cancelled, Superseded, FeeLimit, Unincludable, Policy, NonceTaken, Fenced, DependencyFailed, Delayed, Undone}

// Failure is a reason with its detail for people.
type Failure struct {
	Reason Reason
	Detail string
	// RevertData is the bytes with which a call reverted, if they are known. They are a string so that failures compare.
	RevertData string
}

// Order is a saved order and all that has happened to it.
type Order struct {
	ID ID
	// Spec is a Tombstone if the order was cancelled in advance.
	Spec       *Spec
	State      State
	AcceptedAt Time
	EndedAt    Time
	// Scheduled means that a Waiting order waits for Spec.NotBefore or the end of a rest after skips, not yet for its trigger.
	Scheduled bool
	// Deadline is Spec.ExpiresAt or its default, which is set once the time is agreed.
	Deadline Time
	// MinBlock is Spec.MinBlock, or the block that fired the trigger if that is later.
	MinBlock uint64
	// Failure is why a Failed order failed. On an open order it is why the call is being replaced
	// by a no-op, and is dropped if the call wins.
	Failure *Failure
	// LastCheck is the check that last sent a triggered order back to rest or, if it is Undecided,
	// why a queued order cannot be signed yet.
	LastCheck *LastCheck
	// Signer, Nonce, Attempts and Inclusion are those of the current try, if there is one.
	Signer    common.Address
	Nonce     Nonce
	Attempts  []Attempt
	Inclusion *Inclusion
	// Hold keeps an unsigned order back after a rollback. Such an order is Waiting and Scheduled.
	Hold Hold
	// Adoption is set if the order ended by an outside transaction, which Inclusion then describes.
	Adoption *Adoption
	// DueAt is when the order joined the queue. A revision that stays queued keeps it. It is zero before version 4.
	DueAt Time
	// Successor is the key of the order that took over when this one failed. None is made from version 6.
	Successor string
	// Disarmed is why an order that was already being stopped will have no successor. From version 6 it only marks a carried order as cancelled.
	Disarmed Reason
	// Appended is the bytes of Spec.Append. They are set with the first attempt of each try.
	Appended []byte
	// Dependency is how far the order that Spec.After names had come while this one was unsigned, unless it is OutOfTurn.
	Dependency Dependency
	// SubmittedBy and CancelledBy are the names of tokens. They are empty before version 4.
	SubmittedBy, CancelledBy string
	// Amends is set from version 5, on the few orders that need it.
	Amends *Amends
	// Indexed means that the disk finds the order by the hash of every attempt. It is set from version 5.
	Indexed bool
	// Tries are the earlier tries, oldest first. There are none before version 6.
	Tries []Try
	// SignedIn is the version at which the current try got its slot. It is zero without one, and before version 6.
	SignedIn uint8
	// Void is set only in what InSlot returns for an earlier try, and is the order itself. It is never stored or sent.
	Void *Order `msg:"-"`
	// Forerunners are calls of its tag that were checked before it, and were unmined when its first try got a no-op.
	Forerunners []ID
	// Manifest is set only in a carrier, which is no client's order. Its Spec.Call is the call to the guard.
	Manifest *Manifest
	// Seat is set if the current try is a member of a carrier. Signer, Nonce and Attempts are then the carrier's, without its signatures.
	Seat *Seat
	// Ticket is given when the order is first carried, and serves all its tries and revisions.
	Ticket Ticket
	// Revised is the newest revision, while Spec is an earlier one whose try has run in a block that is not final.
	Revised *Terms
	// Forgotten sums up the oldest skips, once Tries would hold too many.
	Forgotten *Forgotten
	// LoneFrom, unless zero, is the first block with a try of it that only one endpoint has given. It is set from version 7.
	LoneFrom uint64
	// LeftGuard means that Spec revises one that was Guarded, so its gas limit is still that of the call alone. It is set from version 7.
	LeftGuard bool
	// Refused is nil until a revision has been refused for good. It is set from version 7.
	Refused *Refused
	// FeeIncomplete means that a lost history may have paid more for it than it shows. It and Told are set from version 8.
	FeeIncomplete bool
	Told          Told
	// Rehearsal is nil unless it has been checked under a suspension, from version 8.
	Rehearsal *Rehearsal
	// Story is set from version 8. See StorySoFar.
	Story *Story
	// Shrunk is set once only the order's key, chain, revision and end are left, from version 8. Its Inclusion then has no fee, and no block's hash.
	Shrunk *Shrunk
}

// Shrunk stands for what a shrunk order has lost.
type Shrunk struct {
	Content Content
	// Ran means that its call was made, and that the end is that call's own.
	Ran bool
}

// Told counts the events that have shown an order in each of its ends. Only an adoption, or a final block's reorg, makes more than one.
type Told struct{ Confirmed, Failed uint16 }

// Refused has the highest revision of an order that came too late, and the latest expiry that had passed when a revision named it.
type Refused struct {
	Revision uint64
	Expiry   Time
}

// RefusedSoFar returns what Refused points to, or zero.
func (o *Order) RefusedSoFar() Refused {
	if o.Refused == nil {
		return Refused{}
	}
	return *o.Refused
}

// Forgotten counts tries that are no longer listed, and the wei that they paid.
type Forgotten struct {
	Tries int
	Fees  uint256.Int
	// UpdateFees is the sum of their Inclusion.UpdateFee.
	UpdateFees uint256.Int
	// Spent is what they took of the order's MaxFee.
	Spent uint256.Int
}

// Ticket is one bit in a guard, which a success uses up. Zero is none.
type Ticket struct {
	Series uint64
	Number uint32
}

// Tickets are those that a member names. Its success uses Own and Set. It is skipped if either is used, or if Prerequisite is not.
// From version 7, one that must follow two orders names Second too, as a condition on the guard's own view.
type Tickets struct{ Own, Set, Prerequisite, Second Ticket }

// Manifest is all that a carrier's calldata holds besides its members' specs.
type Manifest struct {
	Guard common.Address
	// Reserve is the gas that each call must leave to the guard.
	Reserve uint64
	// Until is the last timestamp, in Unix seconds, of a block in which any member may run.
	Until uint64
	// ViewGas is the allowance of each condition that states none.
	ViewGas uint32
	Members []Member
	// MaxFee is not in the calldata. Unless zero, it limits the carrier as Spec.MaxFee limits an order. The ledger may lower it.
	MaxFee uint256.Int
	// Supplies has each feed that a member names. The ledger does not keep them, since the calldata has them.
	Supplies []Supply
	// Opened is as in a contracts.Carrier. It is false before version 8.
	Opened bool
	// EnforcedGas is the allowance of each enforced condition that states none. The ledger keeps only EnforcedReading, which it makes
	// by ReadingData, for the checks before fee bumps.
	EnforcedGas     uint32
	EnforcedReading []byte
}

// Supply is a feed's bytes, as one carrier takes them.
type Supply struct {
	Feed Feed
	Data []byte
	// Update, unless nil, must succeed before any member that names the feed.
	Update *Update
}

// Update is the call that verifies a source's bytes, which are appended to its data. It may store their price.
type Update struct {
	Call Call
	// Gas is its limit.
	Gas uint64
}

// Member is one try of a client's order, in a carrier.
type Member struct {
	Order ID
	// Revision and Turn are as they were when the order was checked.
	Revision, Turn uint64
	Tickets        Tickets
	// Gas is the limit of its call. Uses is all the gas that the member took in its simulation.
	Gas, Uses uint64
	// Key is the order's, for those who read a journal. The ledger fills it in, and the rest.
	Key string
	// Later means that an earlier try is stuck or has had a no-op, and Last that a no-op would end the order.
	Later, Last bool
	// Deadline, unless zero, is its order's default one. It is set from version 7.
	Deadline Time
	// Price is what its MaxFee had to allow for a gas when it was signed, or zero if it has none. It is not in the calldata.
	Price uint64
	// Overhead is nil unless its order counts one. It is not in the calldata either.
	Overhead *Overhead
	// Raise is the part of Gas that was added after its trial, for work that others may leave to it. It is zero before version 8.
	Raise uint64
}

// Seat is a try's place in a carrier.
type Seat struct {
	Carrier ID
	// Place counts from zero, among so many Members.
	Place, Members int
	Guard          common.Address
	Tickets        Tickets
	// Gas is the limit of its call.
	Gas uint64
	// Follows is the exclusive order whose success it had to follow, or zero if that was final.
	Follows ID
	// GivenUp means that the order has gone on without this try.
	GivenUp bool
	// Ends means that what has used its slot leaves the order no further try.
	Ends bool
	// Excused means that the carrier's no-op is for another member's sake.
	Excused bool
	// Lapsed means that a final block showed that the try cannot run, before its slot was final. It shows no outcome, and pays no share.
	Lapsed bool
	// Reserved is the part of its order's MaxFee that is kept for it, while it is given up and not mined.
	Reserved *uint256.Int
	// PaysSkips means that its order's MaxFee covers its own skips, as it does if that was accepted from version 7. Price is then its Member's.
	PaysSkips bool
	Price     uint64
	// Overhead is its Member's. Unless it is nil, its update fees count against its order's MaxFee too.
	Overhead *Overhead
}

// Overhead is what a member would cost beside its call if it rode alone: Gas at the carrier's price, and Fee in wei, which goes
// to update calls and to a rollup. A nil one is nothing.
type Overhead struct {
	Gas uint64
	Fee uint256.Int
}

// Record is what a guard logged of one member.
type Record struct {
	Outcome contracts.Outcome
	// Condition is the place of the one that stopped it: among the carried trigger and preconditions, or among the postconditions.
	Condition int
	// Its call's logs are so many of the receipt's, from place FirstLog on.
	FirstLog, Logs int
}

// Try is an earlier try of an order. A final block has made it void: its nonce is used, and its call took no effect.
// Only a member of a carrier is given up sooner.
type Try struct {
	Slot     Slot
	Revision uint64
	Attempts []Attempt
	// Inclusion is what used the slot, and Failure why the try was given up.
	Inclusion Inclusion
	Failure   Failure
	EndedAt   Time
	// Appended and SignedIn are as they were in the order.
	Appended []byte
	SignedIn uint8
	// Undone means that the final block is gone, and Anew is what has used the slot since, if anything has.
	Undone bool
	Anew   *Inclusion
	// Seat is as it was in the order. Open means that it can still run: its slot is not final, and it has not lapsed. Inclusion is zero while no block has used that slot.
	Seat *Seat
	Open bool
	// Terms are set at least until its slot is final, if the order has been revised since it was signed.
	Terms *Terms
}

// Terms are a revision that an order does not show, with those of the order's fields that follow from it.
type Terms struct {
	Spec        *Spec
	Deadline    Time
	SubmittedBy string
	Dependency  Dependency
}

// Dependency is how far an order's prerequisite has come.
type Dependency uint8

// The dependencies.
const (
	// Met means that the prerequisite has confirmed, or that there is none.
	Met Dependency = iota
	// Unmet keeps an order Waiting and Scheduled.
	Unmet
	// Provisional means that the prerequisite has succeeded in a block that is not final.
	Provisional
	// OutOfTurn means that the order's call has run although a reorg had undone that success.
	OutOfTurn
	// Settling is Unmet while the prerequisite, or an order ahead of that, has succeeded, and only its block's finality is awaited. The order has
	// no default deadline meanwhile. It is used from version 5.
	Settling
	// Ticketed is Provisional behind a member of a carrier, from version 7. The order has no default deadline meanwhile, since it
	// waits for finality after all if its route has changed, which the ledger cannot know.
	Ticketed
)

// Waits reports whether the order may not go on yet.
func (d Dependency) Waits() bool { return d == Unmet || d == Settling }

// Hold is why an order that was open when its store went back in time does not go on.
type Hold uint8

// The holds.
const (
	// InDoubt may have run in the history that was lost. It cannot end until the recovery does.
	InDoubt Hold = iota + 1
	// Wanted is in doubt too, but has been submitted again or released.
	Wanted
	// Unclaimed has not run, but may have been cancelled in the history that was lost.
	Unclaimed
	// Suspect takes the place of Wanted outside a recovery, from version 5: an outside transaction has made its call.
	Suspect
	// Unreplayed takes the place of Unclaimed from version 6. It may also have been revised, so it does not expire.
	Unreplayed
)

// Adoption says that an outside transaction was an order's: by its mark, or else on an operator's word.
type Adoption struct {
	By   string
	Slot Slot
	// Call is the digest of the transaction's call. Bare means that Spec lacks that call, as no client has submitted it.
	Call common.Hash
	Bare bool
	// Start is the start of that call. It is nil before version 4.
	Start *Call
	// Indexed means that the disk finds the order by the transaction's hash.
	Indexed bool
	// Named means that the operator said which revision ran, from version 5.
	Named bool
	// Listed means that the disk finds the order by the transaction's block, as it does from version 5.
	Listed bool
	// Marked means that the transaction's mark named the key, and the revision that Spec has.
	Marked bool
	// Shared means that the transaction is a carrier, by whose hash the disk finds this order among others, as it does from version 7.
	Shared bool
}

// LastCheck is a failed check that did not end its order.
type LastCheck struct {
	Block   uint64
	At      Time
	Failure Failure
	// RestUntil is when the trigger may next fire the order, if its checks keep failing.
	RestUntil Time
	// Doom is set from version 5, if the order only waits to be ended.
	Doom *Doom
	// RefusedSince, unless zero, is when a queued order first failed with a source's bytes, and began to wait for others. It is set from version 8.
	RefusedSince Time
	// BlockedSince, unless zero, is when a stop began to fail its checks while its trigger held. It is set from version 8.
	BlockedSince Time
}

// Doom is an exclusive order's failure that counts, but that a reorg of the orders before it could still take back.
type Doom struct {
	Failure Failure
	After   []Predecessor
}

// Predecessor is an order that a check followed, and the block that it was in.
type Predecessor struct {
	Order ID
	Block BlockRef
}

// Kind is what an attempt does with its slot.
type Kind uint8

// The kinds of attempt.
const (
	Original Kind = iota + 1
	FeeBump
	Noop
)

// Fees are a transaction's gas limit and its EIP-1559 prices, in wei per gas.
type Fees struct {
	Gas uint64
	Tip uint64
	Cap uint64
	// MarkGas pays for the mark, and is zero without one. The transaction's gas limit is Gas and this together.
	MarkGas uint64
}

// Mark is the one entry of a transaction's access list, from version 6: an address and a storage key that nothing uses.
// It holds a Name that only the cluster can read, and shows that the cluster made it for that slot and call. Zero is none.
type Mark [52]byte

type (
	// MarkSecret seals and opens marks. A cluster has one, for all its shards and for good. Zero is none.
	MarkSecret [32]byte
	// KeyMark is the keyed hash of an order's key.
	KeyMark [16]byte
	// SetMark is the keyed hash of an oco set's name. Zero is no set.
	SetMark [12]byte
)

// Name is what a mark says. That of a no-op which holds no client's order, such as a fence's, is zero.
type Name struct {
	Key      KeyMark
	Set      SetMark
	Revision uint64
}

// BlockRef names a block.
type BlockRef struct {
	Number uint64
	Hash   common.Hash
}

// MaxCallAttempts and MaxAttempts bound a slot's record. The difference is kept for no-ops.
const (
	MaxCallAttempts = 24
	MaxAttempts     = 96
)

// Attempt is one signed transaction for a slot. It has no call of its own: its bytes are rebuilt
// from its order, so they cannot carry another.
type Attempt struct {
	Kind Kind
	Fees Fees
	Hash common.Hash
	// Signature is r, s and the recovery bit. Only a lane's holder is sent it; it is blank elsewhere.
	Signature [65]byte
	Epoch     Epoch
	// Checked is the newest block that its holder had. No sound endpoint showed the check false there.
	Checked BlockRef
	At      Time
	// Agreed, unless zero, is the earlier block on which two endpoints passed the check, since only one had Checked. It is zero before version 4.
	Agreed BlockRef
	// Mark is zero before version 6.
	Mark Mark
	// Made is the timestamp of Checked, in Unix seconds. Only an original has it, from version 6.
	Made uint64
}

// RestsOn returns the block on which the attempt's check passed, whichever one endpoint may have been wrong.
func (a *Attempt) RestsOn() BlockRef { return cmp.Or(a.Agreed, a.Checked) }

// Outcome is what consumed a slot.
type Outcome uint8

// The outcomes.
const (
	CallSucceeded Outcome = iota + 1
	CallReverted
	NoopMined
	// TakenByOutsideTx is a nonce consumed by something that the journal does not hold. The order
	// stays Sent until that is final.
	TakenByOutsideTx
	// Skipped is a member whose carrier was mined, and whose call the guard did not make, or undid.
	Skipped
)

// Inclusion is what a canonical block did with a slot.
type Inclusion struct {
	Block   BlockRef
	Outcome Outcome
	// Hash is the mined transaction's. It is zero for a nonce consumed without one.
	Hash    common.Hash
	GasUsed uint64
	// Fee is the wei paid in all.
	Fee uint256.Int
	// Revert is the decoded reason, and RevertData the bytes.
	Revert, RevertData string
	// Record is set for a member whose carrier was mined. Outcome and GasUsed are then the member's own, and Fee is its share.
	// If it was skipped, Revert says why.
	Record *Record
	// Unshared is the part of a carrier's Fee that is in no member's share, if there is any.
	Unshared *uint256.Int
	// UpdateFee is a member's share of the value that its carrier paid to update calls, if it has any. It is no part of Fee.
	// A carrier's own is the shares of its lapsed tries.
	UpdateFee *uint256.Int
	// Refunded is the part of a carrier's value that the guard gave back, if there is any. It is set from version 7.
	Refunded *uint256.Int
	// Unmarked means that an outside transaction took the nonce, and had no mark of ours. It is set from version 9.
	Unmarked bool
}

// ValueSpent returns how much of its transaction's value has left the sender.
func (in *Inclusion) ValueSpent(value uint256.Int) *uint256.Int {
	switch {
	case in.Outcome != CallSucceeded:
		value.Clear()
	case in.Refunded != nil:
		return Less(&value, in.Refunded)
	}
	return &value
}

// LaneID is one signer address on one chain. Leases and settings also take a WholeChain.
type LaneID struct {
	ChainID uint64
	Signer  common.Address
}

// Slot is one nonce of a lane.
type Slot struct {
	Lane  LaneID
	Nonce Nonce
}

// Mode is an operator's setting for a lane or a chain. Stricter modes are greater.
type Mode uint8

// The modes.
const (
	Active Mode = iota + 1
	// Draining opens no new slots.
	Draining
	// Paused signs only no-ops.
	Paused
)

// Ceilings are an operator's limits in wei per gas. Zero leaves the configured limit alone.
type Ceilings struct {
	Call uint64
	Noop uint64
}

// Change records who last changed a lane's or a chain's settings.
type Change struct {
	By string
	At Time
	// ModeBy and ModeAt are those of the last change that altered the mode, from version 6.
	ModeBy string
	ModeAt Time
}

// Lane is a lane's replicated state. Once Started, First <= Final <= Mined, and every nonce from
// Final up to Next has a slot. Mined exceeds Next only if the key was used outside.
type Lane struct {
	ID       LaneID
	Epoch    Epoch
	Holder   string
	Mode     Mode
	Ceilings Ceilings
	Changed  Change
	// Halt is why chain and journal disagree. The lane is paused until an operator resumes it.
	Halt    string
	Started bool
	First   Nonce
	// Final, Mined and Next are the first nonces that are not yet final, mined and journaled.
	Final   Nonce
	Mined   Nonce
	Next    Nonce
	Balance uint256.Int
	// SettingsVersion rises with each change of settings, and with each halt.
	SettingsVersion uint64
	// Fence, during a recovery or after a restart of every store, is the nonce up to which the lane's holder signs no-ops.
	Fence Nonce
	// Key is Usable before version 6.
	Key KeyStanding
	// NextTicket is the lowest that the lane's next carrier may give out. Each term gives each lane a new series, from version 6.
	NextTicket Ticket
}

// KeyStanding is whether a lane's signing key may take orders, as far as a recovery would need to know of it.
type KeyStanding uint8

// The standings.
const (
	Usable KeyStanding = iota
	// Unrecorded takes no orders until the backup holds the lane's start.
	Unrecorded
	// Retired is the tombstone of a key or a chain that has left the configuration with every slot final.
	Retired
)

// Chain is what a shard knows about one chain.
type Chain struct {
	ID uint64
	// Epoch and Follower are the lease on following the chain and watching its triggers.
	Epoch    Epoch
	Follower string
	Mode     Mode
	Ceilings Ceilings
	Changed  Change
	// Halt is why the journal cannot be trusted. The chain is paused until an operator resumes it.
	Halt string
	// Cursor is the newest block followed. Its hash is zero before the first.
	Cursor BlockRef
	// Final is the number of the newest final block.
	Final uint64
	// SettingsVersion rises with each change of settings, and with each halt.
	SettingsVersion uint64
	// Window is the most unmined slots that a lane may have. It is zero before version 4.
	Window uint64
	// Debt is as of Cursor, and lets a new leader go on with the last one's budget.
	Debt Debt
	// Spent is the wei that the shard's mined transactions have paid in fees.
	Spent uint256.Int
	// AfterIncluded lets an order go on before its prerequisite is final, as all did before version 5.
	AfterIncluded bool
	// Private means that calls go only to relays. It is false before version 6.
	Private bool
}

// Debt is the gas that Kestrel has added to a chain, as far as the base fee still shows it.
type Debt struct {
	Gas uint64
	// Anchor is the base fee when there was no debt, and Since that block's time in Unix seconds.
	Anchor, Since uint64
	// The rest is the market as the leader last saw it, so that the next need not wait for a block.
	BaseFee, GasLimit        uint64
	Tip, UrgentTip, TipFloor uint64
	// From version 5: as much of the endpoints' suggestion as is believed, and the highest tip of ours that they may echo.
	// Only leaders of version 5 set Steps.
	Suggested, Highest uint64
	Steps              uint8
}

// Event is one change of an order's state.
type Event struct {
	Key      string
	State    State
	Revision uint64
	At       Time
	Reason   Reason
	Outcome  Outcome
	// Successor is the key of the order that takes over from a failed one.
	Successor string
	// Mined is set from version 4 on, with ChainID, if one of the order's transactions is in a block.
	Mined   *Inclusion
	ChainID uint64
	// OutOfTurn means that the order's Dependency is that.
	OutOfTurn bool
	// Owner is set from version 5 on.
	Owner Owner
	// Corrects means that the reorg of a final block has changed an end that was told before.
	Corrects bool
	// Tries counts the order's void tries, and PaidBefore is what they paid. In the event of an order that is unsigned again,
	// Reason says why the last was given up.
	Tries      int
	PaidBefore *uint256.Int
	// Moved means that the end stands as it was told, but in another block, by another attempt or, from version 7, out of turn.
	Moved bool
	// OpenTries counts those of the Tries that can still run.
	OpenTries int
	// The rest is set from version 8. Told is the order's count for this end, with this event, or zero if it is open.
	Told uint16
	// InRecovery means that the order may have come further in a history that is lost.
	InRecovery    bool
	FeeIncomplete bool
}

// Owner says whose order an event is about. It is zero in events from before version 5.
type Owner uint8

// The owners.
const (
	OfClient Owner = iota + 1
	// OfFence is for the order that holds a no-op of a recovery's fence.
	OfFence
)

// Amends is what a lost history, or the reorg of a final block, leaves an order to remember.
type Amends struct {
	// Deadline is the one that a recovery has put off.
	Deadline Time
	// MayRearm means that a no-op which the journal lacks took its nonce, and that a recovery may yet give it a successor.
	MayRearm bool
	// Undone means that the final block in which it ended is gone. Anew is what has used its nonce since, if anything has.
	Undone bool
	Anew   *Inclusion
	// Early means that Anew came while its prerequisite had not succeeded again.
	Early bool
	// The rest counts from version 6, until a recovery has ended. Unconfirmed means that the recovery has saved this revision,
	// so an earlier one may have run. Revision is a later one that it could not save.
	Unconfirmed bool
	Revision    uint64
	// ReplayedIn is the generation in which a client replayed the order while it had a slot.
	ReplayedIn uint64
	// FormerSets names the oco sets of its other revisions, each after a line break.
	FormerSets string
	// LostReverts counts the order's calls that reverted in a lost history, and LostFees is the wei that they paid. Both outlast the recovery.
	LostReverts int
	LostFees    uint256.Int
	// Kept is the revision that the kept state had, while an unconfirmed one stands in its place.
	Kept *Spec
	// The rest is set from version 7. Next is a revision that came in the recovery of generation NextIn, and is saved when that ends.
	Next   *Terms
	NextIn uint64
	// LostPaid is the wei that a lost history's tries paid for gas, but for one that the order shows.
	LostPaid uint256.Int
}
