package client

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// Mode is an operator's setting for a lane or a chain.
type Mode string

// The modes.
const (
	Active Mode = "active"
	// Draining opens no new slots.
	Draining Mode = "draining"
	// Paused signs only no-ops.
	Paused Mode = "paused"
)

// Settings are what an operator sets on a lane or a chain. A change leaves empty fields alone.
type Settings struct {
	// Mode, in a change, also clears a halt unless it is Paused. That needs a Version.
	Mode Mode `json:"mode,omitzero"`
	// FeeCeiling limits calls, in wei per gas. It can only lower the configured ceiling, and 0 removes it.
	FeeCeiling Amount `json:"fee_ceiling,omitzero" jsonschema:"format=uint64"`
	// NoopFeeCeiling does the same for no-ops.
	NoopFeeCeiling Amount `json:"noop_fee_ceiling,omitzero" jsonschema:"format=uint64"`
	// Version changes with each change and each halt. A change that gives one is made only if it is still current.
	Version string `json:"settings_version,omitzero" jsonschema:"format=settings-version"`
}

// Change records the token that last changed some settings.
type Change struct {
	By string    `json:"by"`
	At time.Time `json:"at"`
	// ModeBy is the token that last paused, drained or resumed it. A later change of a ceiling leaves that as it is.
	ModeBy string `json:"mode_by,omitzero"`
	// ModeAt is when it did so.
	ModeAt time.Time `json:"mode_at,omitzero"`
}

const (
	// Healthy is the Health of a lane or chain that takes new orders, and of a cluster with nothing to mend.
	Healthy = "healthy"
	// Degraded is the Health of any other cluster.
	Degraded = "degraded"
)

// Warning is a fault that an operator should mend.
type Warning struct {
	// Kind is from an open set.
	Kind string `json:"kind"`
	// Urgent means that orders wait, or could be lost, until someone acts.
	Urgent bool `json:"urgent"`
	// Node, ChainID and Signer say where the fault is, if it is in one place.
	Node    string         `json:"node,omitzero"`
	ChainID uint64         `json:"chain_id,omitzero"`
	Signer  common.Address `json:"signer,omitzero"`
	// Detail is what was found. Why and Advice say what the kind means, and what to do about it.
	Detail string `json:"detail"`
	Why    string `json:"why"`
	Advice string `json:"advice"`
}

// Diagnosis says whether a lane or chain takes new orders.
type Diagnosis struct {
	// Health is Healthy or the cause, from an open set.
	Health string `json:"health"`
	// Why and Advice are sentences for people: what is wrong, and what to do about it.
	Why    string `json:"why,omitzero"`
	Advice string `json:"advice,omitzero"`
	// Detail is what the node that found the cause reported.
	Detail string `json:"detail,omitzero"`
}

// Lane is one signer address on one chain.
type Lane struct {
	ChainID uint64         `json:"chain_id"`
	Signer  common.Address `json:"signer"`
	Shard   int            `json:"shard"`
	// Holder is the executor with the lease, or empty.
	Holder string `json:"holder"`
	Epoch  uint64 `json:"epoch"`
	Settings
	Changed *Change `json:"changed,omitzero"`
	// Halt is why the lane itself is halted, if it is.
	Halt string `json:"halt,omitzero"`
	Diagnosis
	// Unstarted means that it has no journal yet, so that its nonces, but for UsedNonce, are not known.
	Unstarted bool `json:"unstarted,omitzero"`
	// FirstNonce is where the journal starts.
	FirstNonce uint64 `json:"first_nonce"`
	// UsedNonce is the next nonce of a key that was used before its lane. The lane starts once an operator has accepted it.
	UsedNonce uint64 `json:"used_nonce,omitzero"`
	// FinalNonce is the first nonce that is not final.
	FinalNonce uint64 `json:"final_nonce"`
	// MinedNonce is the first nonce that is not mined.
	MinedNonce uint64 `json:"mined_nonce"`
	// NextNonce is the first nonce that is not journaled.
	NextNonce uint64 `json:"next_nonce"`
	// Balance is left out until it has been read, and once the key is retired.
	Balance  Amount    `json:"balance,omitzero"`
	Blocking *Blocking `json:"blocking,omitzero"`
	// LastsMS is how long the balance lasts at its present pace, without top-ups. It is absent while no pace is known.
	LastsMS int64 `json:"lasts_ms,omitzero"`
	// Treasury is present if the key is one.
	Treasury *Treasury `json:"treasury,omitzero"`
}

