package simchain

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
)

// AllEndpoints stands for every endpoint in Control.SetEndpointFaults.
const AllEndpoints = -1

// Status is a chain's condition. Counters start at 0 with each process.
type Status struct {
	ChainID   uint64 `json:"chain_id"`
	Head      uint64 `json:"head"`
	Finalized uint64 `json:"finalized"`
	// BaseFee and TipFloor are those of the next block.
	BaseFee  uint64 `json:"base_fee"`
	TipFloor uint64 `json:"tip_floor"`
	// Pending and Gapped count the pool's transactions without and with a gap ahead.
	Pending   int              `json:"pending"`
	Gapped    int              `json:"gapped"`
	Reorgs    uint64           `json:"reorgs"`
	Faults    Faults           `json:"faults"`
	Holds     []HoldStatus     `json:"holds"`
	Endpoints []EndpointStatus `json:"endpoints"`
	// Calls counts the calls that the endpoints ran, by method. The control endpoint's are left out.
	Calls map[string]uint64 `json:"calls"`
	// Rechecked counts the orders whose call was simulated on more than one block. Without a model it is estimated from a sample.
	Rechecked int `json:"rechecked,omitempty"`
	// Market is set on a model chain.
	Market *MarketStatus `json:"market,omitempty"`
}

// MarketStatus says where a model chain is in its market.
type MarketStatus struct {
	// Spec has what the seed drew filled in.
	Spec market.Spec `json:"spec"`
	// Slot is the next. Slot s is due s block times after ZeroAt, which is in Unix nanoseconds. Only Control.Mine moves it.
	Slot   int   `json:"slot"`
	ZeroAt int64 `json:"zero_at"`
}

// HoldStatus describes a sender's latest hold. Times are Unix nanoseconds, and 0 until they come.
type HoldStatus struct {
	Sender common.Address `json:"sender"`
	Nonce  uint64         `json:"nonce"`
	// StuckAt is when the hold first caught a transaction.
	StuckAt int64 `json:"stuck_at"`
	EndedAt int64 `json:"ended_at"`
}

// EndpointStatus is one endpoint's condition.
type EndpointStatus struct {
	URL    string         `json:"url"`
	Faults EndpointFaults `json:"faults"`
	// Requests counts HTTP requests and WebSocket messages, so a batch is one.
	Requests uint64            `json:"requests"`
	Calls    map[string]uint64 `json:"calls"`
	// Refused counts the calls that a rate limit refused, which are not among Calls.
	Refused uint64 `json:"refused"`
}

// Control calls a chain's sim_* methods. They work on the control endpoint always, and on any other unless it is down.
type Control struct{ client *rpc.Client }

// NewControl returns a client for the endpoint at an HTTP URL. It connects on each use and needs no closing.
func NewControl(url string) (*Control, error) {
	client, err := rpc.DialHTTP(url)
	if err != nil {
		return nil, err
	}
	return &Control{client: client}, nil
}

func ask[T any](ctx context.Context, c *Control, method string, args ...any) (result T, err error) {
	err = c.client.CallContext(ctx, &result, method, args...)
	return result, err
}

// Status reports the chain's condition.
func (c *Control) Status(ctx context.Context) (Status, error) {
	return ask[Status](ctx, c, "sim_status")
}

// SetFaults replaces the chain's standing faults.
func (c *Control) SetFaults(ctx context.Context, faults Faults) error {
	return c.client.CallContext(ctx, nil, "sim_setFaults", faults)
}

// SetMarket starts a model chain's market afresh. The next slot is -spec.Lead, and the base fee jumps to the new market's.
func (c *Control) SetMarket(ctx context.Context, spec market.Spec) (MarketStatus, error) {
	return ask[MarketStatus](ctx, c, "sim_setMarket", spec)
}

// SetEndpointFaults replaces the standing faults of one endpoint, counted from 0, or of AllEndpoints.
func (c *Control) SetEndpointFaults(ctx context.Context, endpoint int, faults EndpointFaults) error {
	return c.client.CallContext(ctx, nil, "sim_setEndpointFaults", endpoint, faults)
}

// Heal ends every standing fault, hold and drop. It undoes nothing that is in a block.
func (c *Control) Heal(ctx context.Context) error { return c.client.CallContext(ctx, nil, "sim_heal") }

// Hold starts a hold, in place of any that the sender has, and returns the nonce held.
func (c *Control) Hold(ctx context.Context, hold Hold) (uint64, error) {
	return ask[uint64](ctx, c, "sim_hold", hold)
}

// Release ends a sender's hold or drop.
func (c *Control) Release(ctx context.Context, sender common.Address) error {
	return c.client.CallContext(ctx, nil, "sim_release", sender)
}

// Drop arms a drop and returns the nonce that will be dropped.
func (c *Control) Drop(ctx context.Context, drop Drop) (uint64, error) {
	return ask[uint64](ctx, c, "sim_drop", drop)
}

// EmptyPool forgets every waiting transaction, and returns how many there were.
func (c *Control) EmptyPool(ctx context.Context) (int, error) {
	return ask[int](ctx, c, "sim_emptyPool")
}

// Mine makes blocks at once, even on a halted chain, and returns the head's number.
func (c *Control) Mine(ctx context.Context, blocks int) (uint64, error) {
	return ask[uint64](ctx, c, "sim_mine", blocks)
}

// Reorg reorganises the chain once, and returns the head's number.
func (c *Control) Reorg(ctx context.Context, reorg Reorg) (uint64, error) {
	return ask[uint64](ctx, c, "sim_reorg", reorg)
}

// MineOutside mines a transaction, and returns its hash. Unless tx.InSlot, it does so at once, in a block of its own.
func (c *Control) MineOutside(ctx context.Context, tx Outside) (common.Hash, error) {
	return ask[common.Hash](ctx, c, "sim_mineOutside", tx)
}

// SetBalance drains or funds an address at once, in a block of its own, and returns the balance that it had.
func (c *Control) SetBalance(ctx context.Context, address common.Address, wei *big.Int) (*big.Int, error) {
	before, err := ask[*hexutil.Big](ctx, c, "sim_setBalance", address, (*hexutil.Big)(wei))
	return before.ToInt(), err
}

// Delegate acts as a third party's EIP-7702 authorization, at once and in a block of its own: it uses up a nonce of
// address with no transaction from it, and returns that nonce. While delegated, an address may have one transaction
// in the pool, and others are acknowledged and dropped.
// A zero target uses up a nonce and leaves the address undelegated.
func (c *Control) Delegate(ctx context.Context, address, target common.Address) (uint64, error) {
	return ask[uint64](ctx, c, "sim_delegate", address, target)
}
