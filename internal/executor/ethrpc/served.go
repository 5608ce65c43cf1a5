package ethrpc

import (
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
)

// Served returns how far the endpoints have got, for a check that must be made within
// maxAge of now. By then Current knows of it.
func (c *Client) Served(ctx context.Context, maxAge time.Duration) (chain.Served, error) {
	open := func(now time.Time) *endpoint.Ballot[uint64, chain.Served] { return c.set.Served(maxAge, now) }
	return hold(ctx, c, open, whole(func(ctx context.Context, e *remote) (uint64, error) {
		header, err := c.askHead(ctx, e, false)
		if err == nil {
			c.showed(e, header)
		}
		return header.Number, err
	}))
}

// showed takes a head that an endpoint gave for a check.
func (c *Client) showed(e *remote, header endpoint.Header) {
	c.locked(func(now time.Time) {
		if c.set.Showed(e.Endpoint, header, now, failpoint.Wall()) {
			c.publish(now)
		}
	})
}

// RoundTrip returns how long Served usually takes.
func (c *Client) RoundTrip() (trip time.Duration) {
	c.locked(func(time.Time) { trip = c.set.RoundTrip() })
	return trip
}

// Since is that of endpoint.Set.
func (c *Client) Since(at time.Time) (number uint64, found bool) {
	c.locked(func(time.Time) { number, found = c.set.Since(at) })
	return number, found
}
