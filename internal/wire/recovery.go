package wire

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:vartuple Recover Rollback LaneWindow Adopt ListOutside Recovery LaneRecovery Listed Resolution RecoveryPosition

// RecoveryHint ends the halt that only a recovery can clear.
const RecoveryHint = ": run kestrel recover"

// Recover is one step of a recovery. It is stored in the Raft log. With no step set, it only reads.
type Recover struct {
	// Begin starts a recovery. In a request, the leader fills it in, unless one is under way.
	Begin *Rollback
	// Fence has no-ops use up every nonce for which the lost journal may hold a signature.
	Fence bool
	// Adopt and Dismiss deal with outside transactions, in a recovery or not. Each gets one Resolution.
	Adopt   []Adopt
	Dismiss []common.Hash
	// Release frees the held orders whose keys have this prefix.
	Release *string
	// Resume ends the recovery, if that is safe. AcceptUnwatched lets it end despite unwatched lanes.
	Resume          bool
	AcceptUnwatched bool
	// List is answered with Listed.
	List *ListOutside
	// Window, unless zero, is the highest max_in_flight_per_signer that the lost journal can have had.
	Window uint64
	// Lanes are the configured lanes. The leader sets them.
	Lanes []LaneWindow
	By    string
	// HeldPrefix limits the answer's count of held orders to the keys that have it.
	HeldPrefix string
	// Heard says that the client with the token By has replayed everything, for the recoveries of these generations. It, Client, Roll and Revised
	// are only read from entries of version 5.
	Heard []uint64
	// AdoptedElsewhere are outside transactions that keys of other shards have adopted. It counts from version 5.
	AdoptedElsewhere []Adopt
	// Neighbour is what another shard has told. The leader sets it, from version 5.
	Neighbour *OutsideNews
	// At, if set, is the only position at which the step counts. Taken or refused, it then moves the position on,
	// so that no other try of it counts. All that follows counts from version 5.
	At *RecoveryPosition
	// Client goes with Heard, and tells apart the clients that share a token.
	Client string
	// Revised goes with Resume.
	Revised Revised
	// Lost is a newer commit of the lost history than the ledger knows of. The leader sets it.
	Lost *Commit
	// Roll goes with Heard. It has the Roll that the client last saw of each shard.
	Roll []uint64
	// Reserve keeps outside transactions for the keys of other shards that are about to adopt them. Unreserve follows a refusal.
	Reserve, Unreserve []Adopt
}

// RecoveryPosition names the last rollback, and counts the steps since that named a position.
type RecoveryPosition struct {
	Generation, Steps uint64
}

// Revised is what became, at version 5, of the orders that a replayed revision takes out of an oco set which is won.
type Revised uint8

// With neither of these, such orders kept a recovery from ending.
const (
	KeepRevised Revised = iota + 1
	FailRevised
)

// Rollback says that a store has gone back in time.
type Rollback struct {
	Cause string
	// Generation is the time of the discovery, in Unix milliseconds, so that two restores of one backup differ.
	Generation uint64
	// ServedSince is not zero if the store has served its old state, unaware. It has done so since this time at the latest.
	ServedSince order.Time
	// Starts are the lost history's, if a witness has told of them. They count from version 5.
	Starts []order.Slot
}

// LaneWindow is how far past the chain's nonce a lane can have signed.
type LaneWindow struct {
	Lane   order.LaneID
	Window uint64
}

// Adopt says that an outside transaction was a key's.
type Adopt struct {
	Key  string
	Hash common.Hash
	// OtherCall allows it although the key is only known with other calls, or with another signer.
	OtherCall bool
	// Indexed has the order found by Hash, from version 4. Earlier entries lack it, and leave the disk as they did.
	Indexed bool
	// At version 5, a key whose revisions with that call name different oco sets needed one of these.
	// Revision is the one that ran, and AnyRevision wins every set.
	Revision    *uint64
	AnyRevision bool
	// OwnOnly leaves another shard's transaction alone, since that shard may have given it to a key meanwhile.
	// It also leaves a key that is not known, unless there is no other shard whose key could have been meant.
	OwnOnly bool
	// Rival is a key of another shard that makes the transaction's call, if there is one.
	Rival string
}

