package simchain

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"
)

// Faults are the standing faults of a whole chain. The zero value is a healthy chain.
type Faults struct {
	// Send applies at every endpoint that has no send faults of its own.
	Send SendFaults `json:"send,omitzero" toml:"send,omitempty"`
	// Halt stops making blocks. Control.Mine still makes them.
	Halt bool `json:"halt,omitempty" toml:"halt,omitempty"`
	// HaltInclusion makes only empty blocks.
	HaltInclusion bool `json:"halt_inclusion,omitempty" toml:"halt_inclusion,omitempty"`
	// GasLimit replaces the block gas limit.
	GasLimit uint64 `json:"gas_limit,omitempty" toml:"gas_limit,omitempty"`
	// ExtraGas adds to Config.ExtraGas.
	ExtraGas uint64 `json:"extra_gas,omitempty" toml:"extra_gas,omitempty"`
	// FeeSpike starts when it is set or changed.
	FeeSpike FeeSpike `json:"fee_spike,omitzero" toml:"fee_spike,omitempty"`
	// SuggestedFeeFactor multiplies eth_gasPrice and eth_maxPriorityFeePerGas.
	SuggestedFeeFactor float64 `json:"suggested_fee_factor,omitempty" toml:"suggested_fee_factor,omitempty"`
	// Winner picks which attempt at a nonce is mined.
	Winner Winner `json:"winner,omitempty" toml:"winner,omitempty"`
	// Reorg happens every ReorgEvery.
	ReorgEvery Duration `json:"reorg_every,omitempty" toml:"reorg_every,omitempty"`
	Reorg      Reorg    `json:"reorg,omitzero" toml:"reorg,omitempty"`
}

// SendFaults are chances, from 0 to 1, drawn for each eth_sendRawTransaction, also inside a batch. At most one
// befalls a send. A hang withholds the reply to the whole batch, whose other sends still land.
type SendFaults struct {
	HangLanded  float64 `json:"hang_landed,omitempty" toml:"hang_landed,omitempty"`
	HangLost    float64 `json:"hang_lost,omitempty" toml:"hang_lost,omitempty"`
	ErrorLanded float64 `json:"error_landed,omitempty" toml:"error_landed,omitempty"`
	ErrorLost   float64 `json:"error_lost,omitempty" toml:"error_lost,omitempty"`
	// Drop answers with the hash and keeps nothing.
	Drop float64 `json:"drop,omitempty" toml:"drop,omitempty"`
	// DropKnown also answers "already known" to those bytes from then on, and still keeps nothing.
	DropKnown float64 `json:"drop_known,omitempty" toml:"drop_known,omitempty"`
	// HangFor is how long a hang lasts before the connection is cut. The default is 30 s.
	HangFor Duration `json:"hang_for,omitempty" toml:"hang_for,omitempty"`
}

// FeeSpike multiplies the lowest base fee and the tip floor, by the same ratio each block until Ramp has passed.
// It ends Hold after that, or when it is cleared if Hold is 0. The base fee then falls as EIP-1559 lets it.
type FeeSpike struct {
	BaseFeeFactor  float64  `json:"base_fee_factor,omitempty" toml:"base_fee_factor,omitempty"`
	TipFloorFactor float64  `json:"tip_floor_factor,omitempty" toml:"tip_floor_factor,omitempty"`
	Ramp           Duration `json:"ramp,omitempty" toml:"ramp,omitempty"`
	Hold           Duration `json:"hold,omitempty" toml:"hold,omitempty"`
}

// Winner picks among all the valid transactions lately received for one nonce, even replaced, dropped and refused
// ones: some other node may have kept them.
type Winner string

// The winners.
const (
	WinnerPooled Winner = ""       // the one in the pool, or in the orphaned block
	WinnerFirst  Winner = "first"  // the first to arrive
	WinnerLast   Winner = "last"   // the last to arrive
	WinnerRandom Winner = "random" // any
)

// Orphans says what a reorg does with the transactions of the blocks that it orphans.
type Orphans string

// The fates of orphaned transactions.
const (
	OrphansRemined   Orphans = ""        // mined again in the new branch
	OrphansReordered Orphans = "reorder" // mined again, with the senders shuffled
	OrphansRepooled  Orphans = "repool"  // back in the pool, to be mined later
	OrphansForgotten Orphans = "forget"  // gone, until someone sends them again
	OrphansMixed     Orphans = "mixed"   // each sender's are reordered, repooled or forgotten, at random
)

// Reorg replaces the last Depth blocks with Depth+1 others. It may go deeper than finality, up to the oldest state.
type Reorg struct {
	Depth   uint64  `json:"depth,omitempty" toml:"depth,omitempty"`
	Orphans Orphans `json:"orphans,omitempty" toml:"orphans,omitempty"`
	Winner  Winner  `json:"winner,omitempty" toml:"winner,omitempty"`
	// First are mined at the start of the new branch, such as a price that makes an orphaned order revert.
	First []Outside `json:"first,omitempty" toml:"first,omitempty"`
}