// Funds is a lane's balance, as Lane has it.
type Funds struct {
	ChainID  uint64         `json:"chain_id"`
	Signer   common.Address `json:"signer"`
	Balance  Amount         `json:"balance,omitzero"`
	LastsMS  int64          `json:"lasts_ms,omitzero"`
	Treasury *Treasury      `json:"treasury,omitzero"`
}

// Treasury is what a treasury key has paid on one chain.
type Treasury struct {
	// Paid is the wei of the top-ups that were signed in the last 24 hours.
	Paid Amount `json:"paid"`
	// DailyCap is its shard's part of the chain's daily_cap.
	DailyCap Amount `json:"daily_cap"`
}

// Blocking is a lane's first unmined slot.
type Blocking struct {
	Nonce uint64 `json:"nonce"`
	Key   string `json:"key" jsonschema:"format=key"`
	// ForMS is how long it has been the first.
	ForMS int64 `json:"for_ms"`
}

// LaneList answers GET /v1/lanes.
type LaneList struct {
	Lanes []Lane `json:"lanes"`
}

// JournalPage answers GET /v1/lanes/{chain_id}/{signer}/journal.
type JournalPage struct {
	// Slots are the orders that hold the lane's nonces, in nonce order.
	Slots []Order `json:"slots"`
	// Next is the "from" of the next page, or null on the last.
	Next *uint64 `json:"next" jsonschema:"nullable"`
}

// Status answers GET /v1/status. Totals cover only the shards that answered.
type Status struct {
	Cluster string `json:"cluster"`
	// Node is the executor that answered.
	Node string    `json:"node"`
	Now  time.Time `json:"now"`
	// Scope is that of the token that asked.
	Scope string `json:"scope,omitzero" jsonschema:"enum=read,enum=submit,enum=admin"`
	// Health is Healthy only while there are no Warnings and no Troubles.
	Health   string    `json:"health" jsonschema:"enum=healthy,enum=degraded"`
	Warnings []Warning `json:"warnings"`
	// Troubles are the shards with no leader, the nodes that are down, and the chains and lanes that take no orders.
	// The kind of a chain's or a lane's is its health. A lane that has been stuck for under 10 s is left out.
	Troubles []Warning `json:"troubles"`
	Shards   []Shard   `json:"shards"`
	// Executors and Signers are healthy if they are connected to some shard's leader.
	Executors []Node  `json:"executors"`
	Signers   []Node  `json:"signers"`
	Chains    []Chain `json:"chains"`
	Counts    Counts  `json:"counts"`
	// History covers the last minutes of the leaders' terms, oldest first.
	History []Second `json:"history"`
	// Funds has each key's balance on each chain, by key.
	Funds       []Funds      `json:"funds,omitzero"`
	Watches     []Watch      `json:"watches,omitzero"`
	Suspensions []Suspension `json:"suspensions,omitzero"`
}

// Shard is one Raft group.
type Shard struct {
	Shard int `json:"shard"`
	// Leader is empty, and Problem says why, if the shard did not answer.
	Leader  string `json:"leader"`
	Problem string `json:"problem,omitzero"`
	Term    uint64 `json:"term"`
	Applied uint64 `json:"applied"`
	// Version is the one at which the shard runs.
	Version uint8   `json:"version,omitzero"`
	Stores  []Store `json:"stores"`
	Counts  Counts  `json:"counts"`
}

// Node is one process.
type Node struct {
	Name    string `json:"name"`
	Healthy bool   `json:"healthy"`
	// Version is the newest that its build knows, if a leader has heard from it.
	Version uint8 `json:"version,omitzero"`
}

// Store is one voter. Without a leader, none is known to be healthy.
type Store struct {
	Node
	Address string `json:"address"`
	// Match is the last log index that the voter is known to hold.
	Match uint64 `json:"match"`
}

