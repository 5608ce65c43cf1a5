package ethrpc

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/halving"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A carrier's ample run may ask for more gas than a block has, so that its last member too can be offered all there is. Most nodes cut
// that surplus to their cap, and some refuse it. It only decides how many members are reached, and never what one is given, so it is
// halved until the endpoint answers. See journal/halving.md.

// surplusUnit is the gas in which a surplus is measured. Sizes begin at one, which is none.
const surplusUnit = 1_000_000

// queryWithAnySurplus is queryInFrames, but asks again with half its surplus for each carrier that is refused for no known cause.
func (c *Client) queryWithAnySurplus(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	blockGas, most := uint64(0), mostCarrierGas(queries)
	if most > 0 {
		head, _ := c.Current()
		blockGas = head.GasLimit
	}
	if blockGas == 0 || most <= blockGas {
		return c.queryInFrames(ctx, e, at, queries, canaries)
	}
	size, began := int((most-blockGas+surplusUnit-1)/surplusUnit)+1, time.Now()
	c.locked(func(now time.Time) { size = min(size, e.Budget.Surplus.Most(now)) })
	ask := func(queries []*chain.Query) ([]chain.Answer, error) {
		return c.queryInFrames(ctx, e, at, withCarrierGas(queries, blockGas+uint64(size-1)*surplusUnit), canaries)
	}
	answers, err := ask(queries)
	for failed := 0; responded(err) && !errors.Is(err, errNoBlock); {
		var refused []*chain.Query
		var places []int
		for i, q := range queries {
			if q.Carrier && q.Gas > blockGas && answers[i].Status == chain.Unknown && answers[i].Limit == 0 {
				refused, places = append(refused, q), append(places, i)
			}
		}
		if len(refused) == 0 {
			c.locked(func(now time.Time) {
				if e.Budget.Surplus.Passed(size, now); failed > 0 {
					e.Budget.Surplus.Halve(failed, began, now)
				}
			})
		}
		if len(refused) == 0 || size == 1 {
			break
		}
		failed, size = size, halving.Half(size)
		again, failure := ask(refused)
		for k, i := range places {
			answers[i] = again[k]
		}
		if failure != nil || !slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown }) {
			err = failure
		}
	}
	return answers, err
}

// withCarrierGas returns some queries, of which no carrier asks for more than so much gas.
func withCarrierGas(queries []*chain.Query, most uint64) []*chain.Query {
	queries = slices.Clone(queries)
	for i, q := range queries {
		if q.Carrier && q.Gas > most {
			queries[i] = new(*q)
			queries[i].Gas = most
		}
	}
	return queries
}