// EndpointFaults are the standing faults of one endpoint. The zero value is a healthy endpoint.
type EndpointFaults struct {
	// Down resets every connection, open or new.
	Down bool `json:"down,omitempty" toml:"down,omitempty"`
	// Paused stalls requests, replies and subscriptions. Stalled requests run when it ends, as in a stopped process.
	Paused bool `json:"paused,omitempty" toml:"paused,omitempty"`
	// Delay is added to each round trip, half each way.
	Delay Duration `json:"delay,omitempty" toml:"delay,omitempty"`
	// Tail is added to a request with the chance TailChance.
	Tail       Duration `json:"tail,omitempty" toml:"tail,omitempty"`
	TailChance float64  `json:"tail_chance,omitempty" toml:"tail_chance,omitempty"`
	// GasPerSecond is the pace at which calls, estimates and simulations run: each of them, and all together.
	GasPerSecond float64 `json:"gas_per_second,omitempty" toml:"gas_per_second,omitempty"`
	// GasCap, unless zero, is the gas to which calls and simulations are cut in silence, as by geth's --rpc.gascap. It is otherwise 50,000,000.
	GasCap uint64 `json:"gas_cap,omitempty" toml:"gas_cap,omitempty"`
	// RateLimit is the calls a second, counting each in a batch, beyond which requests get HTTP 429.
	RateLimit float64 `json:"rate_limit,omitempty" toml:"rate_limit,omitempty"`
	// WeightedLimit is the units a second beyond which calls are refused one by one, under HTTP 200. See Weight.
	WeightedLimit float64 `json:"weighted_limit,omitempty" toml:"weighted_limit,omitempty"`
	// SendUnits replaces the weight of a send.
	SendUnits int `json:"send_units,omitempty" toml:"send_units,omitempty"`
	// Lag hides this many of the latest blocks.
	Lag uint64 `json:"lag,omitempty" toml:"lag,omitempty"`
	// LagVaries gives each request its own lag from 0 to Lag, as a load balancer does.
	LagVaries bool `json:"lag_varies,omitempty" toml:"lag_varies,omitempty"`
	// SeparatePool shows only the waiting transactions that were sent to this endpoint.
	SeparatePool bool `json:"separate_pool,omitempty" toml:"separate_pool,omitempty"`
	// NullReceipts is the chance that a lookup of a receipt, or of a block's receipts, returns null.
	NullReceipts float64 `json:"null_receipts,omitempty" toml:"null_receipts,omitempty"`
	// Indexing answers those lookups with "transaction indexing is in progress".
	Indexing bool `json:"indexing,omitempty" toml:"indexing,omitempty"`
	// ShuffleBatches returns a batch's replies in random order.
	ShuffleBatches bool `json:"shuffle_batches,omitempty" toml:"shuffle_batches,omitempty"`
	// PartialBatches is the chance that a batch runs only its first few calls, and answers only some of those.
	PartialBatches float64 `json:"partial_batches,omitempty" toml:"partial_batches,omitempty"`
	// BatchLimit and StateBlocks lower the chain's settings of the same names.
	BatchLimit  int        `json:"batch_limit,omitempty" toml:"batch_limit,omitempty"`
	StateBlocks uint64     `json:"state_blocks,omitempty" toml:"state_blocks,omitempty"`
	Send        SendFaults `json:"send,omitzero" toml:"send,omitempty"`
	// FinalStuck keeps "finalized" and "safe" where they were.
	FinalStuck bool `json:"final_stuck,omitempty" toml:"final_stuck,omitempty"`
	// SuggestedTip replaces the tip in eth_maxPriorityFeePerGas, eth_gasPrice and eth_feeHistory.
	SuggestedTip uint64 `json:"suggested_tip,omitempty" toml:"suggested_tip,omitempty"`
	// Dialect makes it differ from geth as some honest nodes do.
	Dialect Dialect `json:"dialect,omitempty" toml:"dialect,omitempty"`
	// LogRange, unless zero, is the most blocks that one eth_getLogs may cover.
	LogRange uint64 `json:"log_range,omitempty" toml:"log_range,omitempty"`
	// DropLogs makes eth_getLogs find nothing. InventLogs gives each log that it finds a twin, whose indexed arguments are false.
	DropLogs   bool `json:"drop_logs,omitempty" toml:"drop_logs,omitempty"`
	InventLogs bool `json:"invent_logs,omitempty" toml:"invent_logs,omitempty"`
	// Lie makes some of its answers wrong.
	Lie Lie `json:"lie,omitempty" toml:"lie,omitempty"`
}

// MayDelayBlocks reports whether the endpoint may be late to serve a new block, or its state.
func (f EndpointFaults) MayDelayBlocks() bool {
	return f != EndpointFaults{
		SeparatePool: f.SeparatePool, NullReceipts: f.NullReceipts, Indexing: f.Indexing, ShuffleBatches: f.ShuffleBatches,
		Send: f.Send, FinalStuck: f.FinalStuck, SuggestedTip: f.SuggestedTip,
	}
}