// Chain is one chain. It is healthy only while some lane of each shard takes orders. Where shards differ, it shows the least advanced and the least healthy,
// and only those limits that every shard is known to have.
type Chain struct {
	ChainID uint64 `json:"chain_id"`
	Settings
	// ShardModes has each shard's mode, or "unknown" for one that did not answer. It is left out if all have the same.
	ShardModes []string `json:"shard_modes,omitzero"`
	Changed    *Change  `json:"changed,omitzero"`
	// Halt is why the chain is halted, if it is.
	Halt string `json:"halt,omitzero"`
	Diagnosis
	// Followers are the executors that follow the chain, one for each shard that has one.
	Followers  []string `json:"followers"`
	HeadBlock  uint64   `json:"head_block"`
	FinalBlock uint64   `json:"final_block"`
	// Unread means that some shard has yet to read a block of it, so that HeadBlock and FinalBlock are not known.
	Unread bool `json:"unread,omitzero"`
	// Queued is how many due orders are not signed yet.
	Queued int   `json:"queued"`
	Queue  Queue `json:"queue"`
	Fees   Fees  `json:"fees"`
	// Endpoints is what the whole cluster asks of each RPC endpoint. It is left out until the leader is of version 6.
	Endpoints []Endpoint `json:"endpoints,omitzero"`
	// TriggerAgeMS is the age of the oldest reading of a resting trigger. It is left out while there is none.
	TriggerAgeMS int64 `json:"trigger_age_ms,omitzero"`
	// Blocked counts the stops that have fired and cannot run, by cause, the commonest first. Their state is waiting. A token with a prefix is not shown it.
	Blocked []Blocked `json:"blocked,omitzero"`
}

// Blocked is some stops that fail their checks alike.
type Blocked struct {
	// Failure is the latest of one of them.
	Failure
	// To and Selector name the function that they call. They are left out where rarer causes are summed up.
	To       common.Address `json:"to,omitzero"`
	Selector hexutil.Bytes  `json:"selector,omitzero"`
	Stops    int            `json:"stops"`
	// OldestMS is for how long the first of them has been blocked.
	OldestMS int64 `json:"oldest_ms"`
}

// Endpoint is an RPC endpoint's budget, in its units a second.
type Endpoint struct {
	// Endpoint is its place in the chain's rpc, from 0.
	Endpoint int `json:"endpoint"`
	// Limit is left out while none is configured or known. Learnt means that it comes from the endpoint's refusals.
	Limit  float64 `json:"limit,omitzero"`
	Learnt bool    `json:"learnt,omitzero"`
	// Use has each kind of work, in the order in which they are served.
	Use []Work `json:"use"`
}

// Work is what one kind of work takes of an endpoint's budget.
type Work struct {
	// Kind is following, sends, urgent_checks, checks, polls or sweeps.
	Kind  string  `json:"kind"`
	Units float64 `json:"units"`
	// Waits means that it would use more.
	Waits bool `json:"waits,omitzero"`
}

// Queue is a chain's due orders that are not signed yet, in all shards.
type Queue struct {
	Urgent int `json:"urgent"`
	Normal int `json:"normal"`
	Low    int `json:"low"`
	// Forbidden of them wait for the policy, PricedOut for lower fees, and Suspended for a lift.
	Forbidden int `json:"forbidden"`
	PricedOut int `json:"priced_out"`
	Suspended int `json:"suspended,omitzero"`
	// DrainMS is how long the rest should take to be signed. It is 0 while nothing shows that.
	DrainMS int64 `json:"drain_ms"`
}

// Fees is what a chain charges, in wei per gas, and what has been paid on it.
type Fees struct {
	// BaseFee is the newest block's, and OwnFee the part of it that Kestrel's gas has caused. They and Tip are left out until they have been read.
	BaseFee Amount `json:"base_fee,omitzero" jsonschema:"format=uint64"`
	OwnFee  Amount `json:"own_fee,omitzero" jsonschema:"format=uint64"`
	// Tip is what normal orders offer.
	Tip Amount `json:"tip,omitzero" jsonschema:"format=uint64"`
	// Ceiling is the one in force for calls, whether it is configured or set.
	Ceiling Amount `json:"ceiling" jsonschema:"format=uint64"`
	// Spent is the wei that mined transactions have paid in fees, since version 4.
	Spent Amount `json:"spent"`
}

// Counts holds how many orders are in each state.
type Counts struct {
	Waiting   uint64 `json:"waiting"`
	Queued    uint64 `json:"queued"`
	Sent      uint64 `json:"sent"`
	Included  uint64 `json:"included"`
	Confirmed uint64 `json:"confirmed"`
	Failed    uint64 `json:"failed"`
}

// Second counts what happened in one second. The waits run from due to journaled, on the slowest shard.
type Second struct {
	At        time.Time `json:"at"`
	Accepted  int       `json:"accepted"`
	Sent      int       `json:"sent"`
	Confirmed int       `json:"confirmed"`
	Failed    int       `json:"failed"`
	WaitP50MS float64   `json:"wait_p50_ms"`
	WaitP99MS float64   `json:"wait_p99_ms"`
}
