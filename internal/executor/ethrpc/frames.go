package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// The runs that check one carrier share an eth_call. The guard gets the very bytes and gas that it would in a call of its own,
// and a venue sees the same sender, origin and price. Whatever goes wrong is asked again apart. See journal/second-guard.md.

const (
	// framesGas is go-ethereum's usual cap, and leaves a carrier's ample run all its gas behind the limited one.
	framesGas = 50_000_000
	// apartLasts is how long an endpoint that has not served frames is sent each run by itself.
	apartLasts = time.Minute
)

func isFrames(q *chain.Query) bool { return q.Carrier && q.Code != nil }

// frames writes a call of Frames.sol.
func (r *request) frames(q *chain.Query, at order.BlockRef) {
	listed, yes := contracts.KeeperSlot(q.Call.To), common.Hash{31: 1}
	r.method("eth_call").call(q).pin(at.Hash)
	r.text(",{").hex(q.Call.To[:]).text(`:{"code":`).hex(q.Code).text("},")
	r.hex(q.Guard[:]).text(`:{"stateDiff":{`).hex(listed[:]).text(":").hex(yes[:]).text("}}}")
}

// sharing returns the places of the queries that each call is to answer. Of those that share one, the hungriest run last.
func sharing(queries []*chain.Query) (calls [][]int) {
	for i, q := range queries {
		if q.Joins && len(calls) > 0 && mayShare(queries[i-1], q) {
			calls[len(calls)-1] = append(calls[len(calls)-1], i)
		} else {
			calls = append(calls, []int{i})
		}
	}
	for _, places := range calls {
		slices.SortStableFunc(places, func(a, b int) int { return cmp.Compare(queries[a].Gas, queries[b].Gas) })
	}
	return calls
}

// mayShare leaves out a carrier with a value, since its run also shows whether the keeper takes a refund.
func mayShare(a, b *chain.Query) bool {
	alike := a.Carrier && b.Carrier && a.From == b.From && a.Call.To == b.Call.To && a.Price == b.Price && a.Time == 0 && b.Time == 0
	return alike && a.Call.Value.IsZero() && b.Call.Value.IsZero() && max(a.Gas, b.Gas) < framesGas
}

// inFrames returns the query that answers for those at some places.
func inFrames(queries []*chain.Query, places []int) *chain.Query {
	first := queries[places[0]]
	if len(places) == 1 {
		return first
	}
	shared := &chain.Query{Kind: chain.Call, Carrier: true, From: first.From, Price: first.Price, Code: contracts.FramesCode(), Guard: first.Call.To}
	frames := make([]contracts.Frame, len(places))
	for k, i := range places {
		q := queries[i]
		frames[k] = contracts.Frame{Gas: q.Gas - min(chain.IntrinsicGas(q.Call.Data), q.Gas), Carrier: q.Call.Data}
		shared.Gas = min(shared.Gas+q.Gas, framesGas)
	}
	data, _ := contracts.EncodeFrames(first.Call.To, frames) // What does not fit gets no answer, and is asked apart.
	shared.Call = order.Call{To: contracts.LensAddress, Data: data}
	return shared
}

// unframe gives the queries at some places their parts of an answer, and reports whether each has one.
// cut means that the endpoint's cap on gas has left members unreached, whom a call of their own might reach.
func unframe(shared *chain.Answer, places []int, answers []chain.Answer) (served, cut bool) {
	if len(places) == 1 {
		answers[places[0]] = *shared
		return true, false
	}
	ends, err := contracts.DecodeFrames(shared.Data, len(places))
	if err != nil || shared.Status != chain.Answered {
		return false, false
	}
	for k, end := range ends {
		reports, _ := contracts.ReportsOfCall(end.Records) // What is malformed has none.
		reports = slices.DeleteFunc(reports, func(r contracts.Report) bool { return r.Mark == nil })
		short := !end.HadItsGas && len(reports) > 0 && reports[len(reports)-1].Outcome == contracts.NotReached
		if len(reports) == 0 || short && len(reports) == 1 { // A first member's record is a verdict.
			return false, false
		}
		answers[places[k]], cut = chain.Answer{Status: chain.Answered, Data: end.Records}, cut || short
	}
	return true, cut
}

// queryInFrames is queryAtAnyCap, but queries that may share a call do so.
func (c *Client) queryInFrames(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	until := e.apartUntil.Load()
	if until != nil && time.Now().Before(*until) || !slices.ContainsFunc(queries, func(q *chain.Query) bool { return q.Joins }) {
		return c.queryAtAnyCap(ctx, e, at, queries, canaries)
	}
	calls := sharing(queries)
	asked, answers := make([]*chain.Query, len(calls)), make([]chain.Answer, len(queries))
	for k, places := range calls {
		asked[k] = inFrames(queries, places)
	}
	told, err := c.queryAtAnyCap(ctx, e, at, asked, canaries)
	allServed, anyCut := true, false
	for k, places := range calls {
		served, cut := unframe(&told[k], places, answers)
		allServed, anyCut = allServed && served, anyCut || cut
	}
	// A gateway may fail a whole request for its overrides, in any way but these.
	if errors.Is(err, errRateLimited) || errors.Is(err, errNoBlock) || errors.Is(ctx.Err(), context.Canceled) {
		return answers, err
	}
	if !allServed || anyCut {
		e.apartUntil.Store(new(time.Now().Add(apartLasts)))
	}
	if !allServed && !unwanted(ctx) {
		return c.queryAtAnyCap(ctx, e, at, queries, canaries)
	}
	return answers, err
}
