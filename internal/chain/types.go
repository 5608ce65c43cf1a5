// Package chain describes a chain without talking to one: how it behaves, what can be asked of it,
// and how the answers of several endpoints combine. Package ethrpc does the asking.
package chain

import (
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// MaxBlocks is the most blocks that one read returns.
const MaxBlocks = 16

// LeastLeap is how far behind the head a follower must be to pass over blocks without even their headers.
const LeastLeap = 1024

// ErrNotFound means that no endpoint that was asked knows the block or transaction.
var ErrNotFound = errors.New("not found")

// Profile is how a chain behaves.
type Profile struct {
	ID        uint64
	BlockTime time.Duration
	// EmptyBlocks means that blocks are made even when no transaction waits.
	EmptyBlocks bool
	// Idling says, unless EmptyBlocks is set, whether the chain can go without a block for MaxHeadAge.
	Idling Idling
	// Replacement means that a higher fee replaces a pooled transaction.
	Replacement bool
	// PendingNonce means that an endpoint's pending nonce counts what waits for a block.
	PendingNonce bool
	// MaxHeadAge is how long a head stays current, unless the chain is idle.
	MaxHeadAge time.Duration
	// FinalByDepth makes a block final once Confirmations blocks stand on it. Otherwise the
	// "finalized" tag decides.
	FinalByDepth  bool
	Confirmations uint64
	// SteadyFinality means that the tag moves every few blocks, on all nodes together. Those of public chains
	// learn of finality in steps of minutes, each at its own time.
	SteadyFinality bool `json:"-"`
	// InclusionBlocks is the most blocks that a well-priced transaction normally waits.
	InclusionBlocks uint64
	// MaxInFlight and MaxInFlightPerSigner bound unmined transactions.
	MaxInFlight          int
	MaxInFlightPerSigner int
	// MaxBatch is the most calls in one JSON-RPC request.
	MaxBatch int
	// MaxBlockReceipts, unless zero, is the most transactions in a block whose receipts are asked
	// for in one call. Those of a larger block are asked for by hash.
	MaxBlockReceipts int
	// MinTip is the least tip in wei per gas.
	MinTip uint64
	// FeeHeadroom is the most times the base fee that a cap covers.
	FeeHeadroom uint64
	// L1FeeReserve is the wei set aside for each transaction's L1 fee, on rollups that add one.
	L1FeeReserve uint64
	// DataCostsGas means that a transaction's data may cost more gas than on Ethereum, as on rollups that charge for L1 so.
	DataCostsGas bool `json:"-"`
	// TakesLarge means that the chain is known to take a transaction with a gas limit of several million.
	TakesLarge bool `json:"-"`

	// Version 3 lacks the fields below. They are left out of the JSON while zero, so that its builds and later ones can compare profiles.

	// Window takes the place of MaxInFlightPerSigner once the ledger enforces it.
	Window int `json:",omitempty"`
	// MaxFeeLift is how many times Kestrel's own gas may lift the base fee for normal orders.
	MaxFeeLift float64 `json:",omitempty"`
	// MinEndpoints is how many endpoints must agree on what cannot be undone. Zero means two, unless there is only one.
	MinEndpoints int `json:",omitempty"`
	// NodeFeeCap, unless zero, is the most wei that the endpoints let one transaction offer for gas.
	NodeFeeCap uint64 `json:",omitempty"`
	// AfterIncluded lets an order go on once its prerequisite is included, and not only once that is final.
	AfterIncluded bool `json:",omitempty"`
	// ViewGas, unless zero, makes every condition a view. It is the allowance of those that state none.
	ViewGas uint32 `json:",omitempty"`
}

// SlowBlocks reports whether a block leaves time to see the last, and to check, sign and send for it.
func (p *Profile) SlowBlocks() bool { return p.BlockTime >= 2*time.Second }

// Idling tells an idle chain from a stalled node, both of which show an old head.
type Idling uint8

// The kinds of idling.
const (
	// MayIdle leaves it to what the endpoints show.
	MayIdle Idling = iota
	Idles
	NeverIdles
)

// Head is a block header.
type Head struct {
	order.BlockRef
	Parent   common.Hash
	BaseFee  uint64
	GasLimit uint64
	GasUsed  uint64
	// Time is the block's timestamp, in Unix seconds.
	Time uint64
	// Backed, unless zero, is the highest block that a second endpoint has. This one is further ahead of it than their timestamps allow, so its number may be false.
	Backed order.BlockRef
}

// Query is one read of a block's state.
type Query struct {
	Kind QueryKind
	// From is the account of a Nonce or Balance, or the sender of a call. It is zero for a probe.
	From common.Address
	Call order.Call
	// Gas limits a call if it is not zero.
	Gas uint64
	// Price, unless zero, is the wei that a simulation offers for a gas. An endpoint that gives no verdict is asked again without it.
	Price uint64
	// Code, unless nil, is put at the address that a condition calls, by a state override.
	Code []byte
	// Time, unless zero, is the timestamp that a Call finds, by a block override.
	Time uint64
	// Decisive means that this read of accounts is compared, with an endpoint that is prompt. Calls always are.
	Decisive bool
	// FirstWord is where the part of a Call's result begins that its answer keeps, which is at most WindowWords long.
	FirstWord uint32
	// Words, unless zero, has a bit for each 32-byte word of that part on which a verdict rests.
	// Honest endpoints may differ on the others.
	Words uint64
	// ViewGas, unless zero, makes a condition a view with this allowance, which is read through the lens.
	ViewGas uint32
	// Series is what Simulate runs.
	Series *Series
	// Accounts are those of a Fingerprint.
	Accounts []common.Address
	// Append names bytes that are to follow Call.Data, or what a Fetch asks for. Only Complete acts on it.
	Append *order.Feed
	// Appended is how many bytes of Call.Data came so.
	Appended int
	// Supplies are the feeds whose updates run before a guarded order's view. Whoever has the rules adds each one's Update, and Complete its Data.
	// The lens stands in for Guard meanwhile, since an oracle may take updates only from that address. A Codeless names Guard if it asks about that.
	Supplies []order.Supply
	Guard    common.Address
	// Turn, unless zero, has one endpoint alone read a trigger, and the next number another. It is the same throughout a batch.
	Turn int
	// Patient means that the order which a trigger fires would join a backlog. It is the same throughout a batch.
	Patient bool
	// Carrier means that a Call goes to a guard. Its answer keeps all the records, and has a Voice for each endpoint.
	Carrier bool
	// NeedsCap, unless zero, is the least cap on a simulation's gas with which an endpoint may answer for a Carrier. The query goes from a keeper to the guard.
	NeedsCap uint64
	// Joins means that a Carrier is a further run of the one before it, and may share its call. Likely is a guess at the gas that it uses.
	Joins  bool
	Likely uint64
	// Warms means that such a run changes nothing that a venue can see, and may leave what it reads warm for those behind it.
	Warms bool
	// Twin means that it is compared with the run before it, and so must find storage as warm as that one does.
	Twin bool
	// Conditions and Rest, unless nil, are what contracts.Carrier.Parted makes of it. Twins that share a call read their conditions once.
	Conditions, Rest []byte
	// Deal is as in the wire.Work of a Carrier.
	Deal uint64
	// Funds, unless nil, is what a Carrier's sender is known to hold.
	Funds *uint256.Int
}

// WindowWords is how many 32-byte words of a call's result are kept.
const WindowWords = 64

// Simulates reports whether the query runs an order's own call.
func (q *Query) Simulates() bool {
	return q.Kind == Estimate || q.Kind == Simulate || q.Kind == Call && q.From != (common.Address{})
}

// QueryKind is what a Query asks.
type QueryKind uint8

// The kinds of query.
const (
	// Call is eth_call. It answers in Data.
	Call QueryKind = iota + 1
	// Estimate is eth_estimateGas. It and the rest answer in Number.
	Estimate
	Nonce
	Balance
	// Tip is the suggested priority fee, which belongs to no block.
	Tip
	// Simulate is eth_simulateV1. It answers in Runs.
	Simulate
	// SlotPrice is the gas that filling an empty storage slot costs. It answers in Number.
	SlotPrice
	// Fingerprint sums up some accounts' balances and nonces. See Answer.Fingerprint.
	Fingerprint
	// Fetch is the bytes of Append. It answers in Data, and no node is asked.
	Fetch
	// Codeless answers in Number: 1 if Call.To has no code, and otherwise 0. Data is then the hash of the code.
	Codeless
)

// NoCodeAt says what follows from a contract's having no code.
func NoCodeAt(contract common.Address) string {
	return "there is no code at " + contract.Hex() + ", so a call with data would do nothing, and orders for it wait. " +
		"Deploy the contract or correct the address. If it is meant to have no code, set no_code = true in its allow entry"
}

// Answer is a Query's result.
type Answer struct {
	Status Status
	Data   []byte
	Number uint256.Int
	// Lowest is the least of the endpoints' estimates, of which Number is the most.
	Lowest uint256.Int
	// GasUsed is that of a view that has a value.
	GasUsed uint64
	// Behind means that a trigger was read at an earlier block than the one that was asked about. BehindAt is its number.
	Behind   bool
	BehindAt uint64
	// Third means that it was read in turn, and that three or more endpoints share the turns.
	Third bool
	// By has a bit for each endpoint that answered a read in turn, by its place in the list.
	By uint64
	// Detail is the decoded revert reason, or what went wrong.
	Detail string
	// RevertData is all that a call reverted with, unless that is very long.
	RevertData string
	// Agreed means that two endpoints gave this answer, or one where that is enough.
	Agreed bool
	// Alone means that it rests on one endpoint, and Short that min_endpoints asks for two.
	Alone, Short bool
	// Earlier, unless nil, is the answer at the newest block that a second endpoint has. A check must pass on both.
	Earlier *Earlier
	// Later, unless nil, is one endpoint's answer at a block that it got during a check, which must not fail on that either.
	Later *Earlier
	// Runs are the worst that any endpoint made, and Voices what each did. An answer that is Unknown for want of a second keeps them.
	Runs   []Run
	Voices []Voice
	// Limit, if set, is the node's limit that the query may have met.
	Limit Limit
	// Rationed means that it is Unknown for want of an endpoint's budget, which says nothing of the query.
	Rationed bool
	// Disputed means that it is Unknown because endpoints have given different answers.
	Disputed bool
	// FromSource means that a source gave this answer, or failed to, or gave bytes that a trigger's update call refuses.
	FromSource bool
	// UpdateFailed means that a view counts as Reverted because an update before it did not succeed.
	UpdateFailed bool
	// Fetched, unless zero, is a hash of the bytes that were appended to the call.
	Fetched uint64
	// Ran, for a carrier, is how long the endpoint that answered last took beyond its round trip.
	Ran time.Duration
}

// Earlier is an answer at another block than the one that was asked about.
type Earlier struct {
	Block order.BlockRef
	Answer
}

// Status says what may be concluded from an Answer.
type Status uint8

// The statuses.
const (
	// Unknown allows no conclusion.
	Unknown Status = iota
	Answered
	// Reverted means that the EVM ran the call at the named block and it failed: a revert, out of
	// gas, an invalid opcode and the like.
	Reverted
)

// Class is what one endpoint said of one sent transaction. None of them settles a slot.
type Class uint8

// The classes.
const (
	// Unanswered covers timeouts, rate limits and errors that we do not recognise.
	Unanswered Class = iota
	// Acknowledged covers a hash and "already known".
	Acknowledged
	NonceLow
	NonceGap
	// SlotHeld means that another attempt holds the nonce in that pool.
	SlotHeld
	// Cheap covers an underpriced transaction, a cap under the base fee and a full pool.
	Cheap
	NoFunds
	// BadGas covers too little intrinsic gas, and more than a block holds.
	BadGas
	// Delegated means that the sender has an EIP-7702 delegation and gets few transactions in flight.
	Delegated
	// NodeLimit covers that node's own cap on a transaction's fee or size.
	NodeLimit
	// Reverts means that the node runs what it is sent, and refuses a call that fails.
	Reverts
	// Doubtful means that a relay has acknowledged bytes which it may have refused before. It may never pass them on.
	Doubtful
)

// Witness is an endpoint that has answered a send.
type Witness struct {
	// Place is its index in the configured list. Quorum is how many of its kind must say the same before that counts against an order.
	Place, Quorum int
}

// Sent is the result of sending one signer's transactions.
type Sent struct {
	// Classes has one class for each transaction, and By the endpoint that gave it. By may be nil if none answered.
	Classes []Class
	By      []Witness
	// Pending is the signer's pending nonce on that endpoint after the sends, if HasPending.
	Pending    order.Nonce
	HasPending bool
	// Known means that the node had the first transaction already, or has seen its nonce used.
	Known bool
	// Refused means that a node replied to the first transaction with an error that we do not recognise.
	Refused bool
	// Withheld counts the last transactions, which reached no node for want of quota. Their classes mean nothing.
	Withheld int
}

// Witness returns the endpoint that answered for a transaction, or the zero one.
func (s *Sent) Witness(i int) Witness {
	if s.By == nil {
		return Witness{}
	}
	return s.By[i]
}

// Log is one event in a receipt. Index is its place in the block.
type Log struct {
	Address common.Address
	Topics  []common.Hash
	Data    []byte
	Index   uint64
}
