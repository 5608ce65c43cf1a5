package simchain

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// DefaultOrderRate is how many orders a second fill a default chain's blocks.
const DefaultOrderRate = 5000

// Config describes one chain. Start from Default or Defaults: zero values are not filled in. Prices are in wei.
type Config struct {
	ChainID uint64 `json:"chain_id" toml:"chain_id"`
	// Seed drives every random choice: faults, inclusion delays and reorgs.
	Seed      uint64   `json:"seed" toml:"seed"`
	BlockTime Duration `json:"block_time" toml:"block_time"`
	// NoEmptyBlocks makes a block only when there is a transaction to put in it.
	NoEmptyBlocks bool `json:"no_empty_blocks" toml:"no_empty_blocks"`
	// FinalityDepth is how far "finalized" trails the head. "safe" trails by half as much.
	FinalityDepth uint64 `json:"finality_depth" toml:"finality_depth"`
	// StateBlocks is how many of the latest blocks keep their state.
	StateBlocks uint64 `json:"state_blocks" toml:"state_blocks"`
	// InclusionBlocks spreads inclusion over the next 1 to this many blocks.
	InclusionBlocks uint64 `json:"inclusion_blocks" toml:"inclusion_blocks"`

	// GasLimit is a block's gas. The base fee rises while blocks are more than half full.
	GasLimit uint64 `json:"gas_limit" toml:"gas_limit"`
	// ExtraGas is charged to every transaction, as a rollup charges for its data.
	ExtraGas uint64 `json:"extra_gas" toml:"extra_gas"`
	// BaseFee is the first base fee and the lowest.
	BaseFee uint64 `json:"base_fee" toml:"base_fee"`
	// TipFloor is the lowest effective tip that is mined.
	TipFloor uint64 `json:"tip_floor" toml:"tip_floor"`
	// L1FeePerByte is taken from a sender's balance for each byte of a transaction, beside its gas.
	L1FeePerByte uint64     `json:"l1_fee_per_byte,omitempty" toml:"l1_fee_per_byte,omitempty"`
	Pool         PoolConfig `json:"pool" toml:"pool"`

	// Model names the rules in package market by which blocks are filled and priced, and Market the other users'
	// demand. Without one the chain has no other users, and Ethereum's fee rule.
	Model  string      `json:"model,omitempty" toml:"model,omitempty"`
	Market market.Spec `json:"market,omitzero" toml:"market,omitempty"`

	// Fund lists the addresses that hold FundCoins whole coins at genesis.
	Fund      []common.Address `json:"fund" toml:"fund"`
	FundCoins uint64           `json:"fund_coins" toml:"fund_coins"`
	// Accounts exist from genesis, each with its first nonce used.
	Accounts []Account `json:"accounts,omitempty" toml:"account,omitempty"`

	// Fsync syncs each block, so that it survives a loss of power as well as a kill.
	Fsync bool `json:"fsync" toml:"fsync"`
	// BatchLimit is the most calls in one JSON-RPC batch.
	BatchLimit int `json:"batch_limit" toml:"batch_limit"`
	// Control is the host:port of an endpoint that no fault touches. It also serves health and metrics.
	Control   string           `json:"control" toml:"control"`
	Endpoints []EndpointConfig `json:"endpoints" toml:"endpoints"`
	// Faults are on from the start.
	Faults Faults `json:"faults,omitzero" toml:"faults,omitempty"`
}

// Account is an address with its runtime code and its storage.
type Account struct {
	Address common.Address              `json:"address" toml:"address"`
	Code    hexutil.Bytes               `json:"code,omitempty" toml:"code,omitempty"`
	Storage map[common.Hash]common.Hash `json:"storage,omitempty" toml:"storage,omitempty"`
}

// PoolConfig sets the rules for transactions that wait.
type PoolConfig struct {
	// Size is the most transactions with no gap ahead of them.
	Size int `json:"size" toml:"size"`
	// PerSender, unless it is 0, is the most of those from one sender. The rest are acknowledged and dropped.
	PerSender int `json:"per_sender,omitempty" toml:"per_sender,omitempty"`
	// Private hides the pool: the pending nonce is the mined one, and no waiting transaction is found by its hash.
	Private bool `json:"private,omitempty" toml:"private,omitempty"`
	// Gapped and GappedPerSender bound the transactions behind a gap.
	Gapped          int `json:"gapped" toml:"gapped"`
	GappedPerSender int `json:"gapped_per_sender" toml:"gapped_per_sender"`
	// Sequencer allows no replacement and refuses low fees at once. It leaves a send behind a gap unanswered until
	// the gap closes, and refuses it after GapWait.
	Sequencer bool     `json:"sequencer" toml:"sequencer"`
	GapWait   Duration `json:"gap_wait" toml:"gap_wait"`
	// Auction has a sequencer go by tip after all, and take a replacement that pays a tenth more.
	Auction bool `json:"auction,omitempty" toml:"auction,omitempty"`
	// Answer is when a sequencer answers a send.
	Answer Answer `json:"answer,omitempty" toml:"answer,omitempty"`
}

// EndpointConfig describes one RPC endpoint, which serves HTTP and WebSocket on one port.
type EndpointConfig struct {
	// Listen is a host:port. Port 0 takes a free one.
	Listen string `json:"listen" toml:"listen"`
	// Relay makes it a private relay. See relay.go.
	Relay  bool           `json:"relay,omitempty" toml:"relay,omitempty"`
	Faults EndpointFaults `json:"faults,omitzero" toml:"faults,omitempty"`
}

