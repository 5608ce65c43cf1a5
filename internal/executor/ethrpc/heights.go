package ethrpc

import (
	"context"
	"time"

	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
)

type heightsKey struct{}

// Heights returns nil unless a Check that begins now can do the work of Served, under a context from WithHeights.
func (c *Client) Heights(maxAge time.Duration) (heights *endpoint.Heights) {
	c.locked(func(now time.Time) { heights = c.set.Heights(maxAge, now) })
	return heights
}

// WithHeights returns a context under which reads collect heights.
func WithHeights(ctx context.Context, heights *endpoint.Heights) context.Context {
	return context.WithValue(ctx, heightsKey{}, heights)
}

// ServedAfter is Served for a check that has collected heights. It seldom makes a request.
func (c *Client) ServedAfter(ctx context.Context, heights *endpoint.Heights, maxAge time.Duration) (served chain.Served, err error) {
	var settled bool
	c.locked(func(now time.Time) { served, settled = heights.Served(now) })
	if settled {
		return served, nil
	}
	return c.Served(ctx, maxAge)
}

// exchangeWithHeight is exchange, and first asks for the endpoint's head if the context wants that.
func (c *Client) exchangeWithHeight(ctx context.Context, e *remote, b batch) error {
	heights, wanted := ctx.Value(heightsKey{}).(*endpoint.Heights)
	if wanted {
		c.locked(func(time.Time) { wanted = heights.Ask(e.Endpoint) })
	}
	if !wanted {
		return c.exchange(ctx, e, b)
	}
	take := func(height uint64) (news bool) {
		c.locked(func(now time.Time) { news = heights.Take(e.Endpoint, height, now) })
		return news
	}
	with := b
	with.size, with.header = b.size+1, true
	with.write = func(r *request, i int) {
		if i == 0 {
			r.head()
		} else {
			b.write(r, i-1)
		}
	}
	with.read = func(i int, result *fastjson.Value, refused *refusal) error {
		if i > 0 {
			return b.read(i-1, result, refused)
		}
		var d decoder
		if take(d.uint64(result.Get("number"))) {
			if header := d.checkedHeader(result); d.err == nil {
				c.showed(e, header)
			}
		}
		return nil
	}
	err := c.exchange(ctx, e, with)
	if forbidden(err) { // The check must not suffer for it.
		take(0)
		return c.exchange(ctx, e, b)
	}
	return err
}
