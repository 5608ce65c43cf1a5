package ethrpc

import (
	"context"
	"slices"

	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// queryWithAnyTip is queryWithGasTest, but works out the tip of an endpoint that lacks eth_maxPriorityFeePerGas.
func (c *Client) queryWithAnyTip(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	answers, err := c.queryWithGasTest(ctx, e, at, queries, canaries)
	i := slices.IndexFunc(queries, func(q *chain.Query) bool { return q.Kind == chain.Tip })
	if i < 0 || answers[i].Limit != chain.NoMethod {
		return answers, err
	}
	tip, failure := c.impliedTip(ctx, e)
	if failure != nil {
		return answers, err
	}
	answers[i] = chain.Answer{Status: chain.Answered}
	answers[i].Number.SetUint64(tip)
	if !slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown }) {
		err = nil
	}
	return answers, err
}

// impliedTip is what an endpoint's suggested gas price adds to the base fee of its own head.
func (c *Client) impliedTip(ctx context.Context, e *remote) (uint64, error) {
	var price, baseFee uint64
	err := c.exchange(ctx, e, batch{
		size: 2, header: true,
		write: func(r *request, i int) {
			if i == 0 {
				r.method("eth_gasPrice")
			} else {
				r.head()
			}
		},
		read: decoding(func(d *decoder, i int, result *fastjson.Value) {
			if i == 0 {
				price = d.uint64(result)
			} else {
				baseFee = d.uint64(result.Get("baseFeePerGas"))
			}
		}),
	})
	return price - min(price, baseFee), err
}
