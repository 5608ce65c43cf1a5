package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// The runs that check one carrier share an eth_call. The guard gets the very bytes and gas that it would in a call of its own,
// and a venue sees the same sender, origin and price. See journal/provider-gas.md.

const (
	// framesGas is go-ethereum's usual cap. An endpoint that refuses or cuts so much is asked for half, which ends with each run by itself.
	framesGas = 50_000_000
	// framesUnit is the gas in which that is measured, and frameGas is ample for what Frames.sol spends on a run, with its bytes.
	framesUnit, frameGas = 1_000_000, 8_000
	// For framesTrusted after it has served such a call, an endpoint's silence says nothing of their size.
	framesTrusted = time.Minute
)

func isFrames(q *chain.Query) bool { return q.Carrier && q.Code != nil }

// frames writes a call of Frames.sol. Its sender is lent the price of all that gas, and so is seen with the funds that it has.
func (r *request) frames(q *chain.Query, at order.BlockRef) {
	listed, yes := contracts.KeeperSlot(q.Call.To), common.Hash{31: 1}
	r.method("eth_call").call(q).pin(at.Hash)
	r.text(",{").hex(q.Call.To[:]).text(`:{"code":`).hex(q.Code).text("},")
	if q.Funds != nil {
		funds := uint256.NewInt(q.Gas)
		funds.Mul(funds, uint256.NewInt(q.Price)).Add(funds, q.Funds)
		r.hex(q.From[:]).text(`:{"balance":"`).text(funds.Hex()).text(`"},`)
	}
	r.hex(q.Guard[:]).text(`:{"stateDiff":{`).hex(listed[:]).text(":").hex(yes[:]).text("}}}")
}

// needs returns the gas that a call must have left to give a run all of its own. Each of three calls on the way keeps a 64th.
func needs(q *chain.Query) uint64 { return q.Gas + q.Gas/20 }

// framed divides the places that share a call by their outer frames. Twins that can be parted have one, which reads their conditions.
func framed(queries []*chain.Query, places []int) (frames [][]int) {
	for len(places) > 0 {
		size := 1
		if i := places[0]; len(places) > 1 && places[1] == i+1 && queries[i+1].Twin && queries[i].Rest != nil && queries[i+1].Rest != nil {
			size = 2
		}
		frames, places = append(frames, places[:size]), places[size:]
	}
	return frames
}

// frameOf returns the outer frame of the queries at some places.
func frameOf(queries []*chain.Query, places []int) contracts.Frame {
	q := queries[places[0]]
	frame := contracts.Frame{Gas: q.Gas - min(chain.IntrinsicGas(q.Call.Data), q.Gas), Value: q.Call.Value, Carrier: q.Call.Data, Stays: q.Warms}
	if len(places) == 1 {
		return frame
	}
	outer := contracts.Frame{Gas: frame.Gas, Carrier: q.Conditions}
	for _, i := range places {
		frame.Carrier = queries[i].Rest
		outer.Inside = append(outer.Inside, frame)
	}
	return outer
}

// sharing returns, of the queries at some places, those that each call of at most so much gas is to answer.
func sharing(queries []*chain.Query, places []int, most uint64) (calls [][]int) {
	open, warming, used := -1, -1, uint64(0)
	for _, i := range places {
		q, twin := queries[i], uint64(0)
		if i+1 < len(queries) && queries[i+1].Twin {
			twin = queries[i+1].Likely + frameGas
		}
		switch {
		case !q.Carrier || needs(q) > most:
			calls = append(calls, []int{i})
			continue
		case open >= 0 && (q.Twin || used+twin+needs(q) <= most) && mayShare(queries[calls[open][0]:i+1]):
		case warming >= 0 && mayShare(queries[warming:i+1]): // Each further call is warmed too.
			open, used, calls = len(calls), queries[warming].Likely+frameGas, append(calls, []int{warming})
		default:
			open, used, calls = len(calls), 0, append(calls, nil)
		}
		if calls[open], used = append(calls[open], i), used+q.Likely+frameGas; q.Warms {
			warming = i
		}
	}
	return calls
}

// mayShare reports whether the first and the last of some queries may.
func mayShare(queries []*chain.Query) bool {
	a, b := queries[0], queries[len(queries)-1]
	alike := a.From == b.From && a.Call.To == b.Call.To && a.Price == b.Price && a.Time == 0 && b.Time == 0
	return alike && !slices.ContainsFunc(queries[1:], func(q *chain.Query) bool { return !q.Joins })
}