// Duration is a time.Duration that is written as text, such as "250ms".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// Defaults returns chains 9001, 9002 and 9003, on free loopback ports and with nobody funded.
func Defaults() []Config { return []Config{Default(9001), Default(9002), Default(9003)} }

// Default returns one default chain. 9002 is a sequencer, 9003 is slow, and any other ID behaves as geth does.
func Default(chainID uint64) Config {
	c := Config{
		ChainID: chainID, Seed: chainID, BlockTime: Duration(250 * time.Millisecond),
		FinalityDepth: 8, StateBlocks: 128, InclusionBlocks: 1,
		BaseFee: params.GWei / 10, TipFloor: params.GWei / 1000, FundCoins: 100,
		Pool:       PoolConfig{Size: 5120, Gapped: 1024, GappedPerSender: 64},
		BatchLimit: 1000, Control: anyPort, Endpoints: []EndpointConfig{{Listen: anyPort}, {Listen: anyPort}},
	}
	switch chainID {
	case 9002:
		c.ExtraGas = 3000
		c.Pool.Sequencer, c.Pool.GapWait, c.Pool.GappedPerSender = true, Duration(time.Second), c.Pool.Gapped
	case 9003:
		c.BlockTime, c.InclusionBlocks, c.Pool.Size = Duration(time.Second), 3, 20_000
	}
	c.GasLimit = uint64(DefaultOrderRate * perps.OrderGas * time.Duration(c.BlockTime).Seconds())
	return c
}

const anyPort = "127.0.0.1:0"

// WithSpareEndpoint gives a chain a third endpoint, so that orders go on while one is out.
func (c Config) WithSpareEndpoint() Config {
	c.Endpoints = append(slices.Clip(c.Endpoints), EndpointConfig{Listen: anyPort})
	return c
}

// SizedFor scales a default chain's blocks and pool to fit more orders a second. It never shrinks them.
// A default chain fits five times its standard load, so the same slack under 10,000 orders/s is SizedFor(50_000).
func (c Config) SizedFor(ordersPerSecond int) Config {
	scale := max(1, float64(ordersPerSecond)/DefaultOrderRate)
	c.GasLimit = uint64(float64(c.GasLimit) * scale)
	c.Pool.Size = int(float64(c.Pool.Size) * scale)
	c.Pool.Gapped = int(float64(c.Pool.Gapped) * scale)
	return c
}

// Validate names every setting that the chain cannot run with.
func (c Config) Validate() error {
	err := errors.Join(
		require(c.ChainID > 0, "chain_id must be set"),
		require(c.BlockTime >= Duration(time.Millisecond), "block_time must be at least 1ms"),
		require(c.StateBlocks > c.FinalityDepth, "state_blocks must exceed finality_depth"),
		require(c.InclusionBlocks > 0, "inclusion_blocks must be at least 1"),
		require(c.GasLimit >= params.TxGas+c.ExtraGas, "gas_limit must fit one transfer"),
		require((c.BaseFee > 0 || c.Model == market.BSC.Name) && c.BaseFee <= maxPrice, "base_fee must be from 1 to 10^15 wei"),
		require(c.TipFloor <= maxPrice, "tip_floor must be at most 10^15 wei"),
		require(c.Pool.Size > 0, "pool.size must be at least 1"),
		require(c.Pool.Gapped >= 0 && c.Pool.PerSender >= 0 && c.Pool.GappedPerSender >= 0 && c.Pool.GapWait >= 0, "pool limits must not be negative"),
		require(c.Pool.Answer == AnswerQueued || c.Pool.Sequencer && (c.Pool.Answer == AnswerMined || c.Pool.Answer == AnswerAtOnce),
			"pool.answer is for a sequencer: use mined or at-once, or leave it out"),
		require(c.L1FeePerByte <= maxL1FeePerByte, "l1_fee_per_byte must be at most 10^13 wei"),
		require(c.Model == c.Rules().Name, fmt.Sprintf("model is %q: use ethereum, base, arbitrum or 9001-cut, or leave it out", c.Model)),
		require(c.Model != "" || c.Market == market.Spec{}, "a market needs a model"),
		c.Market.Validate(),
		require(c.BatchLimit > 0, "batch_limit must be at least 1"),
		require(c.Control != "", "control must be a host:port"),
		require(len(c.Endpoints) > 0 && len(c.Endpoints) <= maxEndpoints, fmt.Sprintf("there must be 1 to %d endpoints", maxEndpoints)),
		c.Faults.validate(c),
	)
	for _, endpoint := range c.Endpoints {
		err = errors.Join(err, require(endpoint.Listen != "", "each endpoint's listen must be a host:port"), endpoint.Faults.validate())
	}
	return err
}

const (
	// maxPrice keeps sums of prices within 64 bits.
	maxPrice = 1e15
	// maxL1FeePerByte does the same for the largest transaction.
	maxL1FeePerByte = 1e13
	// maxEndpoints lets a transaction note in one word which endpoints, the control one too, have seen it.
	maxEndpoints = 63
)

func require(ok bool, otherwise string) error {
	if ok {
		return nil
	}
	return errors.New(otherwise)
}
