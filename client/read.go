package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// pollTime is how long one executor holds a wait, and so the most that its hanging can cost.
const pollTime = 2 * time.Second

// pageSize is the largest that the API gives. Each page costs the store a checkpoint, whatever its size.
const pageSize = "1000"

func read[T any](ctx context.Context, c *Client, r request) (*T, error) {
	r.method = http.MethodGet
	end := (&call{Client: c}).do(ctx, r)
	var reply T
	if err := end.decode(&reply); err != nil {
		return nil, err
	}
	return &reply, nil
}

// IsNotFound reports whether err says that there is no such order, transaction, lane or chain.
func IsNotFound(err error) bool {
	problem, ok := errors.AsType[*Problem](err)
	return ok && problem.Code == CodeNotFound
}

// Order returns an order as it is now.
func (c *Client) Order(ctx context.Context, key string) (*Order, error) {
	return read[Order](ctx, c, request{path: orderPath(key), keys: []string{key}})
}

// OrderWithLogs is Order with the receipt's logs, if it is mined. They are read from the chain.
func (c *Client) OrderWithLogs(ctx context.Context, key string) (*Order, error) {
	return read[Order](ctx, c, request{path: orderPath(key) + "?include=logs", keys: []string{key}, patience: bulkPatience})
}

// Wait returns an order once it has reached or passed state, or has ended. If ctx ends first, the
// error comes with the order as it was last seen, if it was.
func (c *Client) Wait(ctx context.Context, key string, state State) (*Order, error) {
	progress := []State{Waiting, Queued, Sent, Included, Confirmed, Failed}
	path := fmt.Sprintf("%s?wait=%s&timeout=%s", orderPath(key), url.QueryEscape(string(state)), pollTime)
	var last *Order
	for {
		order, err := read[Order](ctx, c, request{path: path, keys: []string{key}, patience: pollTime})
		if err != nil {
			return last, err
		}
		last = order
		if order.State.Ended() || slices.Index(progress, order.State) >= slices.Index(progress, state) {
			return order, nil
		}
	}
}

// Transaction returns the order that has an attempt with this hash. Of a carrier that is the first member, and its Members lists them all.
func (c *Client) Transaction(ctx context.Context, hash common.Hash) (*Order, error) {
	return read[Order](ctx, c, request{path: "/v1/transactions/" + hash.Hex(), patience: bulkPatience})
}

// Orders yields the open orders whose keys start with prefix, in key order. An error is the last item.
func (c *Client) Orders(ctx context.Context, prefix string) iter.Seq2[*Order, error] {
	return c.List(ctx, Filter{Prefix: prefix})
}

// ErrIncomplete follows the last order of a listing that was made during a recovery.
var ErrIncomplete = errors.New("a recovery is under way, so orders may be missing")

// Filter chooses orders. The zero Filter chooses all that are open.
type Filter struct {
	Prefix string
	State  State
	// Reason chooses the orders that failed for it.
	Reason string
	// Suspension chooses the orders that the suspension of this name has stopped.
	Suspension string
}

// List yields open orders in key order, or ended ones newest first within each shard. An error is the last item.
func (c *Client) List(ctx context.Context, f Filter) iter.Seq2[*Order, error] {
	type position struct {
		after      string
		recovering bool
	}
	return pages(position{}, func(at position) ([]Order, *position, error) {
		query := url.Values{"prefix": {f.Prefix}, "state": {string(f.State)}, "reason": {f.Reason}, "suspension": {f.Suspension}, "after": {at.after}, "limit": {pageSize}}
		maps.DeleteFunc(query, func(_ string, value []string) bool { return value[0] == "" })
		page, err := read[OrderPage](ctx, c, request{path: "/v1/orders?" + query.Encode(), patience: f.patience()})
		if err != nil {
			return nil, nil, err
		}
		switch recovering := at.recovering || page.Recovering; {
		case page.Next != nil:
			return page.Orders, &position{*page.Next, recovering}, nil
		case recovering:
			return page.Orders, nil, ErrIncomplete
		}
		return page.Orders, nil, nil
	})
}

func (f Filter) patience() time.Duration {
	if f.State == "" && f.Reason == "" {
		return 0
	}
	return bulkPatience
}

// Journal yields the orders that hold a lane's nonces, starting at from. An error is the last item.
func (c *Client) Journal(ctx context.Context, chainID uint64, signer common.Address, from uint64) iter.Seq2[*Order, error] {
	return pages(from, func(from uint64) ([]Order, *uint64, error) {
		page, err := read[JournalPage](ctx, c, request{path: fmt.Sprintf("%s/journal?from=%d&limit=%s", lanePath(chainID, signer), from, pageSize)})
		if err != nil {
			return nil, nil, err
		}
		return page.Slots, page.Next, nil
	})
}

func pages[P any](first P, fetch func(P) ([]Order, *P, error)) iter.Seq2[*Order, error] {
	return func(yield func(*Order, error) bool) {
		for position := &first; position != nil; {
			orders, next, err := fetch(*position)
			for i := range orders {
				if !yield(&orders[i], nil) {
					return
				}
			}
			if err != nil {
				yield(nil, err)
				return
			}
			position = next
		}
	}
}

// Lanes returns every lane, by chain and signer.
func (c *Client) Lanes(ctx context.Context) ([]Lane, error) {
	list, err := read[LaneList](ctx, c, request{path: "/v1/lanes"})
	if err != nil {
		return nil, err
	}
	return list.Lanes, nil
}

// Status returns the state of the cluster, even while a shard has no leader.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	return read[Status](ctx, c, request{path: "/v1/status"})
}

func lanePath(chainID uint64, signer common.Address) string {
	return fmt.Sprintf("/v1/lanes/%d/%#x", chainID, signer)
}
