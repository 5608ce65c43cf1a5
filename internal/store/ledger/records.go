package ledger

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/treasury"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// These are stored on disk. A field is only ever added at the end of its struct.

//go:generate go tool msgp -io=false -tests=false -unexported -o records.gen.go
//msgp:replace common.Address with:packedAddress
//msgp:replace common.Hash with:packedHash
//msgp:vartuple idleStop lastTries ShrunkDay lostCall meta laneRecord laneStart block group chainRecord Coverage Outside doubt alarm move halts causeRecord

type (
	packedAddress [20]byte
	packedHash    [32]byte
)

type meta struct {
	Applied   uint64
	LastOrder order.ID
	LastEvent uint64
	Counts    [7]uint64
	// Shards is fixed by the first checkpoint, since another count would send keys elsewhere.
	Shards int
	// Ceded are the keys that this shard has left to others for good.
	Ceded []wire.KeyPlace
	// Delivered says how far each webhook has come.
	Delivered []wire.Delivery
	// Superseding names the oco sets that are won, and have members that are not stopped yet.
	Superseding []string
	// LastBefore5 is the last order that was accepted before version 5.
	LastBefore5 order.ID
	// MarkSecret is kept from version 6.
	MarkSecret order.MarkSecret
	// LostCalls counts those that have ever been kept, from version 6. While it is zero, no key needs looking up.
	LostCalls uint64
	// LastBefore6 is the last order that was accepted before version 6.
	LastBefore6 order.ID
	// LastBefore7 is the last order that was accepted before version 7.
	LastBefore7 order.ID
	// LastBefore8 is the last order that was accepted before version 8, or replayed in a recovery that began before it.
	LastBefore8 order.ID
	// UnnamedFees means that a lost history has paid for a carrier whose receipt does not name every member. It is set from version 8.
	UnnamedFees bool
	// Suspensions are kept from version 8, oldest first.
	Suspensions []*order.Suspension
	// SettleAt is when more of a long backlog may end. It is set from version 8.
	SettleAt order.Time
	// Shrunk counts the orders that have ever shrunk, from version 8. LastShrunk is the highest ID among them.
	Shrunk     uint64
	LastShrunk order.ID
	// ShrunkDays says what the archive must hold, from version 8.
	ShrunkDays []ShrunkDay
	// LiftedIn is the entry of the last request to lift a suspension, from version 8.
	LiftedIn uint64
	// Lifts are the last that were made, from version 9, so that a repeat is told from a request that another has overtaken.
	Lifts []wire.Lift
	// LastTries has those of the lifts that cancelled, from version 9, until their lanes are long past them.
	LastTries []lastTries
	// IdleStops are kept from version 9, by ID.
	IdleStops []idleStop
}

// idleStop is a plain stop whose try was mined in vain, and is not final.
type idleStop struct {
	Order order.ID
	// Read means that it is in the index of triggers.
	Read bool
	// DueIn is the entry in which it was mined or first fired under a suspension, or zero. It is idle no more, but earlier lifts have spared it.
	DueIn uint64
}

// lastTries are the slots before Next. An order that is in one of them, and that the lifted suspension covers, gets no further try.
type lastTries struct {
	Lifted *order.Suspension
	Next   []order.Slot
}

// ShrunkDay counts the orders, or the carriers, that ended on one day and are shrunk.
type ShrunkDay struct {
	Dawn     order.Time
	Carriers bool
	Count    int
}

