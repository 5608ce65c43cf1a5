package ethrpc

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// queryWithGasTest is queryAtAnyPrice, but now and then a request that needs a whole carrier's gas also proves that the endpoint
// gives that much. A node may cut a call's gas to its own cap in silence. If that is too low, it gives no carrier an answer.
func (c *Client) queryWithGasTest(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	first := slices.IndexFunc(queries, func(q *chain.Query) bool { return q.NeedsCap != 0 })
	if first < 0 {
		return c.queryAtAnyPrice(ctx, e, at, queries, canaries)
	}
	var proven bool
	c.locked(func(now time.Time) { proven = e.GivesGas(queries[first].NeedsCap, now) })
	if proven {
		answers, err := c.queryAtAnyPrice(ctx, e, at, queries, canaries)
		for i, q := range queries {
			if q.Carrier && leavesUnreached(answers[i].Data) {
				c.locked(func(time.Time) { e.DoubtGas() })
			}
		}
		return answers, err
	}
	probe := probeFor(queries[first], queries[first].NeedsCap)
	answers, err := c.queryAtAnyPrice(ctx, e, at, append(slices.Clip(queries), probe), canaries)
	answers, probed := answers[:len(queries)], &answers[len(queries)]
	switch outcome := contracts.ProbeOutcome(probed.Data); {
	case outcome == contracts.NoCode:
		c.locked(func(now time.Time) { e.NoteGas(probe.Gas, true, now) })
	case outcome == contracts.NotReached || probed.Status == chain.Unknown && probed.Detail != "" && c.refusesForGas(ctx, e, at, probe):
		c.locked(func(now time.Time) { e.NoteGas(probe.Gas, false, now) })
		for i, q := range queries {
			if q.Carrier {
				answers[i] = chain.Answer{Limit: chain.LowCap, Detail: chain.LowCapAt(e.Place, probe.Gas)}
			}
		}
	}
	if probed.Status == chain.Unknown && !slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown && a.Limit != chain.LowCap }) {
		err = nil // It was the probe's alone.
	}
	return answers, err
}

func leavesUnreached(records []byte) bool {
	reports, _ := contracts.ReportsOfCall(records) // What is malformed has none.
	return len(reports) > 0 && reports[len(reports)-1].Outcome == contracts.NotReached
}

// probeFor returns a probe of so much gas, with a query's keeper and guard.
func probeFor(q *chain.Query, gas uint64) *chain.Query {
	return &chain.Query{Kind: chain.Call, Carrier: true, From: q.From, Call: order.Call{To: q.Call.To, Data: contracts.Probe(gas)}, Gas: gas}
}

// refusesForGas reports whether the endpoint refuses a probe again, in whatever words, while it runs one with little gas.
func (c *Client) refusesForGas(ctx context.Context, e *remote, at order.BlockRef, probe *chain.Query) bool {
	answers, _ := c.query(ctx, e, at, []*chain.Query{probe, probeFor(probe, contracts.LeastProbeGas)}, nil) // The answers say what failed.
	return answers[0].Status == chain.Unknown && answers[0].Detail != "" && contracts.ProbeOutcome(answers[1].Data) == contracts.NoCode
}
