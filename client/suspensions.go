package client

import (
	"context"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// SuspendInput says which of a chain's orders are not to be signed. It covers them all, unless Contract, Selector or Prefix narrows it.
type SuspendInput struct {
	// Name is up to 24 lower-case letters, digits or hyphens.
	Name    string `json:"name" jsonschema:"required"`
	ChainID uint64 `json:"chain_id" jsonschema:"required,minimum=1"`
	// Contract is the address that the orders call.
	Contract *common.Address `json:"contract,omitzero"`
	// Selector is the four bytes with which their data starts.
	Selector hexutil.Bytes `json:"selector,omitzero" jsonschema:"maxLength=10"`
	// Prefix is the start of their keys.
	Prefix string `json:"prefix,omitzero" jsonschema:"format=name"`
}

// Suspension is one that is in force, as the shards that answer have it.
type Suspension struct {
	Name     string         `json:"name"`
	ChainID  uint64         `json:"chain_id"`
	Contract common.Address `json:"contract,omitzero"`
	Selector hexutil.Bytes  `json:"selector,omitzero"`
	Prefix   string         `json:"prefix,omitzero"`
	Set      *Change        `json:"set"`
	// SetIn tells it from another of its name, in each shard. It is 0 for a shard that lacks it, or does not answer.
	SetIn []uint64 `json:"set_in"`
	// Lifting means that it ends once its orders are cancelled.
	Lifting bool `json:"lifting,omitzero"`
	// Trouble names a shard whose orders it may not hold.
	Trouble string `json:"trouble,omitzero"`
	// Stopped counts its orders. Only GET /v1/suspensions gives it.
	Stopped *Stopped `json:"stopped,omitzero"`
}

// Stopped counts the open orders that a suspension has kept back, but for watches' runs.
type Stopped struct {
	// WouldHaveGone are those that a lift can cancel: the Passed ones, and those that are due and have no verdict.
	WouldHaveGone int `json:"would_have_gone"`
	// Passed have passed a check since it was set.
	Passed int `json:"passed"`
	// Failing are due, and their checks have only failed. Any lift releases them.
	Failing int `json:"failing"`
}

// SuspensionList is the reply of GET /v1/suspensions.
type SuspensionList struct {
	Suspensions []Suspension `json:"suspensions"`
}

// Rehearsal is when an order's check first passed under its latest suspension.
type Rehearsal struct {
	At          time.Time `json:"at"`
	BlockNumber uint64    `json:"block_number" jsonschema_extras:"x-bigint=true"`
}

// LiftInput is the body of POST /v1/suspensions/lift.
type LiftInput struct {
	Name string `json:"name" jsonschema:"required"`
	// SetIn is the suspension's, so that a copy of this request that is delayed lifts no later one.
	SetIn []uint64 `json:"set_in" jsonschema:"required,maxItems=1024"`
	// Orders says what becomes of those that would have gone. Another keeper may have made their trades.
	Orders string `json:"orders" jsonschema:"required,enum=release,enum=cancel"`
}

// What a lift does with the orders that would have gone.
const (
	LiftReleases = "release"
	LiftCancels  = "cancel"
)

// Suspensions returns those in force, with their counts.
func (c *Client) Suspensions(ctx context.Context) (*SuspensionList, error) {
	return read[SuspensionList](ctx, c, request{path: "/v1/suspensions"})
}

// Suspend needs an admin token, and is safe to repeat. Once it has succeeded, no order that it covers gets a try. Those that are signed finish.
func (c *Client) Suspend(ctx context.Context, input SuspendInput) (*SuspensionList, error) {
	return change[SuspensionList](ctx, c, http.MethodPost, "/v1/suspensions/add", input)
}

// Lift needs an admin token, and is safe to repeat. It returns the suspensions that are left.
func (c *Client) Lift(ctx context.Context, input LiftInput) (*SuspensionList, error) {
	return change[SuspensionList](ctx, c, http.MethodPost, "/v1/suspensions/lift", input)
}