// chainRecord is what the ledger keeps of a chain besides order.Chain.
type chainRecord struct {
	// Restarted means that every store has restarted, and the lanes have not been found to match the chain since.
	Restarted bool
	// RestartWindowEnd is the last block in which a signature from before that restart is still expected.
	RestartWindowEnd uint64
	// Fork is the first final block that the endpoints no longer show, or zero.
	// Unlinked means that it is the oldest one remembered.
	Fork     uint64
	Unlinked bool
	// Confirm is the number of a block that is taken only if it is agreed, or zero.
	Confirm uint64
	// Suspicion is why this chain makes the shard's journal look incomplete, while that is not proved.
	Suspicion cause
	Doubt     doubt
	// Unrecorded counts the outside transactions for which there was no room.
	Unrecorded uint64
	// Widest is the widest window that the chain has had.
	Widest uint64
	Halts  halts
	// AcceptedFork is the fork from whose halt an operator has resumed.
	AcceptedFork cause
	// RestartedIn is the term that set Restarted, or zero.
	RestartedIn uint64
	// Tallied is kept from version 5.
	Tallied Tallied
	// Coverages has one for each other shard that has an address, from version 5.
	Coverages []Coverage
	// UndoneAdopted are the adopted orders whose final blocks are gone, from version 5.
	UndoneAdopted []order.ID
	// RestartVouched means that the witnesses have shown that Restarted lost nothing. It counts from version 5.
	RestartVouched bool
	// SourceFault is the standing warning of a failing source, for the next leader. It counts from version 5.
	SourceFault string
	// AdoptedIn is the newest block with an adopted transaction, from version 5. Another shard may know that it is final before this one does.
	AdoptedIn uint64
	// Unjudged are the orders that were mined while their prerequisites were among UndoneAdopted, with another shard's transactions.
	Unjudged []order.ID
	// LostHistory is a transaction with our mark that the journal lacks, until a recovery begins. It counts from version 6.
	LostHistory cause
	// Reached is the latest of its final blocks' Reached.
	Reached uint64
	// BeforeRestart is the time to which the state reached when Restarted was last set. It counts from version 7.
	BeforeRestart order.Time
	// FencePassedAt is when a lane was first through the restart's fence, or zero. It counts from version 7.
	FencePassedAt order.Time
	// FoundInRestart means that it was added after the restart that it has yet to clear. It counts from version 7.
	FoundInRestart bool
	// CaughtUp means that it has been compared since the recovery began, and Interrupted that every store has restarted since
	// then. Both count from version 7.
	CaughtUp, Interrupted bool
	// ObservedAt tells the next leader how long an outage has been. It is kept from version 8.
	ObservedAt order.Time
	// LastRead, unless zero, tells it instead, since the last observation read no trigger. It is kept from version 9.
	LastRead LastRead
}

// Coverage is how far the blocks of a chain are accounted for, as to one other shard.
type Coverage struct {
	Shard int
	// Seen is the last such block, and Vouched the last for which that shard has vouched.
	Seen, Vouched uint64
	// Next has, where it is known, each address's first nonce that is not accounted for.
	Next []order.Slot
}

// Outside is a mined transaction from one of our keys that belongs to no order in the journal.
type Outside struct {
	Slot      order.Slot
	Inclusion order.Inclusion
	To        common.Address
	// Call is the digest of its call.
	Call common.Hash
	// These only serve suggestions, and are zero before version 4. Checksum is the CRC-32 of the call's data, if Summed.
	MinedAt  order.Time
	Checksum uint32
	Summed   bool
	// Start is the start of its call, by which an order that appends bytes is matched. It is nil before version 4.
	Start *order.Call
	// Undone means that a reorg has taken it out of its block, and that it can be mined again. Again means that it has been. Both count from version 5.
	Undone, Again bool
	// For is the key of another shard that is about to adopt it, if one is. It counts from version 5.
	For string
}

// halts holds why a lane or a chain may be halted.
type halts struct {
	// Proved stays until an operator resumes.
	Proved cause
	// Doubt may yet turn out wrong, and lifts with its evidence. Resumed means that an operator has resumed in spite of it.
	Doubt   cause
	Resumed bool
	// Shown is the cause whose words are in Halt.
	Shown cause
}

type causeRecord struct {
	Kind           uint8
	Chain, Number  uint64
	Nonce, Journal order.Nonce
	Hash           common.Hash
	Words          string
}

// doubt takes the place of halts up to version 3.
type doubt struct {
	Why string
	// Lifts means that it caused the halt, which ends with it.
	Lifts bool
}

