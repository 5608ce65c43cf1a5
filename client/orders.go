package client

import (
	"cmp"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// FirstKey returns the key that was submitted for an order, which may be a successor.
func FirstKey(key string) string {
	first, _, _ := strings.Cut(key, "/")
	return first
}

// Amount is an integer of up to 256 bits, in decimal or after 0x. Replies use decimal.
type Amount string

// Int returns n as an amount.
func Int(n int64) Amount { return Amount(strconv.FormatInt(n, 10)) }

// Big returns n as an amount.
func Big(n *big.Int) Amount { return Amount(n.String()) }

// Big returns the value of an amount from a reply. One that was left out is zero.
func (a Amount) Big() *big.Int {
	if n, ok := new(big.Int).SetString(string(a), 0); ok {
		return n
	}
	return new(big.Int)
}

// Request is an order to submit. Only Key, ChainID and To are required.
type Request struct {
	// Key names this order for ever. It is case-sensitive printable ASCII without `/`, and not `.` or `..`. Its first {…} is its tag.
	Key string `json:"key" jsonschema:"required,format=key"`
	// ChainID is the chain to send it on.
	ChainID uint64 `json:"chain_id,omitzero" jsonschema:"required,minimum=1"`
	// To is the address to call.
	To common.Address `json:"to,omitzero" jsonschema:"required"`
	// Data is the calldata, up to 130,048 bytes. That leaves room for the rest of a transaction in the 128 KiB that nodes accept.
	Data hexutil.Bytes `json:"data,omitzero" jsonschema:"maxLength=260098"`
	// Value is the wei to send.
	Value Amount `json:"value,omitzero"`
	// GasLimit is the allow entry's if it is left out, or else Kestrel chooses it. It must cover the chain's floor for the calldata
	// (EIP-7623).
	GasLimit uint64 `json:"gas_limit,omitzero" jsonschema:"minimum=21000" jsonschema_extras:"x-bigint=true"`
	// MaxFee is the most wei that the call may spend on gas, over all its tries. It is refused, or without a gas limit may fail unsigned, if it cannot pay the chain's least price.
	// The order waits until it would cover a base fee an eighth higher than the present one. Under the guard it also covers the guard's own gas and any update fee.
	MaxFee Amount `json:"max_fee,omitzero" jsonschema:"format=fee-limit"`
	// Preconditions must all hold immediately before signing.
	Preconditions []Condition `json:"preconditions,omitzero" jsonschema:"maxItems=64"`
	// Trigger makes the order rest until it is true. If a check then fails, the order rests again.
	Trigger *Condition `json:"trigger,omitzero"`
	// MinBlock is the oldest block that a check may use.
	MinBlock uint64 `json:"min_block,omitzero" jsonschema:"maximum=9223372036854775807" jsonschema_extras:"x-bigint=true"`
	// Simulate is true if it is left out: a call that would revert fails unsigned. A chain with relays simulates every plain order.
	Simulate *bool `json:"simulate,omitzero" jsonschema:"default=true"`
	// Exclusive keeps one such order per tag in flight at a time. It needs a tag.
	Exclusive bool `json:"exclusive,omitzero" jsonschema:"default=false"`
	// OCO names a set of alternatives within the tag, of which at most one takes effect. It needs a tag.
	OCO string `json:"oco,omitzero" jsonschema:"format=name"`
	// Revision replaces a saved order that has a lower one, if that order is waiting or queued.
	Revision uint64 `json:"revision,omitzero" jsonschema:"default=0"`
	// NotBefore is when the order becomes due. It requires ExpiresAt.
	NotBefore time.Time `json:"not_before,omitzero"`
	// ExpiresAt is the last moment for signing. It defaults to never with a trigger, and otherwise to an hour after acceptance, which a
	// revision does not extend.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// Priority says which orders go first when a chain is full. It is Normal if it is left out.
	Priority Priority `json:"priority,omitzero"`
	// Rearm is how many further tries the order may have after no-ops.
	Rearm Rearm `json:"rearm,omitzero" jsonschema:"maximum=100,default=3"`
	// Signer is the address that must send the order. The key's shard must own it. If it is left out, Kestrel chooses one.
	Signer common.Address `json:"signer,omitzero"`
	// Append names bytes that are fetched just before the check, and appended to Data, which must hold the selector and
	// at most 1,024 bytes.
	Append *Feed `json:"append,omitzero"`
	// After is a key with the same tag. This order waits until that one has succeeded, and fails if that one fails.
	After string `json:"after,omitzero" jsonschema:"format=key"`
	// Once gives the order a single try, and so a single nonce.
	Once bool `json:"once,omitzero" jsonschema:"default=false"`
	// RetryReverts is how many further tries the order may have after calls that revert on chain. Each of those is paid for.
	// It defaults to 3 with a trigger, and otherwise to 0. An order that was accepted before version 8 keeps a default of 0.
	RetryReverts Retries `json:"retry_reverts,omitzero" jsonschema:"maximum=100"`
	// Postconditions must all hold just after the call, or it is undone. Only an order that goes through the guard may have them.
	Postconditions []Condition `json:"postconditions,omitzero" jsonschema:"maxItems=64"`
}

// Retries is a number of further tries. Zero leaves the field out, and so asks for its default.
type Retries uint8

// Rearm is the type of that field.
type Rearm = Retries

// NoRetries and NoRearm ask for none. They are 0 in JSON.
const (
	NoRetries Retries = math.MaxUint8
	NoRearm           = NoRetries
)

// Count returns the number that is written in JSON, or zero if none is.
func (r Retries) Count() uint8 {
	if r == NoRetries {
		return 0
	}
	return uint8(r)
}

// MarshalJSON implements json.Marshaler.
func (r Retries) MarshalJSON() ([]byte, error) { return json.Marshal(r.Count()) }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Retries) UnmarshalJSON(text []byte) error {
	var given *uint8
	err := json.Unmarshal(text, &given)
	if given != nil {
		*r = cmp.Or(Retries(*given), NoRetries)
	}
	return err
}