// inFrames returns the query that answers for those at some places.
func inFrames(queries []*chain.Query, places []int, most uint64) *chain.Query {
	first := queries[places[0]]
	if len(places) == 1 {
		return first
	}
	shared := &chain.Query{Kind: chain.Call, Carrier: true, From: first.From, Price: first.Price, Funds: first.Funds, Code: contracts.FramesCode(), Guard: first.Call.To}
	var frames []contracts.Frame
	for _, together := range framed(queries, places) {
		frames = append(frames, frameOf(queries, together))
	}
	for _, i := range places {
		q := queries[i]
		if shared.Gas = min(shared.Gas+needs(q), most); q.Call.Value.Gt(&shared.Call.Value) {
			shared.Call.Value = q.Call.Value
		}
	}
	shared.Call.To = contracts.LensAddress
	shared.Call.Data, _ = contracts.EncodeFrames(first.Call.To, frames) // What does not fit gets no answer, and is asked apart.
	return shared
}

// unframe gives the queries at some places their parts of a shared answer, and returns those that have none.
// whole means that the endpoint has run the call with all its gas, so that only a low guess can have left any.
func unframe(queries []*chain.Query, asked *chain.Query, told *chain.Answer, places []int, answers []chain.Answer) (left []int, whole bool) {
	gas, outer, err := contracts.DecodeFrames(told.Data)
	frames := framed(queries, places)
	if err != nil || told.Status != chain.Answered || len(outer) > len(frames) {
		return places, false
	}
	var ends []contracts.Framed
	for k, end := range outer {
		if len(frames[k]) == 1 {
			ends = append(ends, end)
		} else {
			ends = append(ends, end.Whole(0), end.Whole(1))
		}
	}
	whole = gas+chain.IntrinsicGas(asked.Call.Data)+framesUnit >= asked.Gas
	for k, end := range ends {
		reports, _ := contracts.ReportsOfCall(end.Records) // What is malformed has none.
		reports = slices.DeleteFunc(reports, func(r contracts.Report) bool { return r.Mark == nil })
		// A first member's record is a verdict. Others that the endpoint's cap has left unreached might be reached by a call of their own.
		if len(reports) == 0 || !end.HadItsGas && reports[len(reports)-1].Outcome == contracts.NotReached && (len(reports) == 1 || !whole) {
			left = append(left, places[k])
		} else {
			answers[places[k]] = chain.Answer{Status: chain.Answered, Data: end.Records}
		}
	}
	return append(left, places[len(ends):]...), whole
}

// withTwins returns some places that lack an answer, and those of their twins, whose answers it takes back.
func withTwins(queries []*chain.Query, places []int, answers []chain.Answer) []int {
	all := slices.Clone(places)
	for _, i := range places {
		if queries[i].Twin && i > 0 {
			all, answers[i-1] = append(all, i-1), chain.Answer{}
		} else if i+1 < len(queries) && queries[i+1].Twin {
			all, answers[i+1] = append(all, i+1), chain.Answer{}
		}
	}
	return all
}

// queryInFrames is querySounding, but queries that may share a call do so. What that leaves is asked again in calls of half the gas.
func (c *Client) queryInFrames(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) (_ []chain.Answer, failure error) {
	if !slices.ContainsFunc(queries, func(q *chain.Query) bool { return q.Joins }) {
		return c.querySounding(ctx, e, at, queries, canaries)
	}
	answers, left, size := make([]chain.Answer, len(queries)), make([]int, 0, len(queries)), framesGas/framesUnit
	for i := range queries {
		left = append(left, i)
	}
	c.locked(func(now time.Time) { size = min(size, e.Budget.Frames.Most(now)) })
	for ; len(left) > 0; size /= 2 {
		calls, began := sharing(queries, left, uint64(size)*framesUnit), time.Now()
		asked := make([]*chain.Query, len(calls))
		for k, places := range calls {
			asked[k] = inFrames(queries, places, uint64(size)*framesUnit)
		}
		told, err := c.querySounding(ctx, e, at, asked, canaries)
		var unanswered []int
		var passed, failed bool
		left = nil
		for k, places := range calls {
			if len(places) > 1 {
				rest, whole := unframe(queries, asked[k], &told[k], places, answers)
				left, passed, failed = append(left, withTwins(queries, rest, answers)...), passed || whole && asked[k].Gas == uint64(size)*framesUnit, failed || !whole
			} else if answers[places[0]] = told[k]; told[k].Status == chain.Unknown {
				unanswered = append(unanswered, places[0])
			}
		}
		// A gateway may fail a whole request for its overrides, in any way but these.
		if errors.Is(err, errRateLimited) || errors.Is(err, errNoBlock) || errors.Is(ctx.Err(), context.Canceled) {
			return answers, err
		}
		if !responded(err) { // It is more likely busy, and smaller calls take more gas in all.
			began = began.Add(-framesTrusted)
		}
		c.locked(func(now time.Time) {
			if failed {
				e.Budget.Frames.Halve(size, began, now)
			} else if passed {
				e.Budget.Frames.Passed(size, now)
			}
		})
		if failure = err; len(left) > 0 {
			left = slices.Compact(slices.Sorted(slices.Values(append(left, unanswered...))))
		}
		if len(left) > 0 && (unwanted(ctx) || ctx.Err() != nil) {
			return answers, cmp.Or(err, ctx.Err(), errMalformed)
		}
	}
	return answers, failure
}
