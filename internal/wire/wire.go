// Package wire defines the messages between executors, signers and a shard's leader.
//
// A signature travels only from a signer to the leader in a Journal, and from the leader to the
// lane's holder in a LaneState, after the commit. No message takes one from a signer to an executor.
//
// Submission, Configure, Journal and Observation are also stored in the Raft log. A field is only
// ever added at the end of its struct.
package wire

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//go:generate go tool msgp -io=false -tests=false -unexported -file . -o wire.gen.go
//msgp:limit arrays:1048576
//msgp:replace common.Address with:packedAddress
//msgp:replace common.Hash with:packedHash
//msgp:replace uint256.Int with:packedAmount
//msgp:vartuple Message Member Leader Stamp Heartbeat Request Submission Meaning Get List Slots Events Configure Replace Reply Result Overview StoreView ChainView LaneView Second
//msgp:vartuple LaneState Ready Verdict Work Item Sign Unsigned Refusal Reach Journal Signed ChainState Observation Block Receipt OutsideTx Account Reading Unreadable

type (
	packedAddress [20]byte
	packedHash    [32]byte
	packedAmount  [4]uint64
)

// FrameKind marks a frame that holds a Message.
const FrameKind = 2

// Message is one frame. Exactly one of its fields is set.
type Message struct {
	// From anyone to the leader, and back.
	Request *Request
	Reply   *Reply
	Leader  *Leader

	// From an executor to the leader.
	Heartbeat   *Heartbeat
	Ready       *Ready
	Observation *Observation

	// From the leader to an executor.
	Stamp      *Stamp
	LaneState  *LaneState
	Work       *Work
	ChainState *ChainState

	// From an executor to a signer, from there to the leader, and back if it signs too little.
	Sign    *Sign
	Journal *Journal
	Refusal *Refusal
	Reach   *Reach

	// From an executor or a signer to the leader.
	Report *Report

	// From the leader to whoever reports.
	Standing *Standing

	// From the leader to an executor or a signer, and from those to any store.
	Commit *Commit

	// From the leader to an executor, which answers with a Heartbeat at once, or from an executor to a signer, which answers with its Reach.
	Ask bool

	// From a leader to an executor, and from there to the other shards' leaders.
	OutsideNews *OutsideNews
	Vouch       *Vouch

	// From the leader to an executor, and back.
	Look *Look

	// From the leader to an executor, in answer to a Heartbeat that has Uses.
	Shares *Shares

	// From the leader of a shard that has a treasury to a signer, which answers with its own.
	Payments *Payments

	// From the leader to a chain's follower, and back.
	Watching *Watching
	Resolved *Resolved

	// From the leader to the follower of the chain with this ID, which then sends an Observation to learn of the triggers.
	NewTriggers uint64
	// From the leader to a chain's follower, and back.
	Sift   *Sift
	Sifted *Sifted
	Recall *Recall
}

// Member is a voter of a shard.
type Member struct {
	Name    string
	Address string
}

// Leader is sent by a store on every connection when it starts or stops leading, and on each new
// connection while it leads. What was known about leases before it is void.
type Leader struct {
	// Term is zero if the store has stopped leading.
	Term    uint64
	Members []Member
}

// Stamp is a reading of the leader's clocks. A journal write carries one that was obtained before
// its check began, so the check's age is measured on a single clock.
type Stamp struct {
	Term      uint64
	Monotonic time.Duration
	// Wall is the earliest that the true time can be, and Latest the latest.
	Wall, Latest order.Time
}

// Heartbeat keeps an executor's leases, and says which it could serve. The reply is a Stamp.
// A signer sends one too, with only Deaf, so that the leader soon knows when it is cut off from the signers.
type Heartbeat struct {
	// Chains are those whose current head the executor knows.
	Chains []uint64
	// CanSign means that it reaches a signer that reaches this leader.
	CanSign bool
	// Leaving asks for every lease to be handed over.
	Leaving bool
	// Heads are the numbers of those chains' heads. One stands still while too few endpoints serve the executor.
	Heads []uint64
	// Deaf means that its sender has heard nothing from the leader for as long as a lease.
	Deaf bool
	// Uses has one for each RPC endpoint of each chain. A leader of version 5 ignores them.
	Uses []Use
	// Short are those of its Chains of which it reaches too few endpoints for a quorum. Version 8 neither sends nor reads them.
	Short []uint64
}

// HeartbeatsPerLease is how many a node sends in the time of a lease.
const HeartbeatsPerLease = 4

// Reach tells an executor the shards whose leader a signer can write to.
type Reach struct {
	Shards []int
}