// Feed names bytes that a source serves afresh each time, such as a signed price.
type Feed struct {
	// Source is the name of a source in the operator's configuration.
	Source string `json:"source" jsonschema:"required,format=name"`
	// ID tells the source what is wanted, in up to 1,024 characters of printable ASCII.
	ID string `json:"id" jsonschema:"required,format=ascii,maxLength=1024"`
}

// Priority is an order's class in its chain's queue.
type Priority string

// The priorities.
const (
	Urgent Priority = "urgent"
	Normal Priority = "normal"
	Low    Priority = "low"
)

// Condition compares one 32-byte word of an eth_call's result with Value.
type Condition struct {
	// To is the contract to read.
	To common.Address `json:"to" jsonschema:"required"`
	// Data is the calldata, up to 16,384 bytes.
	Data hexutil.Bytes `json:"data" jsonschema:"maxLength=32770"`
	// Word says which word of the result to read, counting from 0.
	Word uint32 `json:"word,omitzero" jsonschema:"maximum=65535,default=0"`
	// Op is Eq, Ne, Lt, Lte, Gt or Gte.
	Op Op `json:"op" jsonschema:"required"`
	// Signed reads the word as two's complement. It makes no difference to Eq and Ne, and the other comparisons require it.
	Signed bool `json:"signed"`
	// Value is what the word is compared with. It may be negative with Eq, Ne or Signed.
	Value Amount `json:"value" jsonschema:"required,format=signed"`
	// Append names bytes that are fetched for each read, and appended to Data.
	Append *Feed `json:"append,omitzero"`
	// ViewGas makes the call a view: a STATICCALL from the lens with this much gas, which shares one eth_call with many others.
	ViewGas uint32 `json:"view_gas,omitzero" jsonschema:"minimum=10000,maximum=10000000"`
	// Enforced declares that the order's call reverts whenever this trigger or precondition is false. Every check reads it, and the guard spends no gas on it.
	Enforced bool `json:"enforced,omitzero"`
}

// Op is a comparison.
type Op string

// The comparisons.
const (
	Eq  Op = "eq"
	Ne  Op = "ne"
	Lt  Op = "lt"
	Lte Op = "lte"
	Gt  Op = "gt"
	Gte Op = "gte"
)

// State is how far an order has come.
type State string

