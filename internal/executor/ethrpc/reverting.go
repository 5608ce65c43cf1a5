package ethrpc

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// The runs that choose a gas limit are two thirds of a check, and of no use for a call that reverts. So while a rationed
// endpoint's estimates mostly revert, runs wait for their estimate.

// queryRunsLast is queryAtAnyPrice, but may leave out the runs of calls that revert. canaries gives those for some queries.
func (c *Client) queryRunsLast(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries func([]*chain.Query) []canary, watched bool) ([]chain.Answer, error) {
	if !c.limited.Load() || !slices.ContainsFunc(queries, isSimulation) {
		return c.queryAtAnyPrice(ctx, e, at, queries, canaries(queries), watched)
	}
	var waits bool
	c.locked(func(now time.Time) { waits = e.reverting.Load() && c.set.MayAskTwice(e.Endpoint, now) })
	answers := make([]chain.Answer, len(queries))
	ask := func(suits func(*chain.Query) bool) error {
		var some []*chain.Query
		var places []int
		for i, q := range queries {
			if suits(q) {
				some, places = append(some, q), append(places, i)
			} else if isSimulation(q) {
				answers[i] = chain.Answer{Limit: chain.BadSeries, Detail: "its estimate did not pass"}
			}
		}
		if len(some) == 0 {
			return nil
		}
		given, err := c.queryAtAnyPrice(ctx, e, at, some, canaries(some), watched)
		for k, i := range places {
			answers[i] = given[k]
		}
		return err
	}
	err := ask(func(q *chain.Query) bool { return !waits || !isSimulation(q) })
	var reverted []*chain.Query
	passed := 0
	for i, q := range queries {
		if q.Kind == chain.Estimate && answers[i].Status == chain.Reverted {
			reverted = append(reverted, q)
		} else if q.Kind == chain.Estimate && answers[i].Status == chain.Answered {
			passed++
		}
	}
	if len(reverted)+passed == 0 && waits {
		for i, q := range queries {
			if isSimulation(q) {
				answers[i] = chain.Answer{}
			}
		}
		if err != nil {
			return answers, err
		}
	} else if len(reverted)+passed > 0 {
		e.reverting.Store(len(reverted) >= passed)
	}
	if waits {
		err = cmp.Or(err, ask(func(q *chain.Query) bool {
			return isSimulation(q) && !slices.ContainsFunc(reverted, func(r *chain.Query) bool { return r.Call.Equal(q.Series.Calls[0].Call) })
		}))
	}
	return answers, err
}
