package ethrpc

import (
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/agree"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Finalized returns the newest block that is agreed to have the "finalized" tag, or to lie below one that
// has. It does not wait for a slow endpoint, whose earlier report stands in.
func (c *Client) Finalized(ctx context.Context) (order.BlockRef, error) {
	q, state := c.newFanOut(agree.Finality, anyEndpoint), empty
	q.judge = func(time.Time) progress { return state }
	q.ask = func(ctx context.Context, e *endpoint) (func(), error) {
		if err := c.askFinal(ctx, e); err != nil {
			return nil, err
		}
		return func() { state = usable }, nil
	}
	err := q.await(ctx)
	defer c.mu.Unlock()
	if final, agreed := c.panel.Final(); agreed && state == usable {
		return final, nil
	}
	return order.BlockRef{}, err
}

// askFinal enters in an endpoint's record its final block, and its blocks at the others' lower ones.
func (c *Client) askFinal(ctx context.Context, e *endpoint) error {
	final, err := fetchFrom(ctx, c, e, false, func(r *request) { r.method("eth_getBlockByNumber").text(`"finalized",false`) }, (*decoder).ref)
	if err != nil {
		return err
	}
	c.mu.Lock()
	e.record.Finalizes(final)
	e.unfinal = e.last.Number - min(final.Number, e.last.Number)
	unmatched := c.panel.Unmatched(&e.record)
	c.mu.Unlock()
	for _, number := range unmatched {
		if block, err := c.blockNumbered(ctx, e, number); err == nil {
			c.mu.Lock()
			e.record.HasBelowFinal(block)
			c.mu.Unlock()
		}
	}
	return nil
}

func (c *Client) blockNumbered(ctx context.Context, e *endpoint, number uint64) (order.BlockRef, error) {
	block, err := fetchFrom(ctx, c, e, false, func(r *request) { r.method("eth_getBlockByNumber").quantity(number).text(",false") }, (*decoder).ref)
	if err == nil && block.Number != number {
		err = errMalformed
	}
	return block, err
}