// The states, in order. An order that tries again goes back to Waiting or Queued. Confirmed and Failed change only by an operator's adoption, or after the reorg of a final block.
const (
	Waiting   State = "waiting"
	Queued    State = "queued"
	Sent      State = "sent"
	Included  State = "included"
	Confirmed State = "confirmed"
	Failed    State = "failed"
)

// Moved is the State of an Event, and never of an order. After the reorg of a final block the order has ended as before,
// in the event's block and with its hash and fee, and perhaps out of turn. It is no new fill.
const Moved = "moved"

// Ended reports whether the state is Confirmed or Failed.
func (s State) Ended() bool { return s == Confirmed || s == Failed }

// Order is a saved order, in normal form, and all that has happened to it. Of the submitted fields,
// a key that was cancelled in advance has only Key.
type Order struct {
	Request
	// State is how far the order has come.
	State State `json:"state"`
	// Outcome is "succeeded", "reverted", "noop" or, under the guard, "skipped". It is provisional while the order is Included.
	Outcome string `json:"outcome,omitzero" jsonschema:"format=outcome"`
	// SkipReason is why the guard did not make the call, or undid it, such as "condition_false" or "time_passed". Expect others.
	SkipReason string `json:"skip_reason,omitzero"`
	// Failure has a Failed order's `reason` and `detail`, and any `revert_data` of up to 2,048 bytes.
	Failure *Failure `json:"failure,omitzero"`
	// Story is set once it has fallen due. A listing or a submission's answer may lack it while it is first queued.
	Story *Story `json:"story,omitzero"`
	// TriggerReading is a resting stop's last, unless that gave no value. Only a read of that one order shows it.
	TriggerReading *Reading `json:"trigger_reading,omitzero"`
	// WouldHaveGone is set if a check of it has passed while it was suspended.
	WouldHaveGone *Rehearsal `json:"would_have_gone,omitzero"`
	// UnknownKey means that the key was cancelled while it named no order. If it was mistyped, the order that was meant is still live.
	UnknownKey bool `json:"unknown_key,omitzero"`
	// Shrunk means that only the key, the chain, the revision, the end and its transaction are left. The archive has the rest, with the fee.
	Shrunk bool `json:"shrunk,omitzero"`
	// Stopping is why an open order's call is being replaced by a no-op. The call may still win.
	Stopping *Failure `json:"stopping,omitzero"`
	// Held means that the order is not signed because it may have run already: the stores lost data, or an outside transaction made its
	// call.
	Held bool `json:"held,omitzero"`
	// Queue is where a Queued order stands. Only a read of that one order shows it.
	Queue *Place `json:"queue,omitzero"`
	// Explained means that the order failed as `nonce_taken`, and an operator has since resumed its lane. Only a read of that one order
	// shows it.
	Explained bool `json:"explained,omitzero"`
	// Successor is the key of the order that took over when this one failed. Only an order that ended before version 6 has one.
	Successor string `json:"successor,omitzero"`
	// OutOfTurn means that its call ran although the order that After names had not succeeded. Only a reorg can cause that.
	OutOfTurn bool `json:"out_of_turn,omitzero"`
	// SubmittedBy is the token that submitted this revision.
	SubmittedBy string `json:"submitted_by,omitzero"`
	// CancelledBy is the first token that cancelled the order while it was open.
	CancelledBy string `json:"cancelled_by,omitzero"`
	// Undone means that the final block in which it ended was reorganised away. Its end may change once its nonce is final again.
	Undone bool `json:"undone,omitzero"`
	// AdoptedBy is set if the order ended by a transaction that the journal lacks. It is "the recovery", or the token that adopted it.
	AdoptedBy string `json:"adopted_by,omitzero"`
	// LastCheck is the check that last sent a triggered order back to rest, or why a queued one is Delayed.
	LastCheck *LastCheck `json:"last_check,omitzero"`
	// AcceptedAt is when the order was saved.
	AcceptedAt time.Time `json:"accepted_at,omitzero"`
	// EndedAt is when it confirmed or failed.
	EndedAt time.Time `json:"ended_at,omitzero"`
	// Deadline is ExpiresAt or its default.
	Deadline time.Time `json:"deadline,omitzero"`
	// Signer is the address of the current try, or else the one that the order named.
	Signer common.Address `json:"signer,omitzero"`
	// Nonce is that of the current try.
	Nonce *uint64 `json:"nonce,omitzero"`
	// SignerNamed means that the order was submitted with this Signer.
	SignerNamed bool `json:"signer_named,omitzero"`
	// Appended is the bytes that were fetched for Append. Each try fetches its own.
	Appended hexutil.Bytes `json:"appended,omitzero"`
	// TxHash is the mined attempt's, or else the newest's.
	TxHash common.Hash `json:"tx_hash,omitzero"`
	// BlockNumber is the number of the block that mined it.
	BlockNumber uint64 `json:"block_number,omitzero" jsonschema_extras:"x-bigint=true"`
	// BlockHash is that block's hash.
	BlockHash common.Hash `json:"block_hash,omitzero"`
	// GasUsed is the gas that it used there.
	GasUsed uint64 `json:"gas_used,omitzero" jsonschema_extras:"x-bigint=true"`
	// FeePaid is the wei paid for gas in all, by earlier tries too. Of a carrier, the order pays its share.
	FeePaid Amount `json:"fee_paid,omitzero"`
	// FeeIncomplete means that FeePaid may be too low. The stores have lost a history in which the order may have shared a carrier's fee.
	FeeIncomplete bool `json:"fee_incomplete,omitzero"`
	// RevertReason comes from running a reverted call again after its block, so it may be missing or differ. It is cut at 256 bytes.
	RevertReason string `json:"revert_reason,omitzero"`
	// RevertData is the bytes of RevertReason.
	RevertData hexutil.Bytes `json:"revert_data,omitzero"`
	// Attempts are the signed transactions of the current try: the `original`, and any `fee_bump` or `noop`.
	Attempts []Attempt `json:"attempts"`
	// Tries are the earlier tries, oldest first. None of them has taken effect, and only one that is `open` still can.
	Tries []EarlierTry `json:"tries,omitzero"`
	// Void marks a row of a lane's journal that holds an earlier try. Its nonce, attempts, outcome and fee are that try's, and Stopping says why it was given up.
	Void bool `json:"void,omitzero"`
	// Logs are those of the order's own call. Only a read that asks for them shows them, once the order is mined.
	Logs []Log `json:"logs,omitzero"`
	// Carrier is set if the current try goes through the guard. Its nonce, attempts, hash and block are then shared with other orders.
	Carrier *Seat `json:"carrier,omitzero"`
	// UpdateFee is the current try's share of the wei that its carrier paid to its sources' update calls. It is no part of FeePaid.
	// A carrier's row in a lane's journal shows what no member does.
	UpdateFee Amount `json:"update_fee,omitzero"`
	// Members are the orders in a carrier. Only its row in a lane's journal, and a lookup by its hash, show them.
	Members []Member `json:"members,omitzero"`
	// UnsharedFee is the part of a carrier's fee that is in no member's share: what a MaxFee cuts off, and what falls to tries that were void before it was final.
	UnsharedFee Amount `json:"unshared_fee,omitzero"`
	// NewestRevision is set while an earlier revision has run in a block that is not final. A reorg would put the newest back.
	NewestRevision uint64 `json:"newest_revision,omitzero"`
	// Omitted sums up the oldest skips of an order that has had more than 32. Tries leaves those out.
	Omitted Omitted `json:"omitted,omitzero"`
}