// Hold keeps one nonce of one sender, and so all behind it, from being includable.
type Hold struct {
	Sender common.Address `json:"sender"`
	// Nonce defaults to the first that the pool has not yet got.
	Nonce *uint64 `json:"nonce,omitempty"`
	// OutbidPercent, unless 0, also ends the hold when an attempt pays that much more than the first, in tip and cap.
	OutbidPercent uint64 `json:"outbid_percent,omitempty"`
	// Calls, unless 0, shuns the calls at that many nonces from Nonce on, and lets no-ops through.
	Calls uint64 `json:"calls,omitempty"`
}

// Drop acknowledges and forgets one sender's next new nonce.
type Drop struct {
	Sender common.Address `json:"sender"`
	// Times is how many sends of that nonce are dropped. The default is 1.
	Times int `json:"times,omitempty"`
	// StillKnown answers "already known" to the dropped bytes from then on, and still keeps nothing.
	StillKnown bool `json:"still_known,omitempty"`
}

// Faucet is an address that is rich at genesis. Only an Outside transaction can come from it.
var Faucet = common.HexToAddress("0x00000000000000000000000000000000000fa0ce")

// Outside is a transaction that bypasses the pool: either Raw, or a call that the chain makes in From's name, at
// From's next mined nonce, with a signature that does not recover to From.
type Outside struct {
	Raw hexutil.Bytes `json:"raw,omitempty" toml:"raw,omitempty"`
	// From defaults to Faucet.
	From common.Address `json:"from,omitzero" toml:"from,omitempty"`
	To   common.Address `json:"to,omitzero" toml:"to,omitempty"`
	Data hexutil.Bytes  `json:"data,omitempty" toml:"data,omitempty"`
	// InSlot puts it first in the next block that the chain makes anyway, and waits for that.
	InSlot bool `json:"in_slot,omitempty" toml:"in_slot,omitempty"`
}

// maxFactor bounds the fee multipliers.
const maxFactor = 1e6

func (f Faults) validate(cfg Config) error {
	spike := f.FeeSpike
	err := errors.Join(
		f.Send.validate(), f.Winner.validate(),
		within(maxFactor, "fee factors", spike.BaseFeeFactor, spike.TipFloorFactor, f.SuggestedFeeFactor),
		require(min(spike.Ramp, spike.Hold, f.ReorgEvery) >= 0, "durations must not be negative"),
		require(f.GasLimit == 0 || f.GasLimit >= params.MinGasLimit, "a fault's gas_limit must be at least 5000"),
		require(f.ExtraGas <= params.MaxTxGas, "a fault's extra_gas must fit in a transaction"),
	)
	if f.ReorgEvery > 0 {
		err = errors.Join(err, f.Reorg.validate(),
			require(f.Reorg.Depth < cfg.StateBlocks, "a reorg's depth must be less than state_blocks"),
			require(len(f.Reorg.First) == 0, "only a single reorg can have first transactions"))
	}
	return err
}

func (f SendFaults) validate() error {
	const roundingSlack = 1e-9
	sum := f.HangLanded + f.HangLost + f.ErrorLanded + f.ErrorLost + f.Drop + f.DropKnown
	return errors.Join(
		within(1, "the chances of send faults", f.HangLanded, f.HangLost, f.ErrorLanded, f.ErrorLost, f.Drop, f.DropKnown),
		require(sum <= 1+roundingSlack, "the chances of send faults must add up to at most 1"),
		require(f.HangFor >= 0, "hang_for must not be negative"),
	)
}

func (f EndpointFaults) validate() error {
	return errors.Join(
		f.Send.validate(), f.Lie.validate(), f.Dialect.validate(),
		require(f.SuggestedTip <= maxPrice, "suggested_tip must be at most 10^15 wei"),
		require(f.Lag <= math.MaxUint32, "lag is too great"),
		within(1, "null_receipts, partial_batches and tail_chance", f.NullReceipts, f.PartialBatches, f.TailChance),
		within(heaviest, "send_units", float64(f.SendUnits)),
		require(f.Tail >= 0 && (f.GasPerSecond == 0 || f.GasPerSecond >= 1), "tail must not be negative, nor gas_per_second under 1"),
		require(f.Delay >= 0 && f.RateLimit >= 0 && f.WeightedLimit >= 0 && f.BatchLimit >= 0, "delay, rate_limit, weighted_limit and batch_limit must not be negative"),
	)
}

func (r Reorg) validate() error {
	known := slices.Contains([]Orphans{OrphansRemined, OrphansReordered, OrphansRepooled, OrphansForgotten, OrphansMixed}, r.Orphans)
	return errors.Join(
		require(r.Depth > 0, "a reorg's depth must be at least 1"),
		require(known, fmt.Sprintf("orphans is %q: use reorder, repool, forget or mixed, or leave it out to mine them again", r.Orphans)),
		r.Winner.validate(),
	)
}

func (w Winner) validate() error {
	known := slices.Contains([]Winner{WinnerPooled, WinnerFirst, WinnerLast, WinnerRandom}, w)
	return require(known, fmt.Sprintf("winner is %q: use first, last or random, or leave it out", w))
}

func within(limit float64, name string, values ...float64) error {
	return require(slices.Min(values) >= 0 && slices.Max(values) <= limit, fmt.Sprintf("%s must be from 0 to %.0f", name, limit))
}
