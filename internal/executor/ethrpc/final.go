package ethrpc

import (
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Finalized returns the newest block that is agreed to have the "finalized" tag, or to lie below one that
// has. It does not wait for a slow endpoint, whose earlier report stands in.
func (c *Client) Finalized(ctx context.Context) (order.BlockRef, error) {
	return hold(ctx, c, c.set.Final, whole(c.askFinal))
}

// askFinal notes an endpoint's final block, and its blocks at the others' lower ones.
func (c *Client) askFinal(ctx context.Context, e *remote) (none struct{}, err error) {
	final, err := fetchFrom(ctx, c, e, false, func(r *request) { r.method("eth_getBlockByNumber").text(`"finalized",false`) }, (*decoder).ref)
	if err != nil {
		return none, err
	}
	var unmatched []uint64
	c.locked(func(time.Time) { unmatched = c.set.Finalizes(e.Endpoint, final) })
	for _, number := range unmatched {
		if block, err := c.blockNumbered(ctx, e, number); err == nil {
			c.locked(func(time.Time) { e.HoldsFinal(block) })
		}
	}
	return none, nil
}

func (c *Client) blockNumbered(ctx context.Context, e *remote, number uint64) (order.BlockRef, error) {
	block, err := fetchFrom(ctx, c, e, false, func(r *request) { r.method("eth_getBlockByNumber").quantity(number).text(",false") }, (*decoder).ref)
	if err == nil && block.Number != number {
		err = errMalformed
	}
	return block, err
}