// Omitted counts tries that are no longer listed, and the wei that they paid.
type Omitted struct {
	Tries   uint64 `json:"tries"`
	FeePaid Amount `json:"fee_paid"`
	// UpdateFee is what they paid to update calls.
	UpdateFee Amount `json:"update_fee"`
}

// Seat is a try's place in a carrier, which is one transaction to the guard.
type Seat struct {
	Guard common.Address `json:"guard"`
	// Place counts from 0, among Size members.
	Place uint64 `json:"place"`
	Size  uint64 `json:"size"`
}

// Member is one order in a carrier.
type Member struct {
	Key      string `json:"key" jsonschema:"format=key"`
	Revision uint64 `json:"revision"`
}

// EarlierTry is a try that an order has given up. Unless it is Open, a final block has shown that its call took no effect, and never will.
type EarlierTry struct {
	// Failure is why it was given up.
	Failure  Failure        `json:"failure"`
	Revision uint64         `json:"revision"`
	ChainID  uint64         `json:"chain_id"`
	Signer   common.Address `json:"signer"`
	Nonce    uint64         `json:"nonce"`
	Appended hexutil.Bytes  `json:"appended,omitzero"`
	// These describe the transaction that used the nonce, as in Order.
	Outcome      string        `json:"outcome,omitzero" jsonschema:"format=outcome"`
	SkipReason   string        `json:"skip_reason,omitzero"`
	TxHash       common.Hash   `json:"tx_hash,omitzero"`
	BlockNumber  uint64        `json:"block_number,omitzero" jsonschema_extras:"x-bigint=true"`
	BlockHash    common.Hash   `json:"block_hash,omitzero"`
	GasUsed      uint64        `json:"gas_used,omitzero" jsonschema_extras:"x-bigint=true"`
	FeePaid      Amount        `json:"fee_paid,omitzero"`
	UpdateFee    Amount        `json:"update_fee,omitzero"`
	RevertReason string        `json:"revert_reason,omitzero"`
	RevertData   hexutil.Bytes `json:"revert_data,omitzero"`
	EndedAt      time.Time     `json:"ended_at,omitzero"`
	Carrier      *Seat         `json:"carrier,omitzero"`
	// Open means that it is in a carrier that can still run it. The guard lets at most one of the order's tries take effect.
	Open bool `json:"open,omitzero"`
	// Undone means that the final block which used its nonce was reorganised away.
	Undone   bool      `json:"undone,omitzero"`
	Attempts []Attempt `json:"attempts"`
}