type laneRecord struct {
	order.Lane
	// Base is the first nonce of a remembered block. SettleTo is the first that is in no final block;
	// Final catches up with it as orders are ended.
	Base     order.Nonce
	SettleTo order.Nonce
	// TakenBelow is above every mined nonce whose order may not be Included: an outside transaction took it, or it is a void try's that was undone.
	TakenBelow order.Nonce
	// Ahead is a nonce that the chain reported before receipts accounted for it. Only format 2 uses AheadAt.
	Ahead   order.Nonce
	AheadAt order.Time
	// Sightings counts the agreed readings in a row that showed Ahead.
	Sightings int
	// Behind is why the last agreed reading was too low, if it was.
	Behind cause
	// Pending is a pending nonce past the journal, or zero.
	Pending order.Nonce
	// Odd means that one endpoint's reading differed from Mined, so an agreed one is wanted.
	Odd   bool
	Doubt doubt
	// Receipts is how many of the lane's receipts have been applied in the last block that moved it.
	Receipts int
	// Outside is above every nonce that was agreed to be used by something that the journal does not hold.
	Outside order.Nonce
	Halts   halts
	Stall   wire.Stall
	// Foreign is a halt that no lost history is known to explain, and Adopted the last whose transaction was adopted. Both count from version 5.
	Foreign, Adopted cause
	// SelfSend is a no-op without our mark that the journal lacks. At version 5 it was the last that a recovery had seen.
	SelfSend cause
	// Kept is what Next was when the last recovery began, from version 6.
	Kept order.Nonce
	// LapsedTo says that every carrier from Final up to it has lapsed.
	LapsedTo order.Nonce
	// SavedPace counts from version 7.
	SavedPace treasury.Pace
	// OwnersNonce is the last agreed nonce of a key with a tombstone, from version 7.
	OwnersNonce order.Nonce
	// Start counts from version 8.
	Start laneStart
	// ShrunkTo is above every slot of an order that has shrunk. No reorg is followed below it.
	ShrunkTo order.Nonce
}

// laneStart is what is known of a lane's key until the lane starts.
type laneStart struct {
	// Used is its agreed nonce, or zero if that is unknown. Accepted is the last that an operator has accepted.
	Used, Accepted order.Nonce
	// UsedInRestart means that Used was found during the restart that its chain has yet to clear.
	UsedInRestart bool
	// Busy means that the last reading showed a transaction pending.
	Busy bool
}

// block is a canonical block and the nonces that it used. That is enough to undo or finalize it.
type block struct {
	Ref   order.BlockRef
	Moves []move
	// Parts is how many of its parts have come in a row, while more are to come.
	Parts int
	// Tentative means that only one endpoint has shown it, with the receipts that have Digest.
	Tentative bool
	Digest    common.Hash
	Alarms    []alarm
	// Lost are its calls that have our mark and that the journal lacks, from version 6.
	Lost []lostCall
	// Reached is as in wire.Block, from version 6.
	Reached uint64
}

// lostCall is a mined call that a lost history signed, with what its mark names.
type lostCall struct {
	Tx   Outside
	Name order.Name
	// Behind means that other members of its carrier came first. It is set from version 7.
	Behind bool
	// Since8 means that the state which was kept was at version 8, so that the history which was lost was too.
	Since8 bool
}

// alarm is the first thing that a block did to a lane which the journal does not explain.
type alarm struct {
	Signer common.Address
	Why    cause
	// End is above every such nonce of the lane in the block.
	End order.Nonce
	// Shard is why it suggests that the journal has lost data, if it does.
	Shard cause
	// Inferred means that it rests on readings of the nonce, not on receipts.
	Inferred bool
	Proved   bool
	// Unseen means that one of those nonces was used without a receipt.
	Unseen bool
	// Lost is such a transaction with our mark, and SelfSend such a no-op without, until they are proved. Both count from version 6.
	Lost, SelfSend cause
}

type move struct {
	Signer   common.Address
	From, To order.Nonce
}

type group struct {
	// Turns counts the slots that the group's orders have had.
	Turns uint64
	// Slots holds, for each lane, the newest of them that was not final when last looked at. A tag adds those that have missed since.
	Slots []order.Slot
	// Won means that a member of an oco set has confirmed.
	Won bool
	// Vetted goes with Won, from version 5. It means that the set has its teamMark if a confined token has sent the winner.
	Vetted bool
	// Guard is where the carriers in Slots go, or zero if those are plain. The two kinds are never open together.
	Guard common.Address
	// Last is the order that was last carried. A tag's does not change when an earlier one tries again.
	Last order.ID
	// Ticket is an oco set's.
	Ticket order.Ticket
	// ChangedAfter is the newest order when the row last changed, which gives it its era. It is set from version 8.
	ChangedAfter order.ID
}
