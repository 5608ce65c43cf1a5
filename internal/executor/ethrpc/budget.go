package ethrpc

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Every call is charged to the kind of work that its context names. See package quota.

// SetPlans says what is known of the endpoints' quotas, by their places.
func (c *Client) SetPlans(plans map[int]quota.Plan) {
	c.locked(func(time.Time) {
		for _, e := range slices.Concat(c.remotes, c.relayRemotes) {
			e.Budget.Plan = plans[e.Place]
		}
	})
}

// Uses returns the reports for a heartbeat.
func (c *Client) Uses() (uses []wire.Use) {
	c.locked(func(now time.Time) { uses = append(c.set.Uses(now), c.relays.Set.Uses(now)...) })
	return uses
}

// Shared takes a leader's answer to those.
func (c *Client) Shared(shares []wire.Share) {
	c.locked(func(now time.Time) {
		c.set.Shared(shares, now)
		c.relays.Set.Shared(shares, now)
	})
}

// CheckRoom returns how many new orders a signer may check now.
func (c *Client) CheckRoom(signer common.Address) (room int) {
	c.locked(func(now time.Time) { room = c.set.CheckRoom(signer, now) })
	return room
}

// Reserve keeps some of the CheckRoom for a check that begins.
func (c *Client) Reserve(signer common.Address, count int, urgent bool) {
	c.locked(func(now time.Time) { c.set.Reserve(signer, count, urgent, now) })
}

// OrderTime is as in wire.Ready.
func (c *Client) OrderTime() (each time.Duration) {
	c.locked(func(now time.Time) { each = c.set.OrderTime(now) })
	return each
}

// RepairRoom returns how many signed calls may be checked and sent again now.
func (c *Client) RepairRoom() (room int) {
	c.locked(func(now time.Time) { room = c.set.RepairRoom(now) })
	return room
}

// AwaitQuota notes that a signed transaction waits for quota.
func (c *Client) AwaitQuota() { c.locked(c.set.AwaitQuota) }

// IsQuotaAwaited reports whether any executor has just noted that.
func (c *Client) IsQuotaAwaited() (awaited bool) {
	c.locked(func(now time.Time) { awaited = c.set.IsQuotaAwaited(now) })
	return awaited
}

func (c *Client) isRationed(e *remote) (rationed bool) {
	c.locked(func(now time.Time) { rationed = e.Budget.Rationed(now) })
	return rationed
}

func (c *Client) anyRationed() (rationed bool) {
	c.locked(func(now time.Time) {
		rationed = slices.ContainsFunc(c.remotes, func(e *remote) bool { return e.Budget.Rationed(now) })
	})
	return rationed
}

// weigh needs the lock.
func (e *remote) weigh(methods []string) (units float64) {
	for _, method := range methods {
		units += e.Budget.Plan.Weight(method)
	}
	return units
}

// spend charges a request, once its kind of work may make it.
func (c *Client) spend(ctx context.Context, e *remote, methods []string) error {
	for kind := quota.KindOf(ctx); ; {
		var wait time.Duration
		c.locked(func(now time.Time) {
			if wait = e.Budget.Spend(kind, e.weigh(methods), now); wait == 0 {
				return
			}
			if try, is := ctx.Value(tryKey{}).(*endpoint.Try); is {
				try.Defer(kind, wait)
			}
		})
		if wait == 0 {
			return nil
		}
		if !awaitBudget(ctx, wait) {
			return ctx.Err()
		}
		if unwanted(ctx) {
			return errRateLimited
		}
	}
}

// confirmInTurn confirms a few queries at a time, as the budget of sweeps allows. Behind a limit, callers go one at a time,
// since many that shared it would all run out of time.
func (c *Client) confirmInTurn(ctx context.Context, at order.BlockRef, queries []chain.Query) (answers []chain.Answer) {
	const part, patience = 16, 50 * time.Millisecond
	var limited bool
	c.locked(func(time.Time) {
		limited = slices.ContainsFunc(c.remotes, func(e *remote) bool { return e.Budget.Limited() })
	})
	if !limited {
		return c.inParts(ctx, endpoint.Confirm, at, queries, 0)
	}
	select {
	case c.bulk <- struct{}{}:
		defer func() { <-c.bulk }()
	case <-ctx.Done():
	}
	for len(queries) > 0 && ctx.Err() == nil {
		var may bool
		c.locked(func(now time.Time) { may = c.set.MaySweep(now) })
		if !may {
			sleep(ctx, patience, nil)
			continue
		}
		count := min(len(queries), part)
		answers, queries = append(answers, c.inParts(ctx, endpoint.Confirm, at, queries[:count], 0)...), queries[count:]
	}
	return append(answers, slices.Repeat([]chain.Answer{{Detail: errRateLimited.Error()}}, len(queries))...)
}