// Log is one event in a receipt.
type Log struct {
	Address common.Address `json:"address"`
	Topics  []common.Hash  `json:"topics"`
	Data    hexutil.Bytes  `json:"data"`
	// LogIndex is its place in the block.
	LogIndex uint64 `json:"log_index"`
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom, so that Request is as it was submitted: one name in JSON serves both signers.
func (o *Order) UnmarshalJSONFrom(from *jsontext.Decoder) error {
	type fields Order
	err := json.UnmarshalDecode(from, (*fields)(o))
	if o.SignerNamed {
		o.Request.Signer = o.Signer
	}
	return err
}

// Place is where a queued order stands.
type Place struct {
	// Ahead is how many orders will be served first, as things stand.
	Ahead uint64 `json:"ahead"`
	// ETA is when it should be signed. It is left out while that is not known, as in a backlog's first seconds.
	ETA time.Time `json:"eta,omitzero"`
	// WaitingFor is "room", "lane", "check", "fees", "policy", "sibling", "source", "block", "answer" or "suspension". Expect others.
	WaitingFor string `json:"waiting_for"`
}

// Failure is a reason, from an open set, with its detail for people.
type Failure struct {
	Reason string `json:"reason" jsonschema:"format=reason"`
	Detail string `json:"detail"`
	// RevertData is all that the call reverted with, if it is known and at most 2,048 bytes. Decode it with the contract's ABI.
	RevertData hexutil.Bytes `json:"revert_data,omitzero"`
}

// Delayed is the reason of a LastCheck that found nothing against the order, but could not pass it yet.
const Delayed = "delayed"

// LastCheck is a failed check that did not end its order.
type LastCheck struct {
	Failure
	BlockNumber uint64    `json:"block_number" jsonschema_extras:"x-bigint=true"`
	At          time.Time `json:"at"`
}

// Attempt is one signed transaction for an order's slot.
type Attempt struct {
	// Kind is "original", "fee_bump" or "noop".
	Kind   string      `json:"kind" jsonschema:"enum=original,enum=fee_bump,enum=noop"`
	TxHash common.Hash `json:"tx_hash"`
	// Epoch names the lease under which it was signed.
	Epoch                uint64 `json:"epoch"`
	GasLimit             uint64 `json:"gas_limit" jsonschema_extras:"x-bigint=true"`
	MaxFeePerGas         Amount `json:"max_fee_per_gas"`
	MaxPriorityFeePerGas Amount `json:"max_priority_fee_per_gas"`
	// CheckedBlock and CheckedBlockHash name the block whose state was checked before signing.
	CheckedBlock     uint64      `json:"checked_block" jsonschema_extras:"x-bigint=true"`
	CheckedBlockHash common.Hash `json:"checked_block_hash"`
	At               time.Time   `json:"at"`
}

// Result is what became of one order that was submitted or cancelled.
type Result struct {
	Key string `json:"key"`
	// Status is the HTTP status that the order would have had alone. The Go client leaves it zero if no answer came.
	Status int `json:"status"`
	// Order is the saved order, with a status of 200, 202 or 409. A 409 lacks it if the saved orders are too large for one reply.
	Order *Order `json:"order,omitzero"`
	// Problem comes with any status but 200 and 202.
	Problem *Problem `json:"error,omitzero"`
	// Err is nil with 200 and 202. Otherwise it is one of ErrConflict, ErrNotSaved and ErrUnknown.
	Err error `json:"-"`
}

// BatchReply answers POST /v1/orders/batch.
type BatchReply struct {
	Results []Result `json:"results"`
}

// OrderPage answers GET /v1/orders.
type OrderPage struct {
	Orders []Order `json:"orders"`
	// Next is the "after" of the next page, or null on the last.
	Next *string `json:"next" jsonschema:"nullable"`
	// Recovering means that a store has gone back in time, so that orders may be missing until their clients have replayed them.
	Recovering bool `json:"recovering,omitzero"`
}

// Position answers GET /v1/position.
type Position struct {
	// Position stands for the orders that have been saved so far. It is opaque, and holds only for its prefix.
	Position string `json:"position"`
	// Partial means that some shard did not answer, so that the position stands for none of that shard's orders.
	Partial bool `json:"partial"`
}

// CancelSummary answers POST /v1/orders/cancel. It counts the orders that the request found open.
type CancelSummary struct {
	// Cancelled orders will never execute.
	Cancelled int `json:"cancelled"`
	// MayExecute orders are signed. Each gets a no-op, which its call may still beat.
	MayExecute int `json:"may_execute"`
	// Confirmed orders confirmed before the cancellation reached them.
	Confirmed int `json:"confirmed"`
	// Next is the position for the orders that a stepwise request has not reached yet.
	Next string `json:"next,omitzero"`
}

// Event is one change of an order's state.
type Event struct {
	Key      string    `json:"key" jsonschema:"format=key"`
	State    State     `json:"state"`
	Revision uint64    `json:"revision"`
	At       time.Time `json:"at"`
	// Reason is why a Failed order failed, or why an order that is Waiting or Queued again gave up its last try.
	Reason  string `json:"reason,omitzero" jsonschema:"format=reason"`
	Outcome string `json:"outcome,omitzero" jsonschema:"format=outcome"`
	// SkipReason is as in Order.
	SkipReason string `json:"skip_reason,omitzero"`
	// Tries counts the order's earlier tries.
	Tries uint64 `json:"tries,omitzero"`
	// OpenTries counts those that can still run, under the guard. Any of them can take a Waiting or Queued order straight to Included.
	OpenTries uint64 `json:"open_tries,omitzero"`
	// Successor is the key of the order that takes over from a Failed one, before version 6.
	Successor string `json:"successor,omitzero"`
	// OutOfTurn is as in Order.
	OutOfTurn bool `json:"out_of_turn,omitzero"`
	// These describe the order's mined transaction, as in Order. They are provisional while the state is Included.
	ChainID      uint64        `json:"chain_id,omitzero"`
	TxHash       common.Hash   `json:"tx_hash,omitzero"`
	BlockNumber  uint64        `json:"block_number,omitzero" jsonschema_extras:"x-bigint=true"`
	BlockHash    common.Hash   `json:"block_hash,omitzero"`
	GasUsed      uint64        `json:"gas_used,omitzero" jsonschema_extras:"x-bigint=true"`
	FeePaid      Amount        `json:"fee_paid,omitzero"`
	UpdateFee    Amount        `json:"update_fee,omitzero"`
	RevertReason string        `json:"revert_reason,omitzero"`
	RevertData   hexutil.Bytes `json:"revert_data,omitzero"`
	// FeeIncomplete is as in Order.
	FeeIncomplete bool `json:"fee_incomplete,omitzero"`
	// Cursor resumes the stream after this event.
	Cursor string `json:"cursor"`
}