// ListOutside reads the outside transactions without a mark that are neither adopted nor dismissed, by lane and nonce.
type ListOutside struct {
	From  order.Slot
	Limit int
	// Hashes, if there are any, are the only ones wanted.
	Hashes []common.Hash
}

// Recovery answers a Recover.
type Recovery struct {
	// Active means that the shard is recovering, since BeganAt. KnownUntil, if known, is a time up to which it has kept everything.
	Active     bool
	Cause      string
	BeganAt    order.Time
	KnownUntil order.Time
	Lanes      []LaneRecovery
	// Outside counts the outside transactions without a mark that are neither adopted nor dismissed.
	Outside int
	// Held counts the orders that wait to be submitted again or released.
	Held int
	// Unused1 and its like keep the places of fields that only version 5 sets.
	Unused1 int
	// Next is what has to happen next.
	Next RecoveryStep
	// Refused is why the step was not taken.
	Refused     string
	Resolutions []Resolution
	Released    int
	Listed      []Listed
	More        bool
	// Generation tells one recovery of a shard from the next.
	Generation uint64
	Unused2    []string
	Unused3    bool
	// Elsewhere goes with Listed. It has this shard's keys for other shards' transactions.
	Elsewhere []Listed
	// At is set from version 5.
	At      *RecoveryPosition
	Unused4 int
	Unused5 uint64
	// Marked counts the lost calls that have been found by their marks.
	Marked uint64
	// Doubt, outside a recovery, says why the shard is halted as one that may have lost data.
	Doubt string
	// Uncompared, unless zero, is a chain that may yet show such a loss, since every store has restarted.
	Uncompared uint64
	// Paused are the chains that are paused in a shard which has been through a recovery.
	Paused []uint64
	// LastLossAfter is what KnownUntil would be without the shard's earlier losses. It is set from version 7.
	LastLossAfter order.Time
}

// RecoveryStep is what a recovery waits for. Later steps are greater.
type RecoveryStep uint8

// The steps.
const (
	// StepFence waits for an operator to start the fence, and StepSettle for its no-ops to be final.
	StepFence RecoveryStep = iota + 1
	StepSettle
	// StepAdopt waits until every outside transaction is adopted or dismissed.
	StepAdopt
	StepResume
	// StepRelease waits for held orders to be submitted again, released or cancelled.
	StepRelease
	StepNone
)

// StepUpgrade comes before them all. It waits for version 6, which brings the secret with which marks are read.
const StepUpgrade RecoveryStep = 0

// LaneRecovery is one lane's part in a recovery.
type LaneRecovery struct {
	Lane order.LaneID
	// Window is how far past its last mined transaction the lost journal can have signed.
	Window uint64
	// Final has to reach Fence, which is zero until the fence is started.
	Final, Fence order.Nonce
	// Unwatched is why some of the lane's lost transactions cannot be listed, if they cannot.
	Unwatched string
	// StaysHalted is why the end of the recovery will leave the lane halted, if it will.
	StaysHalted string
}

// Listed is an outside transaction without a mark.
type Listed struct {
	Slot     order.Slot
	Hash     common.Hash
	Block    uint64
	Final    bool
	Reverted bool
	To       common.Address
	// Keys holds a few of the open orders that make its call, and MoreKeys counts the rest.
	Keys                      []string
	Unused1                   bool
	MoreKeys                  int
	Unused2, Unused3, Unused4 bool
	// For is the key of another shard for which it is reserved, if it is.
	For string
}

// Resolution is what came of adopting or dismissing one transaction.
type Resolution struct {
	// Unknown means that the shard has no such outside transaction.
	Unknown bool
	// Refused is why nothing was done otherwise.
	Refused string
	// Elsewhere, unless zero, is the adopted transaction, whose address is another shard's.
	Elsewhere common.Hash
	// Hearsay goes with Unknown, if only OwnOnly kept it from the transaction.
	Hearsay bool
}

// CheapFence is the widest window that a development chain always has fenced after a restart. The preset of every public chain is within it.
const CheapFence = 256
