package ethrpc

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// confirmInTurn keeps to the share of the endpoints' quotas that checks can spare. Callers go one at a time, since
// many that shared it would all run out of time.
func (c *Client) confirmInTurn(ctx context.Context, at order.BlockRef, queries []chain.Query) (answers []chain.Answer) {
	var rationed bool
	if c.locked(func(now time.Time) { rationed = c.set.BulkRationed(now) }); !rationed {
		return c.inParts(ctx, endpoint.Confirm, at, queries, 0)
	}
	select {
	case c.bulk <- struct{}{}:
		defer func() { <-c.bulk }()
	case <-ctx.Done():
	}
	for len(queries) > 0 && ctx.Err() == nil {
		var count int
		var wait time.Duration
		if c.locked(func(now time.Time) { count, wait = c.set.BulkTurn(len(queries), now) }); count == 0 {
			sleep(ctx, wait, nil)
			continue
		}
		answers, queries = append(answers, c.inParts(ctx, endpoint.Confirm, at, queries[:count], 0)...), queries[count:]
	}
	return append(answers, slices.Repeat([]chain.Answer{{Detail: errRateLimited.Error()}}, len(queries))...)
}
