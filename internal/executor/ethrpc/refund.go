package ethrpc

import (
	"cmp"
	"context"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// queryAsAnyKeeper is queryAtAnyPrice, but simulates a carrier again without its keeper's code if that has refused a refund.
// The guard returns the value of a member that fails, and reverts with no records if an EIP-7702 delegate does not take it.
func (c *Client) queryAsAnyKeeper(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	answers, err := c.queryAtAnyPrice(ctx, e, at, queries, canaries)
	var bare []*chain.Query
	var places []int
	for i, q := range queries {
		if q.Carrier && contracts.RefundFailed(answers[i].RevertData) {
			bare, places = append(bare, new(*q)), append(places, i)
			bare[len(bare)-1].Undelegated = true
		}
	}
	if len(bare) == 0 {
		return answers, err
	}
	again, failure := c.queryAtAnyPrice(ctx, e, at, bare, canaries)
	for k, i := range places {
		answers[i] = again[k]
	}
	return answers, cmp.Or(err, failure)
}
