package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// SuspendInput says which of a chain's orders are not to be signed. It covers them all, unless Contract, Function or Prefix narrows it.
type SuspendInput struct {
	// Name is up to 24 lower-case letters, digits or hyphens.
	Name    string `json:"name" jsonschema:"required"`
	ChainID uint64 `json:"chain_id" jsonschema:"required,minimum=1"`
	// Contract is the address that the orders call.
	Contract *common.Address `json:"contract,omitzero"`
	// Function is the one that they call, as a signature such as "liquidate(address)" or as its four bytes in hex.
	Function string `json:"function,omitzero" jsonschema:"format=ascii,maxLength=1024"`
	// Prefix is the start of their keys.
	Prefix string `json:"prefix,omitzero" jsonschema:"format=name"`
	// Ahead sets it for orders that are yet to come. Otherwise it is refused as a slip unless it covers an unsigned order, or has no prefix
	// and the allow list names its contract and function.
	Ahead bool `json:"ahead,omitzero"`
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

// Stopped counts the open orders that a suspension keeps back.
type Stopped struct {
	// Covered are all the unsigned orders that it covers, whether they are due or not.
	Covered int `json:"covered"`
	// Due have been due while suspended, whatever their checks said. A lift that cancels takes them all but the Runs.
	Due int `json:"due"`
	// WouldHaveGone are those of Due that have Passed, or have no verdict.
	WouldHaveGone int `json:"would_have_gone"`
	// Passed have passed a check.
	Passed int `json:"passed"`
	// Runs are those of Due that a watch keeps. No lift cancels them: each goes if its resolver still owes it.
	Runs int `json:"runs"`
	// Failing are those of Due whose checks have only failed.
	Failing int `json:"failing"`
	// Dependents are other orders that would fail with the cancelled ones, since they are `after` them.
	Dependents int `json:"dependents"`
}

// SuspensionList is the reply of GET /v1/suspensions.
type SuspensionList struct {
	Suspensions []Suspension `json:"suspensions"`
	// Silent are the shards that do not answer. The counts lack their orders, and the list any suspension that only they have.
	Silent []int `json:"silent,omitzero"`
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
	// Orders says what becomes of those that have been due. Another keeper may have made their trades.
	Orders string `json:"orders" jsonschema:"required,enum=release,enum=cancel"`
}

// What a lift does with the orders that have been due.
const (
	LiftReleases = "release"
	LiftCancels  = "cancel"
)

// Suspensions returns those in force, with their counts.
func (c *Client) Suspensions(ctx context.Context) (*SuspensionList, error) {
	return read[SuspensionList](ctx, c, request{path: "/v1/suspensions", patience: bulkPatience})
}

// Suspend needs an admin token, and is safe to repeat. Once it has succeeded, no order that it covers gets a try. Those that are signed finish.
// No try of it, however late, undoes a lift that follows its return.
func (c *Client) Suspend(ctx context.Context, input SuspendInput) (*SuspensionList, error) {
	for position, wrote := "0", false; ; wrote = true { // A shard that had no need to refuse the position has made the change.
		var list SuspensionList
		end := c.ask(ctx, http.MethodPost, "/v1/suspensions/add?position="+url.QueryEscape(position), input)
		switch err := end.decode(&list); {
		case err == nil:
			return &list, nil
		case end.answer == nil || end.answer.problem == nil || end.answer.problem.Code != CodeStalePosition:
			return nil, verdict(err, wrote || end.unsure)
		}
		position = end.answer.problem.Position
	}
}

// Lift needs an admin token, and is safe to repeat. It returns the suspensions that are left, among which one that cancels
// many orders is still Lifting. It is ErrConflict if another request has lifted it the other way.
func (c *Client) Lift(ctx context.Context, input LiftInput) (*SuspensionList, error) {
	return change[SuspensionList](ctx, c, http.MethodPost, "/v1/suspensions/lift", input)
}

// Rehearsed yields the orders that a suspension has stopped: the open ones that have been due, and then those that passed a check
// and have since failed. It reads through the whole history. An error is the last item.
func (c *Client) Rehearsed(ctx context.Context, s *Suspension) iter.Seq2[*Order, error] {
	return func(yield func(*Order, error) bool) {
		seen := map[string]bool{} // One that fails meanwhile is in both lists.
		for _, state := range []State{"", Failed} {
			for o, err := range c.List(ctx, Filter{Prefix: s.Prefix, State: state, Suspension: s.Name}) {
				if err != nil {
					yield(nil, err)
					return
				}
				if !seen[o.Key] {
					if seen[o.Key] = true; !yield(o, nil) {
						return
					}
				}
			}
		}
	}
}
